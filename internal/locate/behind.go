package locate

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
)

// While saved reports wait for a Locator, its time is that of the last one that it has read. It then finds the same, only later.
// By the real time it would take the unread seconds for quiet ones: faults would seem to end, and no baseline would be learnt.

// asOf does something at the time of a heartbeat.
func (l *Locator) asOf(h *seam.Heard, do func()) {
	if was := l.now; h.Behind && was != 0 {
		defer func() { l.now = was }()
	}
	l.advance(h.At)
	do()
}

func (l *Locator) lag(m seam.Moment) time.Duration {
	if !m.Behind || l.now == 0 {
		return 0
	}
	return max(m.Now.Sub(l.now), 0)
}

func (l *Locator) stepAt(m seam.Moment) []api.Finding {
	lag := l.lag(m)
	l.publisher.Lag = lag
	return l.Step(m.Now.Add(-lag), m.Wall.Add(-lag))
}
