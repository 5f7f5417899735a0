package exposure

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// Overhear lets peers vouch for the sending of hosts that cannot reach the collectors, up to the given time.
// Their losses are still reported, by those peers, so their traffic must count too. Their own tallies replace it later.
// A deaf host is never asked about its losses, so nothing vouches for it.
func (m *Meter) Overhear(until api.Instant, deaf func(route.EndID) bool) {
	const step, mostly = 2 * time.Second, 0.5 // peers name only a few of those that they hear
	for i := range m.ends {
		e := &m.ends[i]
		if !e.late || len(e.sent) == 0 || len(e.implied) == 0 {
			continue
		}
		from := max(e.sent.end(), until.Add(-2*step))
		v := interval.Of(from, until)
		if heard, _ := e.implied.mean(v); v.Length() < step || heard < mostly || deaf(e.id) {
			continue
		}
		for _, gap := range e.sent.gaps(v) {
			m.fill(e, spans{gap}, nil)
		}
	}
}
