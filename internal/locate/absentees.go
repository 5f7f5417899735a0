package locate

import (
	"math"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// The background is hits per probe, so its probes must be only those that both hosts could bear witness to.
// Otherwise, with most of the fleet cut off or in trouble, the links of the others would all seem to stand out.

// An absentee is a host that has missed some of its probes lately.
type absentee struct {
	id, tor topology.DeviceID
	host    *host   // nil if it was never heard of
	unheard window  // the time that it has not reported on
	share   float64 // of the fleet's probes that it receives, and about as many that it sends
}

// countAbsentees brings the fabric's absentees up to date.
func (l *Locator) countAbsentees() {
	planned, total := l.fabric.epochAt(l.now).plan, 0.0
	absentees := l.fabric.absentees[:0]
	for _, r := range l.fabric.racks {
		for _, id := range r.hosts {
			a := l.absentee(id)
			a.id, a.tor, a.share = id, r.tor, planned.Receives(id)
			total += a.share
			if h := a.host; a.unheard.from <= l.now || l.hosts.missed(h, l.now) || h.unaccounted(window{0, l.now}, l.now) || len(h.events) > 0 && l.now.Sub(h.events[len(h.events)-1].Until) < Replay {
				absentees = append(absentees, a)
			}
		}
	}
	for i := range absentees {
		absentees[i].share /= max(total, 1)
	}
	l.fabric.absentees = absentees
}

func (l *Locator) absentee(id topology.DeviceID) absentee {
	const never = api.Instant(math.MaxInt64)
	a := absentee{host: l.hosts.byName[l.fabric.Devices[id].Name], unheard: window{never, never}}
	switch {
	case a.host == nil:
		a.unheard.from = 0
	case !l.hosts.reported(a.host, l.now, l.now):
		a.unheard.from = a.host.through().Add(-reportLag)
	}
	return a
}

// unheard is the share of the fleet's probes whose receivers are behind with their reports.
func (f *fabric) unheard(now api.Instant) (share float64) {
	for _, a := range f.absentees {
		if a.unheard.holds(now) {
			share += a.share
		}
	}
	return share
}

// witnessed is the share of the probes of w that both hosts bear witness to.
func (f *fabric) witnessed(w window) float64 {
	sent, received := 1.0, 1.0
	for _, a := range f.absentees {
		sent -= a.share * a.host.blindShare(w, true)
		received -= a.share * min(a.host.blindShare(w, false)+a.unheard.shareOf(w), 1)
	}
	least := 1 / float64(len(f.Devices))
	return max(sent, least) * max(received, least)
}
