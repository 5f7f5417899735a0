package infer

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/rotation"
)

// To examine a fault is to seek other places for its hits. That costs more with each further fault in the evidence.
// So among many faults, those that are placed already are only fitted, and the rest are examined a few at a time, the newest first.

const (
	// Crowd is the number of faults from which that holds.
	Crowd = 8
	// From Throng faulty links on, any site has many of their hits.
	Throng = 64
	// crowdBudget is the work after which a search among so many begins to examine no further fault.
	crowdBudget = 6_000_000
	// leastExamined faults are examined whatever that costs.
	leastExamined = 2
	// manyTraced hits on a link are enough to tell it from its siblings.
	manyTraced = 30
)

// hurried reports whether there is no time to examine every fault.
func (s *search) hurried() bool {
	return len(s.faults) >= Crowd && (s.Crowded || s.Late != nil && s.Late())
}

// setAside reports whether a fault is more of a placed one, among many. If it has come on again, its hits may be another's.
func (s *search) setAside(f *fault) bool {
	if !s.Crowded || !f.known {
		return false
	}
	k := s.Known[f.site]
	return k.Placed && s.times(f, f.on[len(f.on)-1]).From <= k.During.Until
}

// mayJoin reports whether a fault may be merged into one at a site. One that is set aside gives way only to its own switch.
func (s *search) mayJoin(f *fault, site route.Site) bool {
	ownSwitch := site.Kind > route.Cable && site.Kind != route.Everywhere && s.within(f.site, site.Device)
	return !s.setAside(f) || f.site == site || ownSwitch
}

// standApart reports whether links of a crowd, each with many traced hits, are not to give way to a wider site,
// since they leave a part of its traffic unharmed. Their sample is too small to outweigh the penalties that it would save.
func (s *search) standApart(old, fresh []*fault) bool {
	const nearlyAll = 0.9
	if !s.Crowded {
		return false
	}
	sure, harmed := 0, 0.0
	for _, f := range old {
		if traced, _ := s.tracedHits(f); f.site.Kind == route.Link && traced >= manyTraced && !s.hole(f) && !s.picking(f) {
			sure++
		}
		harmed += s.Exposure.Presumed(f.site, s.hull(f).Middle())
	}
	return (2*sure > len(old) || s.thronged && !s.hole(old[0])) && slices.ContainsFunc(fresh, func(f *fault) bool {
		wide := f.site.Kind > route.Cable && (!s.picking(f) || s.thronged)
		return wide && (harmed < nearlyAll*s.Exposure.Presumed(f.site, s.hull(f).Middle()) ||
			f.site.Kind == route.Switch && s.harmedPart(f, old) < nearlyAll)
	})
}

// harmedPart returns the share of a switch's traffic that some faults on its links surely harm.
// A train crosses two of those links, so their loads cannot all be added up.
func (s *search) harmedPart(wide *fault, faults []*fault) (most float64) {
	at := s.hull(wide).Middle()
	cuts := [...][2]route.Kind{{route.FromBelow, route.FromAbove}, {route.Upwards, route.Downwards}, {route.FromBelow, route.Downwards}}
	for _, cut := range cuts {
		var harmed, all float64
		for _, kind := range cut {
			side := route.Site{Kind: kind, Device: wide.site.Device}
			harmed, all = harmed+s.harmedOn(side, faults, at), all+s.Exposure.Presumed(side, at)
		}
		most = max(most, harmed/max(all, leastRate))
	}
	return most
}

// harmedOn returns the trains/s on one side of a switch that meet one of some faults there.
func (s *search) harmedOn(side route.Site, faults []*fault, at api.Instant) (harmed float64) {
	for _, f := range faults {
		switch {
		case f.site == side, f.site.Kind == route.Everywhere, f.site.Kind == route.Switch && f.site.Device == side.Device:
			return s.Exposure.Presumed(side, at)
		case f.site.Kind == route.Link && s.Fabric.Has(side, f.site.Link):
			harmed += s.Exposure.Presumed(f.site, at)
		}
	}
	return harmed
}

