package finding

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A finding is displaced once a load has taken a part of its place out of the topology. It goes on saying what it said.
// No verdict carries it on, so it closes, and only its counts can still grow.

// displaces reports whether the topology lacks some of a saved finding's place. A switch that still fails is the same one with other cables.
func (t *Tracker) displaces(saved *api.Finding) bool {
	if t.Fabric == nil {
		return false
	}
	if _, listed := t.Fabric.Named(saved.Device); listed && saved.State == api.Open {
		return false
	}
	return slices.ContainsFunc(saved.Links(), func(l api.Link) bool {
		_, found := t.Fabric.Find(l)
		return !found
	})
}

// describeDisplaced makes a version of a displaced finding.
func describeDisplaced(f *finding, state api.State, p *publish.Publisher) *api.Finding {
	out, total := *f.shown, f.recount()
	fresh := p.Publish(&f.Record, state, interval.Of(out.From, max(out.Until, total.during.Until)), "")
	out.State, out.Until, out.LastSeen, out.Through = state, fresh.Until, out.LastSeen.Add(fresh.Until.Sub(out.Until)), fresh.Through
	out.Hits, out.Harmed, out.Pending, out.Timeline = total.trains, total.harmed, api.Pending{}, total.timeline(out.From)
	out.SetFlips(total.flipList())
	total.extent.Describe(&out, f.quietToClose())
	return &out
}

// continued returns the id of the displaced finding whose fault a version goes on with under other names, if any:
// the harm is alike, has had no break, and is on the same cables.
func (t *Tracker) continued(f *finding, is *api.Finding) string {
	for _, g := range slices.Backward(t.all) {
		was := g.shown
		if !g.displaced || g.Published == api.Withdrawn || was.Kind != is.Kind || g.recount().hole() != f.total.hole() ||
			was.From >= is.From || !g.span(publish.CloseAfter).Holds(is.From) {
			continue
		}
		same := t.sharedLinks(g, is)
		// A list rests on less evidence after a load, so it may have further links.
		listsIt := is.Link == nil && is.Device == "" && g.span(reportLag).Holds(is.From) && len(f.hits) > 0 && g.resembles(f.hits)
		if same > 0 && (same == len(is.Links()) || listsIt) {
			return was.ID
		}
	}
	return ""
}

// sharedLinks counts those of a version's links that a displaced finding has, under any name.
func (t *Tracker) sharedLinks(g *finding, is *api.Finding) (shared int) {
	for _, l := range is.Links() {
		if slices.ContainsFunc(g.shown.Links(), func(old api.Link) bool { return t.renamed(g, old, l) }) {
			shared++
		}
	}
	return shared
}

// partsFrom reports whether a new version has a new place, which rules out the fault that the last one continued.
func (t *Tracker) partsFrom(last, is *api.Finding) bool {
	if is.Device != "" || len(is.Links()) == 0 || slices.Equal(is.Links(), last.Links()) {
		return false
	}
	return slices.ContainsFunc(t.all, func(g *finding) bool {
		return g.displaced && g.shown.ID == last.Continues && t.sharedLinks(g, is) == 0
	})
}

// renamed reports whether a link of the topology is one of a displaced finding's under any name: it has one of its ends,
// is the only one between its devices, or has its ports' names and was the way of most of the finding's traced trains.
func (t *Tracker) renamed(f *finding, old, l api.Link) bool {
	from, to := old.FromDevice == l.FromDevice, old.ToDevice == l.ToDevice
	if from && old.FromPort == l.FromPort || to && old.ToPort == l.ToPort {
		return true
	}
	id, found := t.Fabric.Find(l)
	_, still := t.Fabric.Find(old)
	if !found || still {
		return false
	}
	return from && to && len(t.Fabric.Parallel(id)) <= 1 ||
		old.FromPort == l.FromPort && old.ToPort == l.ToPort && 2*f.formerWays.crossed[id] > f.formerWays.trains
}

// former is the losses that no topology accounts for, and that a former leader had long enough to judge and made nothing of.
// They are the background of the cables that a load has changed.
type former struct {
	began  api.Instant // this leader's first step
	first  api.Instant // when the first of them arrived
	trains int
	sorted api.Instant
}

// sortFormer goes through the loose hits that no topology accounts for. They wait for the finding of their time, which may be yet to come.
func (t *Tracker) sortFormer(began, now api.Instant) {
	if t.former.began = began; t.Fabric == nil || now.Sub(t.former.sorted) < time.Second {
		return
	}
	t.former.sorted = now
	t.loose = slices.DeleteFunc(t.loose, func(h *pool.Hit) bool {
		if h.Mapped() || h.Owner != 0 || h.Removed() {
			return false
		}
		judged := h.Kind != api.Corruption && began.Sub(h.Arrived) > publish.CloseAfter
		if t.countFormer(h, judged) {
			return true
		}
		if judged && h.Kind == api.Loss && !h.Whole() {
			t.former.first, t.former.trains = min(cmp.Or(t.former.first, h.Arrived), h.Arrived), t.former.trains+h.Count()
		}
		return judged
	})
}

