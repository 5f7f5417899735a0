package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/loop"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A finding that stands holds its hits against other verdicts, but only those of the time for which it was shown to be at fault.

// enoughHits make a spell of harm a fault's by themselves.
const enoughHits = 12

// shownUntil returns the end of the last spell of harm in which a test or a verdict of its own has shown a finding's place.
func (f *finding) shownUntil() api.Instant {
	until := max(f.upheld, f.tested.Until)
	for _, h := range f.recountHits() {
		if h.At.Sub(until) > loop.SpellGap {
			break
		}
		until = max(until, h.During().Until)
	}
	return until
}

// fainterRelapse reports whether a verdict on a switch that has failed is far fainter than that was, after a lull, and in doubt.
// Any later faults on its paths look like that. If they were its own, it would go on covering them.
func (f *finding) fainterRelapse(v *infer.Verdict, hits []*pool.Hit) bool {
	const fainter = 10
	return f.form == oneSwitch && !f.recount().hole() && (v.Continues || len(v.Rivals) > 0) && fainter*v.Total() < f.perTrain && hits[0].At.Sub(f.total.during.Until) > loop.SpellGap
}

// releaseLater frees those of a verdict's hits that a finding elsewhere has only taken for more of its fault, after a lull.
func (t *Tracker) releaseLater(v *infer.Verdict, hits []*pool.Hit) {
	shown := map[*finding]api.Instant{}
	for _, h := range hits {
		g := t.byNumber[h.Owner]
		if g == nil || h.Kind != api.Loss || h.Whole() || !t.inSeriesWith(g, v, h) {
			continue
		}
		if _, known := shown[g]; !known {
			shown[g] = g.shownUntil()
		}
		if h.At > shown[g] {
			t.Changed(h)
			h.Owner, g.robbed = 0, g.robbed || g.Published == api.Open || g.Published == api.Closed
		}
	}
}

// inSeriesWith reports whether a verdict is about another link than a finding that stands, on the way of a hit that crossed both.
func (t *Tracker) inSeriesWith(g *finding, v *infer.Verdict, h *pool.Hit) bool {
	listed := func(s route.Site) bool { return slices.Contains(g.sites, s) }
	return v.Site.Kind == route.Link && t.stands(g) && !listed(v.Site) && !slices.ContainsFunc(v.Rivals, listed) &&
		t.crosses(&g.place, h.Taken()) > 0 && !slices.ContainsFunc(g.links, func(l topology.LinkID) bool { return t.Fabric.Links[l].From == t.Fabric.Links[v.Site.Link].From })
}

// goesRound reports whether a verdict stands beside the faint fault in series that holds most of its hits:
// the traces of many of the rest, at many moments, avoid that.
func (t *Tracker) goesRound(v *infer.Verdict, own, rest []*pool.Hit) bool {
	g, _ := t.formerOwner(own)
	if g == nil || g.perTrain > faintRate || !slices.ContainsFunc(own, func(h *pool.Hit) bool { return h.Owner == g.number && t.inSeriesWith(g, v, h) }) {
		return false
	}
	return t.momentsRound(&g.place, rest) >= manyMoments
}

// sparingOthers returns the hits that a finding which stands may take. Another that stands keeps those from well before f began.
// If a test has named it and this weighing has no verdict for it, it keeps those that surely crossed it:
// the search cannot tell two faults in series from one, but the test could.
func (t *Tracker) sparingOthers(hits []*pool.Hit, f *finding, upheld map[*finding]bool) []*pool.Hit {
	began := f.recount().during.From.Add(-loop.SpellGap)
	return filter(hits, func(h *pool.Hit) bool {
		g := t.byNumber[h.Owner]
		if g == nil || g == f || !t.stands(g) || h.Whole() || t.partOf(&g.place, &f.place) {
			return true
		}
		crosses := t.crosses(&g.place, h.Taken())
		return !(h.At < began && crosses > 0 || !upheld[g] && g.vetting.tested != "" && crosses >= route.Certain)
	})
}

// afterwards returns what is left of a verdict once the hits that other findings hold have ended. It is nil unless those are most, and enough is left.
// The search may take a fault and the next one on its path for a single fault.
func (t *Tracker) afterwards(p *pool.Pool, v *infer.Verdict, own []*pool.Hit, upheld map[*finding]bool) (*infer.Verdict, []*pool.Hit) {
	const overBaseline = 4
	free, n := t.sparing(own, &place{}, upheld), 0
	if g, _ := t.formerOwner(own); 2*len(free) >= len(own) || !t.inSeriesWith(g, v, own[len(own)/4]) {
		return nil, nil
	}
	for n < len(free) && own[len(own)-1-n] == free[len(free)-1-n] {
		n++
	}
	later := own[len(own)-n:]
	routine := count(later, func(h *pool.Hit) bool { return !h.Retest })
	if routine < enoughHits || v.Hole() || later[n-1].At.Sub(later[0].At) < loop.SpellGap {
		return nil, nil
	}
	rest, during := *v, interval.Of(later[0].At, later[n-1].At)
	rest.On, rest.Hits, rest.Exposure = []interval.Interval{during}, float64(routine), max(t.Meter.PresumedTrains(v.Site, during), 1)
	rest.Rate = [infer.Classes]float64{}
	for _, h := range later {
		if !h.Retest {
			rest.Rate[h.Class()] += float64(h.Count()) / rest.Exposure
		}
	}
	if rest.Total() < overBaseline*p.Baseline(later[n/2]) {
		return nil, nil
	}
	return &rest, later
}
