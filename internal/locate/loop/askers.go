package loop

import (
	"maps"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// askers holds, for a sender and a switch, when the traces of tests will have been paid off.
type askers map[[2]topology.DeviceID]api.Instant

const perAnswer = time.Second * 10 / (10 * askerRate)

// each visits the switches of a row that its sender would ask.
func (askers) each(l *Loop, r *row, ask uint16, visit func(key [2]topology.DeviceID)) {
	sender, _ := l.endsOf(r)
	for i, hop := range r.Trace.Hops {
		if d, ok := l.Fabric.Owner(hop); ok && ask&(1<<i) != 0 {
			visit([2]topology.DeviceID{sender, d})
		}
	}
}

func (a askers) allow(l *Loop, r *row) (ok bool) {
	ok = true
	a.each(l, r, ^uint16(0), func(key [2]topology.DeviceID) { ok = ok && a[key].Sub(l.now) <= (askerBurst-1)*perAnswer })
	return ok
}

func (a askers) pay(l *Loop, r *row) {
	const tidyAt = 4096
	if len(a) > tidyAt {
		maps.DeleteFunc(a, func(_ [2]topology.DeviceID, paid api.Instant) bool { return paid < l.now })
	}
	a.each(l, r, r.ask, func(key [2]topology.DeviceID) { a[key] = max(a[key], l.now).Add(perAnswer) })
}

// refund takes back what a row has paid to the switches that gave it no answer. A switch that refuses one keeps it for the next.
func (a askers) refund(l *Loop, r *row, got api.Path) {
	var unanswered uint16
	for i := range min(len(r.Trace.Hops), 16) {
		if i >= len(got.Hops) || !got.Hops[i].IsValid() {
			unanswered |= 1 << i
		}
	}
	a.each(l, r, r.ask&unanswered, func(key [2]topology.DeviceID) { a[key] = a[key].Add(-perAnswer * 3 / 4) })
}
