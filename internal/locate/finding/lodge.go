package finding

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/publish"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Some hits must be in a finding although no verdict takes them: every flip, even the only one; all harm without
// a topology; and a pair of hosts that keeps losing whole trains. They move if a verdict takes them later.

const (
	// lodgeAfter is how long a flip waits for a verdict before it is lodged, and lodgeBy how long if it has yet to be weighed.
	lodgeAfter, lodgeBy = 1500 * time.Millisecond, 10 * time.Second
	// A finding that gives only a path is published once more flips and the tallies for them, which would name a port,
	// have had pathWait to come in, and at least leastPathWait under this leader.
	pathWait, leastPathWait = 5 * time.Second, time.Second
)

// lodgeLoose finds a finding for the loose hits that have had their turn to be weighed.
func (t *Tracker) lodgeLoose(now api.Instant) {
	for _, f := range t.all {
		if f.kind == api.Corruption && len(t.loose) > 0 {
			f.recount()
		}
	}
	t.loose = slices.DeleteFunc(t.loose, func(h *pool.Hit) bool {
		waited := now.Sub(h.Arrived)
		if h.Owner == 0 && !h.Removed() && (t.Fabric == nil || !h.Mapped() && (t.Fabric.OneBridge() || now.Sub(max(h.Arrived, t.former.began)) >= pathWait) ||
			h.Mapped() && waited >= lodgeAfter && (!t.Unweighed(h) || waited >= lodgeBy)) {
			t.lodge(h, now)
		}
		return h.Owner != 0 || h.Removed() || h.Counted
	})
}

// lodging returns the last finding that a flip is taken to be more of. It counts nothing again, since a backlog has thousands.
func (t *Tracker) lodging(h *pool.Hit) *finding {
	for _, f := range slices.Backward(t.all) {
		within, r := lodgeAfter, h.Route.Untraced() // routes may have moved before it was traced
		if f.form == path {
			within, r = publish.CloseAfter, h.Taken()
		}
		if f.kind == h.Kind && f.Published != api.Withdrawn && f.total.during.Widen(within).Holds(h.At) && f.sameBit(h) && t.crosses(&f.place, r) > 0 {
			return f
		}
	}
	return nil
}

func (t *Tracker) lodge(h *pool.Hit, now api.Instant) {
	if !h.Mapped() {
		if !t.countFormer(h, false) {
			t.give(h, t.unlocated(h, "No topology accounts for them, so only their five-tuples and hops are known.", now))
		}
		return
	}
	f := t.lodging(h)
	if f == nil {
		ripens := max(h.Arrived.Add(pathWait), now.Add(leastPathWait))
		f = t.open(h.Kind, place{form: path, why: "That shows their path, but is too little to name a port on it."}, ripens.Add(-shortlistWait))
	}
	t.give(h, f)
	if f.total.add(h, 1); f.form == path { // its links are those that all of its flips may have crossed
		links := t.shared([]*pool.Hit{h})
		if len(f.links) > 0 {
			links = slices.DeleteFunc(links, func(l topology.LinkID) bool { return !f.has(l) })
		}
		slices.Sort(links)
		f.links = links
	}
}

// forerunner returns the finding that flips were lodged in while their fault had no verdict. That is often on only a part of them.
func (t *Tracker) forerunner(p *place, hits []*pool.Hit) *finding {
	return t.latest(api.Corruption, func(f *finding) bool {
		own := func(h *pool.Hit) bool { return h.Owner == f.number }
		return f.form == path && f.overlaps(p) && slices.ContainsFunc(hits, own)
	})
}

// fewFlips reports whether a verdict only sums up flips all over the fabric that are few enough to be shown each with its path.
func fewFlips(kind api.Kind, v *infer.Verdict) bool {
	const few = 100
	return kind == api.Corruption && v.Site.Kind == route.Everywhere && v.Hits < few
}

// sameBit reports whether a hit has a flip that the finding has, either way. A fault tends to flip the same bit.
func (f *finding) sameBit(h *pool.Hit) bool {
	return slices.ContainsFunc(h.Flips, func(flip api.Flip) bool {
		flip.Count, flip.Value = 0, 0
		other := flip
		other.Value = 1
		return f.total.flips[flip]+f.total.flips[other] > 0
	})
}

// unlocated returns the finding without a place that a hit belongs to.
func (t *Tracker) unlocated(h *pool.Hit, why string, now api.Instant) *finding {
	for _, f := range slices.Backward(t.all) {
		// The total may be stale, so the last hit counts too: counting for each hit would take too long.
		near := f.total.during.Join(interval.At(max(f.total.during.Until, f.vigil.blind))).Widen(publish.CloseAfter).Meets(h.During()) || len(f.hits) > 0 && f.hits[len(f.hits)-1].During().Widen(publish.CloseAfter).Meets(h.During())
		if f.kind == h.Kind && f.form == unlocated && !f.displaced && f.Published != api.Withdrawn && near {
			return f
		}
	}
	return t.open(h.Kind, place{why: why}, now)
}

// LodgePairs gives a finding to pairs of hosts that keep losing whole trains which no verdict takes. The hits are in order of time.
func (t *Tracker) LodgePairs(hits []*pool.Hit, now api.Instant) {
	const moments, apart = 3, time.Second
	type pair struct{ src, dst route.EndID }
	type outages struct {
		hits    []*pool.Hit
		moments int
		last    interval.Interval
	}
	var order []*outages
	pairs := map[pair]*outages{}
	for _, h := range hits {
		if h.Owner != 0 || !h.Whole() || !h.Mapped() || now.Sub(h.Arrived) < 2*shortlistWait {
			continue
		}
		k := pair{h.Route.Src, h.Route.Dst}
		if pairs[k] == nil {
			pairs[k] = &outages{}
			order = append(order, pairs[k])
		}
		o := pairs[k]
		if o.hits = append(o.hits, h); !o.last.Widen(apart).Holds(h.At) {
			o.moments, o.last = o.moments+1+int(h.During().Length()/apart), h.During()
			if h.Unanswered { // every path failed, for seconds
				o.moments++
			}
		}
	}
	for _, o := range order {
		if o.moments >= moments && len(o.hits) >= 2 {
			f := t.outageOf(o.hits)
			if f == nil {
				f = t.widenForPair(o.hits[0])
			}
			if f == nil {
				f = t.unlocated(o.hits[len(o.hits)-1], "They keep being lost between the same hosts, and no link or switch accounts for that.", now)
			}
			for _, h := range o.hits {
				t.give(h, f)
			}
		}
	}
}

// outageOf returns the black hole that a pair's lost trains are the rest of: it is on their way, they began while it was on,
// and they ended by the time that routes had converged. Where traffic is dropped changes while they do.
func (t *Tracker) outageOf(hits []*pool.Hit) *finding {
	first, last := hits[0], hits[len(hits)-1].During().Until
	return t.latest(first.Kind, func(f *finding) bool {
		return f.form >= shortlist && f.total.hole() && f.span(time.Second).Holds(first.At) &&
			last.Sub(max(cmp.Or(f.upheld, f.total.during.Until), f.vigil.blind)) < converged && t.crosses(&f.place, first.Route.Untraced()) > 0
	})
}