// standsIn reports whether a new fault among a throng may only be taking up the others' hits:
// it is wider than a link, or it is between switches and rests on untraced hits. A switch can still be merged from its links.
func (s *search) standsIn(f *fault) bool {
	if !s.thronged || s.hole(f) || s.atHost(f.site) {
		return false
	}
	traced, _ := s.tracedHits(f)
	return f.site.Kind > route.Cable || traced < manyTraced && f.weight > s.Slack
}

// inTurn returns the faults in the order in which they are examined. Among many, those that came on or went off
// within the evidence are first, since their hits will not come again. The order of the rest differs from one weighing to the next.
func (s *search) inTurn() []*fault {
	faults := slices.Clone(s.faults)
	if !s.hurried() {
		return faults
	}
	first, last := s.Hits[0].At, s.Hits[len(s.Hits)-1].At
	rank := func(f *fault) (n int) {
		if hull := s.hull(f); hull.From.Sub(first) < time.Second && last.Sub(hull.Until) < 3*time.Second {
			n++
		}
		if f.known || f.site.Kind > route.Cable && !s.hole(f) {
			n += 2
		}
		return n
	}
	lot := func(f *fault) uint64 {
		return rotation.Mix(uint64(last) ^ uint64(f.site.Link)<<40 ^ uint64(f.site.Device)<<20)
	}
	slices.SortStableFunc(faults, func(a, b *fault) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(lot(a), lot(b))) })
	return faults
}

// commonTime returns the whole time of the evidence in place of most of it, among many faults.
// The confirmed loads of each different time have to be worked out anew, which costs more than the rest of an examination.
func (s *search) commonTime(v interval.Interval) interval.Interval {
	all := interval.Of(s.Hits[0].At, s.Hits[len(s.Hits)-1].At)
	if s.Crowded && 3*v.Length() > 2*all.Length() {
		return all
	}
	return v
}

// A budget counts what examining faults has cost.
type budget struct{ faults, work int }

// examine does some work on one fault, and reports false if that must wait for another weighing.
func (s *search) examine(b *budget, do func()) bool {
	if s.hurried() && b.faults >= leastExamined && b.work > crowdBudget {
		return false
	}
	before := s.work
	do()
	b.faults, b.work = b.faults+1, b.work+s.work-before
	return true
}

// noise adds up how much noisier a sample makes a likelihood. That is the mean weight of its hits,
// each by how much it says. An untraced hit stands for many, but says next to nothing about any one link.
type noise struct{ information, variance float64 }

func (n *noise) add(weight float32, says float64) {
	information := float64(weight) * says * says
	n.information, n.variance = n.information+information, n.variance+float64(weight)*information
}

func (n *noise) factor() float64 { return max(n.variance/max(n.information, 1e-9), 1) }

// noiseOf returns that factor for a fault's own likelihood. A link with many traced hits stands on those.
func (s *search) noiseOf(f *fault) float64 {
	var all, traced noise
	hits := 0.0
	f.each(func(e *entry) {
		own := f.harm(e) / (s.intensity[e.hit] + f.harm(e))
		all.add(e.w, own)
		if e.p >= route.Certain && s.Hits[e.hit].Traced() {
			traced.add(e.w, own)
			hits += own
		}
	})
	if f.site.Kind == route.Link && hits >= manyTraced {
		return traced.factor()
	}
	return all.factor()
}

// fittedAgain returns the faults that are fitted again beside a new one. In a crowd those that are set aside are not:
// their hits stand for so many that the next step of their fits would outweigh all of a faint fault's.
// Nor are those of whose hits it takes little, since untraced hits tie nearly all faults to each other.
func (s *search) fittedAgain(f *fault) []*fault {
	if !s.Crowded || !s.hurried() {
		return slices.DeleteFunc(s.near(f), s.setAside)
	}
	const little = 0.1
	harm := make([]float64, len(s.Hits))
	f.each(func(e *entry) { harm[e.hit] = f.harm(e) })
	return slices.DeleteFunc(slices.Clone(s.faults), func(g *fault) bool {
		if g == f || s.setAside(g) {
			return true
		}
		var own, taken float64
		g.each(func(e *entry) {
			part := float64(e.w) * g.harm(e) / s.intensity[e.hit]
			own, taken = own+part, taken+part*harm[e.hit]/(s.intensity[e.hit]+harm[e.hit])
		})
		return taken < little*own
	})
}
