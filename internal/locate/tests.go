package locate

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/seam"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// testWithin is how soon after a loss its warning must be in, for a test to have a chance of meeting the fault.
const testWithin = 1500 * time.Millisecond

// learntAfter is how long a Locator takes to have measured the baseline over a few seconds.
const learntAfter = 9 * time.Second

// startLoop needs the first step's time.
func (l *Locator) startLoop() {
	l.loop = loop.New(loop.Fleet{
		Fabric: l.fabric, Surveys: l.surveys, Ports: rotation.Ports{First: l.options.Port}, MTU: l.options.MTU,
		Baseline: l.pools[0].FaintBaseline, Followed: l.followsProbes,
		Faulty:   func() map[topology.LinkID]bool { return l.findings.Faulty(l.now) },
		Settled:  func() bool { return l.settling.ledger.Len() > 0 },
		Visible:  l.visible,
		Losing:   func() []loop.Belief { return l.findings.Losing(l.now) },
		Trickles: func() []loop.Trickle { return l.findings.Trickles(l.now) },
		Learnt:   func() bool { return l.now.Sub(l.meter.Began()) >= learntAfter },
		Agreed: func(link topology.LinkID, odds float64) {
			agree(&l.traces.following.tested, route.LinkSite(link), odds)
		},
		Unsettled: func(d topology.DeviceID) bool { return l.meter.Unsettled(d, interval.At(l.now)) },
		Returned:  l.meter.Returned,
		Moves:     func() map[topology.DeviceID][]interval.Interval { return l.traces.moves },
		Loads: func() ([]float32, float64) {
			loads, load := make([]float32, len(l.fabric.Links)), l.meter.PresumedAt(l.now)
			for link := range loads {
				loads[link] = float32(load.Link(topology.LinkID(link)))
			}
			return loads, l.meter.TrainLength(-1)
		},
	}, uint64(l.now))
}

// offer tells the loop what a host can do for tests, and what it has done. One whose paths are in doubt takes no part.
func (l *Locator) offer(host topology.DeviceID, hb *api.Heartbeat, now api.Instant) {
	if l.loop == nil {
		return
	}
	spare := hb.Spare
	if hb.Goodbye || hb.IdleLeg || l.traces.misplaces(host) || !(spare > 0) {
		spare = 0
	}
	l.loop.Heard(host, spare, hb.Results, now)
}

// count passes a fresh warning to the loop.
func (l *Locator) count(h *pool.Hit) {
	if l.loop != nil && !l.overloaded() && h.Pending() && h.Mapped() && !l.traces.unstable && h.Arrived.Sub(h.At) < testWithin {
		l.loop.Count(h, l.pools[0].Baseline(h), max(l.now, l.latest, h.Arrived))
	}
}

func (l *Locator) test(now api.Instant) {
	if l.latest = max(l.latest, now); l.loop == nil || l.overloaded() {
		return
	}
	for _, proof := range l.loop.Step(l.latest, l.hosts.Period()+time.Second) {
		l.findings.Prove(l.pools[0].Pool, proof, l.latest)
	}
}

// Orders returns the tasks that the last Step has for agents. Their results come in heartbeats.
func (l *Locator) Orders() []seam.Order {
	if l.loop == nil {
		return nil
	}
	return l.loop.Orders()
}
