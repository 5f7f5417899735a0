package parts

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/clock"
)

const (
	timeTopic = "time"
	// A part asks the judge for the time every askEvery, and believes the quickest of the last readings answers.
	askEvery = 250 * time.Millisecond
	readings = 32
)

// Clock relates this machine's monotonic clock to the lab's time. That is what the judge's wall clock showed when it
// joined, plus the judge's monotonic time since. No other wall clock enters into it.
type Clock struct {
	began time.Time    // with a monotonic reading
	labAt atomic.Int64 // the lab's time at that moment, in Unix nanoseconds

	mu     sync.Mutex
	recent []reading
	doubt  time.Duration
}

// reading is one answer of the judge.
type reading struct {
	labAt     int64
	roundTrip time.Duration
}

func newClock() *Clock {
	c := &Clock{began: time.Now()}
	c.labAt.Store(c.began.UnixNano())
	return c
}

// Lab returns the lab's time at a moment that time.Now gave on this machine.
func (c *Clock) Lab(local time.Time) time.Time {
	return time.Unix(0, c.labAt.Load()).Add(local.Sub(c.began))
}

// Local is the inverse of Lab.
func (c *Clock) Local(lab time.Time) time.Time {
	return c.began.Add(lab.Sub(time.Unix(0, c.labAt.Load())))
}

// Now returns the lab's time.
func (c *Clock) Now() time.Time { return c.Lab(time.Now()) }

// Behind returns how far this machine's wall clock is behind the lab's time.
func (c *Clock) Behind() time.Duration {
	// A wait for a core between the two halves of one time.Now would pass for an offset.
	var tries [3]time.Duration
	for i := range tries {
		now := time.Now()
		tries[i] = c.Lab(now).Sub(now.Round(0))
	}
	slices.Sort(tries[:])
	return tries[1]
}

// Doubt returns the most by which the lab's time may have been misread so far: half a round trip.
func (c *Clock) Doubt() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.doubt
}

// learn takes in that the judge read the lab's time between two moments of this machine.
func (c *Clock) learn(asked, answered, lab time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	roundTrip := answered.Sub(asked)
	c.recent = append(c.recent, reading{lab.Add(-asked.Sub(c.began) - roundTrip/2).UnixNano(), roundTrip})
	c.recent = c.recent[max(0, len(c.recent)-readings):]
	best := slices.MinFunc(c.recent, func(a, b reading) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	c.labAt.Store(best.labAt)
	if len(c.recent) == readings {
		c.doubt = max(c.doubt, best.roundTrip/2)
	}
}

// followJudge returns once the clock is set, and keeps it so until ctx ends. That also shows both sides to be alive.
func (m *Mesh) followJudge(ctx context.Context) error {
	if m.Index == Judge {
		return nil
	}
	ask := func() error {
		asked := time.Now()
		Tell(m, timeTopic, true)
		lab, err := Hear[time.Time](ctx, m, Judge, timeTopic)
		if err == nil {
			m.Clock.learn(asked, time.Now(), lab)
		}
		return err
	}
	for range readings {
		if err := ask(); err != nil {
			return err
		}
	}
	go func() {
		for clock.Sleep(ctx, askEvery) && ask() == nil {
		}
	}()
	return nil
}
