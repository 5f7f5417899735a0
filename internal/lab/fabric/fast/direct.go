package fast

import (
	"sync"
	"time"

	"dropsight/internal/lab/fabric"
	"dropsight/internal/lab/fabric/dice"
)

// Direct is the fast fabric for hosts in this process, which send by a call and need no devices.
type Direct struct {
	*network

	turn   sync.Mutex // one frame is carried at a time
	walker *walker    // nil once closed
	fates  *dice.Cup
	alarm  *time.Timer
}

// NewDirect returns a fabric that hands each arriving frame to deliver, which must copy what it keeps.
// A frame's fate follows from luck, its five-tuple and the time when it is sent.
func NewDirect(config fabric.Config, luck uint64, deliver func(host int, frame []byte) bool) (*Direct, error) {
	config, err := config.Resolved()
	if err != nil {
		return nil, err
	}
	d := &Direct{network: newNetwork(config, deliver, config.Harm), fates: dice.NewCup(luck, "fates")}
	d.luck, d.walker = luck, d.newWalker()
	d.alarm = time.AfterFunc(time.Hour, func() { d.Send(0, nil) })
	return d, nil
}

// Send carries the delayed frames that are due, and then this one.
func (d *Direct) Send(host int, frame []byte) {
	d.turn.Lock()
	defer d.turn.Unlock()
	w := d.walker
	if w == nil {
		return
	}
	now := time.Now()
	w.release(now)
	w.follow(drawFate(d.fates.ForFrame(now, frame)))
	w.enter(host, frame)
	if len(w.held) > 0 {
		d.alarm.Reset(time.Until(w.held[0].due))
	}
}

// Close stops forwarding, and completes the truth log.
func (d *Direct) Close() error {
	d.turn.Lock()
	defer d.turn.Unlock()
	d.walker = nil
	d.abandon()
	return nil
}
