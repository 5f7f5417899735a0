package settle

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// A Ledger counts the losses of settled links, so that the search never sees them.
// A loss costs it one pass over the loss's links, however many are settled. It is not safe for concurrent use.
type Ledger struct {
	fabric   *route.Fabric
	accounts []*Account
	byLink   []*Account
	tracing  tracing
}

// An Account is a link that loses a steady share of its probes.
type Account struct {
	Link topology.LinkID
	// Rate is the chance that a train across the link is harmed, by the fault or by the baseline.
	Rate float64
	// Recent is what Rate rests on. Its older seconds count for less.
	Recent Count

	certain float64 // the part of Rate that traces show to have crossed the link; 0 until that is counted

	began    api.Instant // the fault, so earlier losses are none of its own
	credited api.Instant // the fault is known to have gone on until then
	held     []*pool.Hit // reported, and not yet credited
	// trains have crossed the link during watched, which is the time since then that the ledger knows of.
	trains  float64
	watched interval.Interval
}

// NewLedger returns an empty one.
func NewLedger(f *route.Fabric) *Ledger {
	return &Ledger{fabric: f, byLink: make([]*Account, len(f.Links)), tracing: newTracing(len(f.Ends))}
}

// Len returns the number of settled links. A nil Ledger has none.
func (l *Ledger) Len() int {
	if l == nil {
		return 0
	}
	return len(l.accounts)
}

// Has reports whether a link is settled.
func (l *Ledger) Has(link topology.LinkID) bool { return l.byLink[link] != nil }

// Links returns the settled links, in order.
func (l *Ledger) Links() (links []topology.LinkID) {
	for _, a := range l.accounts {
		links = append(links, a.Link)
	}
	slices.Sort(links)
	return links
}

// Open settles a link whose fault began at some time. Its rate is checked on the losses from a later time on.
func (l *Ledger) Open(link topology.LinkID, rate float64, began, from api.Instant) {
	a := &Account{Link: link, Rate: rate, began: began, credited: from}
	l.accounts, l.byLink[link] = append(l.accounts, a), a
}

// Light reports whether a hit is of the sort that a settled link gives: it lost a small part of its train.
func Light(h *pool.Hit) bool {
	return h.Kind == api.Loss && h.Mapped() && !h.Unanswered && api.LightLoss(h.Harmed, h.Sent, h.Count())
}

// Take reports whether a settled link accounts for a loss, which then needs no weighing.
// baseline is the chance that the healthy fabric harms a train.
func (l *Ledger) Take(h *pool.Hit, baseline float64) bool {
	if !Light(h) {
		return false
	}
	cause := l.cause(h, baseline*l.tracing.elsewhere)
	if !h.Pending() && !l.atHosts(h.Route) {
		l.tracing.noteAsked(h)
	}
	switch {
	case h.Pending():
	case cause != nil:
		cause.held = append(cause.held, h)
		l.tracing.add(h)
	case l.avoids(h.Route.Untraced()):
		l.tracing.addHealthy(h)
	}
	return cause != nil
}

// atHosts reports whether a link of a route's hosts is settled. Agents trace few such losses.
func (l *Ledger) atHosts(r route.Route) (settled bool) {
	l.fabric.HostLinks(r, func(link topology.LinkID, _ float32) { settled = settled || l.Has(link) })
	return settled
}

// avoids reports whether no settled link is on a route.
func (l *Ledger) avoids(r route.Route) bool {
	const widest = 256 // links; a wider route hardly ever does
	avoids := len(r.Way.Links) <= widest
	if avoids {
		l.fabric.Each(r, func(link topology.LinkID, _ float32) { avoids = avoids && !l.Has(link) })
	}
	return avoids
}

// cause draws one of the settled links on a hit's route, by its chance to have harmed the train. Unless the hit surely
// crossed one, the healthy fabric is drawn too, by its chance to give a hit without a trace. That gives nil.
// A five-tuple draws the same each time, which keeps a warning with its report.
func (l *Ledger) cause(h *pool.Hit, baseline float64) (cause *Account) {
	r, t := h.Route, h.Tuple
	lot := rotation.Mix(uint64(r.Src)<<32^uint64(r.Dst)) ^ uint64(t.SrcPort)<<16 ^ uint64(t.DstPort)
	draw := func() float64 { lot = rotation.Mix(lot); return float64(lot>>11) / (1 << 53) }
	chance, sure, fabric := 0.0, false, draw()
	l.fabric.Each(r, func(link topology.LinkID, p float32) {
		a := l.byLink[link]
		if a == nil || h.At < a.began {
			return
		}
		part := a.Rate * float64(p)
		if chance, sure = chance+part, sure || p >= route.Certain; draw()*chance <= part {
			cause = a
		}
	})
	if !sure && fabric*(chance+baseline) >= chance {
		return nil
	}
	return cause
}

// Avoided returns about what share of all trains cross no settled link, given each link's load.
func (l *Ledger) Avoided(load func(topology.LinkID) float64) float64 {
	return avoiding(l.fabric, l.Links(), load)
}

// takeHeld removes and returns the held hits from before a time.
func (a *Account) takeHeld(until api.Instant) (taken []*pool.Hit) {
	a.held = slices.DeleteFunc(a.held, func(h *pool.Hit) bool {
		if h.At < until {
			taken = append(taken, h)
		}
		return h.At < until
	})
	return slices.DeleteFunc(taken, func(h *pool.Hit) bool { return h.Harmed == 0 }) // those were recalled
}
