package prober

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// wallClock remembers the wall clock's steps, so that a past moment can be given as the host saw it then.
type wallClock struct {
	eras []era
}

// era is a time without a step.
type era struct {
	from api.Instant
	zero time.Time // the wall clock at Mono 0
}

// observe takes a reading, and returns the step since the one before, if there was one.
func (w *wallClock) observe(r clock.Reading) time.Duration {
	const step, keep = 5 * time.Millisecond, 64
	now := era{instant(r.Mono), r.Wall.Add(-r.Mono)}
	if len(w.eras) == 0 {
		w.eras = append(w.eras, now)
	}
	last := &w.eras[len(w.eras)-1]
	by := now.zero.Sub(last.zero)
	if by.Abs() < step {
		last.zero = now.zero
		return 0
	}
	w.eras = append(slices.Delete(w.eras, 0, max(0, len(w.eras)-keep)), now)
	return by
}

func (w *wallClock) at(t api.Instant) time.Time {
	i := len(w.eras) - 1
	for i > 0 && w.eras[i].from > t {
		i--
	}
	return w.eras[i].zero.Add(Mono(t))
}
