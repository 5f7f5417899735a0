package finding

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/topology"
)

// No trace shows the way of a train that was lost whole. So only loads say that it takes a second total loss to account for
// the trains that a first one may have had, and those are wrong while routes move: the first then gets more than its share.

// besideOutages returns the links of the other total losses that may have taken all of a finding's trains.
func (t *Tracker) besideOutages(f *finding, p *place, hits []*pool.Hit) (links []topology.LinkID) {
	const nearlyAll, asOften = 0.85, 0.6
	if !f.total.hole() {
		return nil
	}
	pinned := t.pinned(p)
	moved := pinned && t.unsettled(f)
	byDoubtfulTraces := f.placedByTraces() && (moved || tracedAfter(hits, f.total.during.Until))
	if pinned && !moved && !byDoubtfulTraces {
		return nil
	}
	for _, g := range t.all {
		other := &g.vetting.public
		if g == f || g.kind != api.Loss || g.Published == api.Withdrawn || len(other.sites) == 0 || !g.recount().hole() {
			continue
		}
		during := g.total.during
		theirs := count(hits, func(h *pool.Hit) bool {
			r := h.Route.Untraced()
			chance := min(g.perTrain, 1) * float64(t.Fabric.Crosses(other.sites[0], r))
			return during.Widen(time.Second).Holds(h.At) && chance > asOften*min(f.perTrain, 1)*float64(t.Fabric.Crosses(p.sites[0], r))
		})
		if float64(theirs) < nearlyAll*float64(len(hits)) {
			continue
		}
		if !pinned || moved && t.workedAmid(p, hits) || byDoubtfulTraces && g.total.trains > far*f.total.trains {
			links = append(links, other.links...)
		}
	}
	return links
}

// placedByTraces reports whether only traces can have placed a loss of whole trains: no test has met it,
// and it spares too many trains for the loads to single out its place.
func (f *finding) placedByTraces() bool {
	const most = 0.5
	return f.vetting.tested == "" && f.perTrain < most
}

// tracedAfter reports whether most of the hits that have a trace got it after some time.
// Once a loss has ended, nothing shows that routes have stayed as they were.
func tracedAfter(hits []*pool.Hit, end api.Instant) bool {
	traced := filter(hits, func(h *pool.Hit) bool { return h.Taken().Traced() })
	return 2*count(traced, func(h *pool.Hit) bool { return h.TakenBy().At > end }) > len(traced)
}

// workedAmid reports whether traces got across a link or cable after its hits had begun, and before they ended.
func (t *Tracker) workedAmid(p *place, hits []*pool.Hit) bool {
	const several = 2
	n := len(hits)
	amid := interval.Of(hits[n/16].At, hits[n-1-n/16].At).Widen(-settling)
	return p.form != oneSwitch && amid.Length() > 0 && t.Meter.Crossed(p.sites[0], amid) >= several
}

// inOwnSpells returns a verdict on total loss without the spells whose trains have all gone to others, such as an inquiry's outage.
// Those may be a heavier fault's, and the veto would clear every site that cannot lose as much.
func (t *Tracker) inOwnSpells(v *infer.Verdict, own []*pool.Hit) *infer.Verdict {
	if !v.Hole() || v.Long || len(v.On) == 1 {
		return v
	}
	rest := *v
	rest.On = slices.DeleteFunc(slices.Clone(v.On), func(on interval.Interval) bool {
		return !slices.ContainsFunc(own, func(h *pool.Hit) bool { return on.Meets(h.During()) })
	})
	if len(rest.On) == 0 || len(rest.On) == len(v.On) {
		return v
	}
	rest.Hits, rest.Exposure = 0, 1
	for _, on := range rest.On {
		rest.Exposure += t.Meter.PresumedTrains(v.Site, on)
	}
	for _, h := range own {
		if h.Whole() && !h.Retest {
			rest.Hits += float64(h.Count())
		}
	}
	if rest.Hits == 0 {
		return v
	}
	rest.Rate[infer.Whole] = min(v.Rate[infer.Whole], rest.Hits/rest.Exposure)
	return &rest
}
