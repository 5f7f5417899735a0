package virtual

import (
	"slices"
	"time"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/lab/fabric/packet"
)

const (
	blockSize = 64 << 10
	// A frame takes this long to cross the fabric, and a random part of the jitter more.
	transit, jitter = 50 * time.Microsecond, 2 * time.Millisecond
)

// ring is a packet socket's. Arrivals fill a block, which the reader gets once a timer has retired it.
type ring struct {
	*world
	phase  time.Duration
	blocks int

	// world.mu guards the rest.
	queue        []arrival
	held, filled int // blocks that the reader has yet to return, and bytes in the last
	dropped      int

	batch []arrival // the reader's
}

type arrival struct {
	frame       []byte
	at, retired time.Time
}

// deliver takes a frame from the fabric, and reports whether the device has a host.
func (w *world) deliver(device int, frame []byte) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inBand && w.takeSegment(frame) {
		return true
	}
	m := w.devices[device]
	if m != nil && m.nic.ring != nil {
		now := time.Now()
		late := time.Duration(m.transits.ForFrame(now, frame).Int64N(int64(jitter)))
		m.nic.ring.add(frame, now.Add(transit+late))
	}
	return m != nil
}

func (r *ring) add(frame []byte, at time.Time) {
	var last arrival
	if n := len(r.queue); n > 0 {
		last = r.queue[n-1]
	}
	a := arrival{at: at, retired: last.retired}
	if at.Before(last.at) {
		a.at = last.at // the last link keeps its order
	}
	if !a.at.Before(a.retired) || r.filled+len(frame) > blockSize {
		if r.held >= r.blocks {
			r.dropped++
			return
		}
		r.held, r.filled, a.retired = r.held+1, 0, a.at.Add(r.phase).Truncate(hostnet.RingLag).Add(hostnet.RingLag-r.phase)
	}
	if n := len(r.spare) - 1; n >= 0 {
		a.frame, r.spare = r.spare[n], r.spare[:n]
	}
	a.frame = append(a.frame[:0], frame...)
	r.queue, r.filled = append(r.queue, a), r.filled+len(frame)
}

func (r *ring) Receive(each func(packet []byte, stamp int64, summed bool)) (dropped int) {
	r.locked(func() {
		for _, a := range r.batch {
			r.spare = append(r.spare, a.frame)
		}
		now := time.Now()
		n := slices.IndexFunc(r.queue, func(a arrival) bool { return a.retired.After(now) })
		if n < 0 {
			n = len(r.queue)
		}
		r.batch, r.queue = append(r.batch[:0], r.queue[:n]...), slices.Delete(r.queue, 0, n)
		dropped, r.dropped, r.held = r.dropped, 0, min(len(r.queue), 1)
	})
	for _, a := range r.batch {
		each(a.frame[packet.OffloadLen:], a.at.UnixNano(), packet.Unsummed(a.frame))
	}
	return dropped
}

func (r *ring) Grow(bytes int) (bool, error) {
	r.locked(func() { r.blocks, r.queue = bytes/blockSize, nil })
	return true, nil
}

func (*ring) Sightings() []hostnet.Sighting        { return nil }
func (*ring) Follow(*hostnet.Layout) (bool, error) { return false, nil }
func (*ring) Close()                               {}
