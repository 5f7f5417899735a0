package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/hole"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
)

// holeHunt has total losses measured while they are on.
type holeHunt struct {
	*hole.Hunter             // nil until there is a loop
	asked        api.Instant // for leads
}

// hunt moves the hunt on, unless traces cannot be believed.
func (l *Locator) hunt() {
	if l.loop == nil {
		return
	}
	if l.holes.Hunter == nil {
		l.holes.Hunter = hole.New(l.loop)
	}
	l.holes.Step(l.latest, l.hosts.Period()+time.Second, l.leads)
	l.findings.Measured(l.pools[0].Pool, l.holes.Outages(), l.holes.Asking(), l.latest)
}

// leads returns some of the five-tuples whose whole trains have been reported lost since the last call, the latest first.
// An unanswered visit need not wait for its peer's word, since a volley asks the peer.
func (l *Locator) leads() (leads []hole.Lead) {
	const most, lately = 256, 8 * time.Second
	since := l.holes.asked
	if l.holes.asked = l.latest; l.oneLane() || l.traces.unstable || len(l.traces.standing()) > 0 {
		return nil
	}
	// Reports are taken in a little after they are saved.
	since = max(since, l.latest.Add(-time.Second)).Add(-2 * interval.Grain)
	var tuples []api.Tuple
	unheard := map[pair]int{}
	for _, h := range slices.Backward(l.pools[0].Wholes(since)) {
		if l.latest.Sub(h.During().Until) < lately {
			tuples = append(tuples, h.Tuple)
			if p := (pair{h.Tuple.Src, h.Tuple.Dst}); h.Unanswered {
				unheard[p] += h.Trains
			}
		}
	}
	tuples = pool.Spread(tuples, most)
	for _, v := range slices.Backward(l.unanswered.waiting) {
		if v.report.Saved < since || len(tuples) == 2*most {
			break
		}
		if l.latest.Sub(v.during().Until) < lately {
			tuples = append(tuples, v.Tuple)
		}
	}
	for _, tuple := range tuples {
		if t, ok := l.fabric.Trace(tuple, nil); ok {
			leads = append(leads, hole.Lead{Tuple: tuple, Route: t.Route, Unheard: unheard[pair{tuple.Src, tuple.Dst}]})
		}
	}
	return leads
}
