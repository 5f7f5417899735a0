package deduce

import (
	"cmp"
	"math"
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A spot is a site with the rows that may have got to it.
type spot struct {
	Cause           // of any grain
	entries []entry // the latest round first
	seen    bool    // a delivered row was traced across it
}

type entry struct {
	row int32
	// p is the chance that a delivered row crossed the spot. For a lost one it says how well its traces fit dying there.
	p float64
}

// A step is a link that a row may have crossed.
type step struct {
	link  topology.LinkID
	p     float64
	into  int  // the place on the path of the switch that it leads to
	faint bool // it is too unlikely to make a suspect of the link
}

// stepsOf returns the links of a route, in the order of the path.
func stepsOf(f *route.Fabric, r route.Route) (steps []step) {
	f.HostLinks(r, func(l topology.LinkID, p float32) {
		into := r.Way.Switches + 1
		if f.Devices[f.Links[l].From].Host {
			into = 0
		}
		steps = append(steps, step{link: l, p: float64(p), into: into})
	})
	for _, c := range r.Way.Links {
		steps = append(steps, step{link: c.Link, p: float64(c.P), into: int(c.Into)})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.into, b.into) })
	return steps
}

// deaths returns the links on which a lost row may have died, each with how well that fits its traces.
func deaths(f *route.Fabric, row *Row) []step {
	steps := stepsOf(f, row.Route)
	for i := range steps {
		s := &steps[i]
		if s.p, s.faint = min(s.p/leastShare, 1), s.p < leastShare/2; row.Surveyed != nil && !f.HostLink(s.link) && row.Surveyed.P(s.link) == 0 {
			s.p *= row.Stale
		}
	}
	hush(f, steps, row.Mum)
	return slices.DeleteFunc(steps, func(s step) bool { return s.into < row.Reached || s.p < leastFit })
}

// passages returns the links that a delivered row may have crossed, each with its chance.
func passages(f *route.Fabric, row *Row) []step {
	steps := stepsOf(f, row.Route)
	for i := range steps {
		if s := &steps[i]; row.Surveyed != nil && !f.HostLink(s.link) {
			s.p = row.Stale*s.p + (1-row.Stale)*float64(row.Surveyed.P(s.link))
		}
	}
	return steps
}

// hush takes account of the switches that would have answered, had a lost row got through them. A link fits as well as the best way to it.
func hush(f *route.Fabric, steps []step, mum []topology.DeviceID) {
	fits := map[topology.DeviceID]float64{}
	for i := range steps {
		link := &f.Links[steps[i].link]
		fit := cmp.Or(fits[link.From], 1)
		if slices.Contains(mum, link.From) {
			fit *= unanswered
		}
		steps[i].p, fits[link.To] = steps[i].p*fit, max(fits[link.To], fit)
	}
}

// Spots are numbered: the links, the cables, and then sorts for each device.
const sorts = 6

// eachSpot visits the numbers of the spots that a link is part of.
func eachSpot(f *route.Fabric, l topology.LinkID, visit func(int)) {
	link, links := &f.Links[l], len(f.Links)
	visit(int(l))
	visit(links + int(min(l, link.Reverse)))
	in, out := route.FromAbove, route.Downwards
	if f.Devices[link.To].Tier > f.Devices[link.From].Tier {
		in, out = route.FromBelow, route.Upwards
	}
	if first := 2*links + sorts*int(link.To); !f.Devices[link.To].Host {
		visit(first)
		visit(first + 2 + int(in-route.FromBelow))
	}
	if first := 2*links + sorts*int(link.From); !f.Devices[link.From].Host {
		visit(first + 1)
		visit(first + 2 + int(out-route.FromBelow))
	}
}

func spotAt(f *route.Fabric, n int) *spot {
	links := len(f.Links)
	if n < 2*links {
		return &spot{Cause: Cause{Site: route.Site{Kind: route.Kind(n / links), Link: topology.LinkID(n % links)}}}
	}
	d, sort := topology.DeviceID((n-2*links)/sorts), (n-2*links)%sorts
	if sort < 2 {
		return &spot{Cause: Cause{Site: route.Site{Kind: route.Switch, Device: d}, Answers: sort == 1}}
	}
	return &spot{Cause: Cause{Site: route.Site{Kind: route.FromBelow + route.Kind(sort-2), Device: d}}}
}

// spotsOf returns the spots at which some row may have died.
func spotsOf(f *route.Fabric, rows []Row) (spots []*spot) {
	byNumber := make([]*spot, 2*len(f.Links)+sorts*len(f.Devices))
	steps := make([][]step, len(rows))
	for i := range rows {
		if !rows[i].Lost {
			steps[i] = passages(f, &rows[i])
			continue
		}
		steps[i] = deaths(f, &rows[i])
		for _, step := range steps[i] {
			eachSpot(f, step.link, func(n int) {
				if byNumber[n] == nil && !step.faint {
					byNumber[n] = spotAt(f, n)
					spots = append(spots, byNumber[n])
				}
			})
		}
	}
	for i := range rows {
		for _, step := range steps[i] {
			eachSpot(f, step.link, func(n int) { byNumber[n].enter(int32(i), step.p, rows[i].Lost) })
		}
	}
	cut := cutOff(f, rows)
	for _, s := range spots {
		s.entries = slices.DeleteFunc(s.entries, func(e entry) bool { return !rows[e.row].Lost && e.p < likely })
		for i := range s.entries {
			e := &s.entries[i]
			if s.tooNarrow(f, &rows[e.row], cut) {
				e.p *= partFit
			}
			s.seen = s.seen || !rows[e.row].Lost && e.p >= route.Certain
			e.p = min(e.p, 1)
		}
		s.sort(rows)
	}
	return spots
}