// formerBackground reports whether a finding without a place has no more losses than the background of the former cables would give it.
func (t *Tracker) formerBackground(f *finding) bool {
	const sigmas = 6
	if t.former.trains == 0 || f.kind != api.Loss || f.total.hole() || len(f.hits) == 0 || slices.ContainsFunc(f.hits, (*pool.Hit).Mapped) {
		return false
	}
	judged := max(t.former.began.Sub(t.former.first)-publish.CloseAfter, time.Second)
	expected := float64(t.former.trains) * max(f.total.during.Length(), publish.CloseAfter).Seconds() / judged.Seconds()
	return float64(f.total.trains) < expected+sigmas*math.Sqrt(expected)
}

// racks is those that some trains went from, and to.
type racks struct{ from, to map[int32]bool }

// noteRacks takes in a hit that a former leader gave to a finding, and whose way a load has changed since.
func (t *Tracker) noteRacks(f *finding, h *pool.Hit) {
	if trace, laid := t.Fabric.Trace(h.Tuple, nil); laid {
		if f.formerRacks.from == nil {
			f.formerRacks = racks{map[int32]bool{}, map[int32]bool{}}
		}
		f.formerRacks.from[trace.Prior.From], f.formerRacks.to[trace.Prior.To] = true, true
	}
}

// ways counts traced trains, and those that certainly crossed each link.
type ways struct {
	trains  int
	crossed map[topology.LinkID]int
}

// noteWay takes in such a hit's trace. Its addresses outlast a renaming.
func (t *Tracker) noteWay(f *finding, h *pool.Hit) {
	trace, laid := t.Fabric.Trace(h.Tuple, h.Path)
	if !laid || !f.displaced || !trace.Traced() {
		return
	}
	w := &f.formerWays
	if w.trains++; w.crossed == nil {
		w.crossed = map[topology.LinkID]int{}
	}
	t.Fabric.Each(trace.Route, func(l topology.LinkID, p float32) {
		if p >= route.Certain {
			w.crossed[l]++
		}
	})
}

// mayHaveTaken reports whether a finding's fault may have harmed a train from before a load. r is its trace, laid on the present topology.
// That may lack the way that it took, but then the finding has other such trains between those racks.
func (t *Tracker) mayHaveTaken(f *finding, h *pool.Hit, r route.Route) bool {
	alike := h.Whole() == f.total.hole()
	if alike && h.Whole() { // routes may have moved before it was traced, or since
		r = r.Untraced()
	}
	return t.crosses(&f.place, r) > 0 || alike && f.formerRacks.from[r.Prior.From] && f.formerRacks.to[r.Prior.To]
}

// countFormer counts a hit from before a load, which the topology no longer accounts for, in a finding of its time that was on its way.
// It reports whether the hit needs no finding of its own.
func (t *Tracker) countFormer(h *pool.Hit, judged bool) bool {
	if t.Fabric == nil {
		return false
	}
	trace, laid := t.Fabric.Trace(h.Tuple, h.Path)
	passed := func(name string) bool {
		d, listed := t.Fabric.Named(name)
		return !listed || slices.ContainsFunc(t.Fabric.Devices[d].In, func(l topology.LinkID) bool { return t.Fabric.Crosses(route.LinkSite(l), trace.Untraced()) > 0 })
	}
	for _, f := range slices.Backward(t.all) {
		if f.kind != h.Kind || f.shown == nil || f.Published == api.Withdrawn || !f.span(reportLag).Meets(h.During()) {
			continue
		}
		if judged && (f.Published != api.Open || h.Seq <= f.through) { // it was saved with all that it had got by then
			continue
		}
		if f.displaced && (!laid || slices.ContainsFunc(f.shown.Links(), func(l api.Link) bool { return passed(l.FromDevice) || passed(l.ToDevice) })) ||
			laid && t.mayHaveTaken(f, h, trace.Route) {
			f.past.add(h, 1)
			f.departed, f.stale, f.Changed, h.Counted = append(f.departed, mentionOf(h)), true, true, true
			return true
		}
		// The way of a host that has left the topology is not known. Beside a known fault, its losses are no news.
		h.Counted = h.Counted || !laid && h.Kind != api.Corruption
	}
	return h.Counted
}
