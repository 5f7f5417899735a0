package prober

import (
	"fmt"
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

// observe takes a reading, and reports a step since the one before.
func (w *wallClock) observe(r clock.Reading) (api.HostEvent, bool) {
	const step, keep = 50 * time.Millisecond, 64
	now := era{instant(r.Mono), r.Wall.Add(-r.Mono)}
	if len(w.eras) == 0 {
		w.eras = append(w.eras, now)
	}
	last := &w.eras[len(w.eras)-1]
	by := now.zero.Sub(last.zero)
	if by.Abs() < step {
		last.zero = now.zero
		return api.HostEvent{}, false
	}
	w.eras = append(slices.Delete(w.eras, 0, max(0, len(w.eras)-keep)), now)
	detail := fmt.Sprintf("the wall clock was stepped by %v", by.Round(time.Millisecond))
	return api.HostEvent{Cause: api.ClockJump, At: now.from, Until: now.from, Detail: detail}, true
}

func (w *wallClock) at(t api.Instant) time.Time {
	i := len(w.eras) - 1
	for i > 0 && w.eras[i].from > t {
		i--
	}
	return w.eras[i].zero.Add(Mono(t))
}