// tooNarrow reports whether a row's pair of hosts loses everything, and the spot is on too few of its paths for that.
// Beside a dead link, any switch may have the rest of a picked pair's, and the link does have those that surveys saw crossing it.
func (s *spot) tooNarrow(f *route.Fabric, r *Row, cut map[Group]bool) bool {
	if r.Picked {
		return s.Site.Kind <= route.Cable && r.Surveyed == nil && f.Crosses(s.Site, r.Route) < route.Certain
	}
	return cut[Pair.Of(f, r.Route)] && f.Crosses(s.Site, r.Route.Untraced()) < mostPaths
}

// cutOff returns the pairs of hosts that lose every five-tuple.
func cutOff(f *route.Fabric, rows []Row) map[Group]bool {
	lost, cut := map[Group]int{}, map[Group]bool{}
	for i := range rows {
		if r := &rows[i]; r.Lost && !r.Reported && r.Surveyed == nil {
			pair := Pair.Of(f, r.Route)
			if lost[pair]++; lost[pair] >= cutFrom {
				cut[pair] = true
			}
		}
	}
	for i := range rows {
		if !rows[i].Lost {
			delete(cut, Pair.Of(f, rows[i].Route))
		}
	}
	return cut
}

// enter adds a step of a row to a spot, which may be nil.
func (s *spot) enter(row int32, p float64, lost bool) {
	if s == nil {
		return
	}
	if len(s.entries) == 0 || s.entries[len(s.entries)-1].row != row {
		s.entries = append(s.entries, entry{row: row})
	}
	if e := &s.entries[len(s.entries)-1]; lost {
		e.p = max(e.p, p)
	} else {
		e.p += p
	}
}

// terms returns those of a cause at a spot, if a lost row and a delivered one that cross it have these chances.
func (s *spot) terms(rows []Row, lost, delivered float64) *terms {
	t := &terms{all: make([]term, len(s.entries))}
	for i, e := range s.entries {
		if rows[e.row].Lost {
			t.all[i] = term{e.row, math.Log(e.p * lost)}
			t.lost = append(t.lost, t.all[i])
		} else {
			t.all[i] = term{e.row, math.Log1p(-e.p * (1 - delivered))}
		}
	}
	return t
}

// termsOfAll returns the terms of a fault that takes all at a spot, given those of its other faults.
// Routing withdraws a rack that has lost its only switch, or all links down to that. Every other switch then lacks the route,
// so it says nothing that one was Mum for a row on its way there.
func (s *spot) termsOfAll(f *route.Fabric, rows []Row, others *terms) *terms {
	if s.Answers || s.Site.Kind != route.Switch && s.Site.Kind != route.FromAbove {
		return others
	}
	withdrawn := func(r *Row) bool {
		w := r.Route.Way
		return r.Lost && len(r.Mum) > 0 && r.Reached < w.Switches && w.From != w.To &&
			slices.Equal(f.Racks[w.To].Switches, []topology.DeviceID{s.Site.Device}) && f.Crosses(s.Site, r.Route) >= route.Certain
	}
	all := spot{entries: slices.DeleteFunc(slices.Clone(s.entries), func(e entry) bool { return withdrawn(&rows[e.row]) })}
	rest := len(all.entries)
	for i := range rows {
		if withdrawn(&rows[i]) {
			all.entries = append(all.entries, entry{int32(i), 1})
		}
	}
	if len(all.entries) == rest {
		return others
	}
	all.sort(rows)
	return all.terms(rows, 1, spared)
}

func (s *spot) sort(rows []Row) {
	slices.SortStableFunc(s.entries, func(a, b entry) int { return rows[b.row].Round - rows[a.row].Round })
}

// A way for a spot to fail, and what supposing it costs.
type failure struct {
	grain Grain
	cost  float64
}

// failures returns the ways in which a spot can fail. Links die, and switches lose routes. The rest is rare,
// and is there so that it is not taken for one of those.
func failures(f *route.Fabric, s *spot, unlikely []Cause) []failure {
	switch s.Site.Kind {
	case route.Link:
		ways := []failure{{All, 12}, {Family, 14}, {Tuple, 18}}
		if f.Devices[f.Links[s.Site.Link].From].Host { // the host's own routes may be wrong
			return append(ways, failure{ToRack, 21})
		}
		return append(ways, failure{Pair, 23}) // no trace tells that from the next switch, which is far likelier to pick them
	case route.Cable:
		return []failure{{All, 13}}
	case route.Switch:
		if s.Answers {
			ways := []failure{{ToRack, 20}, {ToEnd, 21}, {Pair, 22}, {Tuple, 22}}
			if f.Devices[s.Site.Device].Tier == 1 { // a filter on its hosts' ports, or a check of their source addresses
				return append(ways, failure{FromRack, 20})
			}
			return ways
		}
		pair, hole := 14.5, 14.5
		if !s.seen {
			pair += unseen
		}
		if !s.seen && slices.Contains(unlikely, Cause{Site: s.Site}) { // it is not dead, so it may be out of use
			hole += unseen
		}
		return []failure{{All, 14}, {ToRack, hole}, {ToEnd, hole}, {Pair, pair}, {Tuple, 22}}
	}
	// A side of one link is that link, and a switch with only one side is that switch.
	if n := len(f.Members(s.Site)); n > 1 && n < len(f.Devices[s.Site.Device].In) {
		return []failure{{All, 15}}
	}
	return nil
}
