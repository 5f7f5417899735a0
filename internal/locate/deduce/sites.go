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
	// p is the chance that the row crossed the spot. For a lost one it includes that its trace then stayed as dark as it did.
	p float64
}

// A step is a link that a row may have crossed.
type step struct {
	link topology.LinkID
	p    float64
	into int // the place on the path of the switch that it leads to
}

// stepsOf returns the links of a route, in the order of the path.
func stepsOf(f *route.Fabric, r route.Route) (steps []step) {
	f.HostLinks(r, func(l topology.LinkID, p float32) {
		into := r.Way.Switches + 1
		if f.Devices[f.Links[l].From].Host {
			into = 0
		}
		steps = append(steps, step{l, float64(p), into})
	})
	for _, c := range r.Way.Links {
		steps = append(steps, step{c.Link, float64(c.P), int(c.Into)})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.into, b.into) })
	return steps
}

// suspects returns the links on which a lost row may have died, or that a delivered one may have crossed, had it the given way.
func suspects(f *route.Fabric, row *Row, way *route.Way, weight float64) []step {
	r := row.Route
	r.Way = way
	steps := stepsOf(f, r)
	if len(row.Mum) > 0 {
		hush(f, steps, row)
	}
	for i := range steps {
		steps[i].p *= weight
	}
	return slices.DeleteFunc(steps, func(s step) bool { return row.Lost && s.into < row.Reached })
}

// hush takes account of the switches that would have answered, had a row got through them.
func hush(f *route.Fabric, steps []step, row *Row) {
	all, dark := map[topology.DeviceID]float64{}, map[topology.DeviceID]float64{} // the chances of getting to a switch
	byPlace := map[int]float64{}
	for i := range steps {
		s, link := &steps[i], &f.Links[steps[i].link]
		if all[link.To] += s.p; all[link.From] > 0 {
			s.p *= dark[link.From] / all[link.From]
		}
		// A lost row may have died on its way in.
		if row.Lost && slices.Contains(row.Mum, link.From) || !row.Lost && slices.Contains(row.Mum, link.To) {
			s.p *= unanswered
		}
		dark[link.To], byPlace[s.into] = dark[link.To]+s.p, byPlace[s.into]+s.p
	}
	for i := range steps {
		if s := &steps[i]; !row.Lost && s.p > 0 { // it did go some way
			s.p /= byPlace[s.into]
		}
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
	enter := func(row int, steps []step) {
		for _, step := range steps {
			eachSpot(f, step.link, func(n int) {
				s := byNumber[n]
				if s == nil && rows[row].Lost && step.p >= leastChance {
					s = spotAt(f, n)
					byNumber[n], spots = s, append(spots, s)
				}
				if s == nil {
					return
				}
				if len(s.entries) == 0 || int(s.entries[len(s.entries)-1].row) != row {
					s.entries = append(s.entries, entry{row: int32(row)})
				}
				s.entries[len(s.entries)-1].p += step.p
			})
		}
	}
	for _, lost := range [...]bool{true, false} {
		for i := range rows {
			switch r := &rows[i]; {
			case r.Lost != lost:
			case r.Surveyed != nil:
				enter(i, slices.Concat(suspects(f, r, r.Route.Way, stale), suspects(f, r, r.Surveyed, 1-stale)))
			default:
				enter(i, suspects(f, r, r.Route.Way, 1))
			}
		}
	}
	for _, s := range spots {
		for i := range s.entries {
			e := &s.entries[i]
			if r := &rows[e.row]; !r.Lost {
				s.seen = s.seen || e.p >= route.Certain
			} else if r.Reported { // it was bound to be lost, so only its trace is evidence
				e.p /= max(float64(f.Crosses(s.Site, r.Route.Untraced())), leastShare)
			}
			e.p = min(e.p, 1)
		}
		slices.SortStableFunc(s.entries, func(a, b entry) int { return rows[b.row].Round - rows[a.row].Round })
	}
	return spots
}

// terms returns those of a cause that takes a share of the five-tuples at a spot, were that to carry so many times its weight.
func (s *spot) terms(rows []Row, skew, share float64) *terms {
	t := &terms{all: make([]term, len(s.entries))}
	for i, e := range s.entries {
		r := &rows[e.row]
		if !r.Reported {
			e.p = share * skew * e.p / (1 + (skew-1)*e.p)
		}
		if r.Lost {
			t.all[i] = term{e.row, math.Log(e.p)}
			t.lost = append(t.lost, t.all[i])
		} else {
			t.all[i] = term{e.row, math.Log1p(-e.p * (1 - spared))}
		}
	}
	return t
}

// A way for a spot to fail, and what supposing it costs.
type failure struct {
	grain Grain
	cost  float64
}

// failures returns the ways in which a spot can fail. Links die, and switches lose routes. The rest is rare,
// and is there so that it is not taken for one of those.
func failures(f *route.Fabric, s *spot) []failure {
	switch s.Site.Kind {
	case route.Link:
		ways := []failure{{All, 12}, {Family, 14}, {Tuple, 18}}
		if f.Devices[f.Links[s.Site.Link].From].Host { // the host's own routes may be wrong
			return append(ways, failure{ToRack, 21})
		}
		return append(ways, failure{Pair, 19})
	case route.Cable:
		return []failure{{All, 13}}
	case route.Switch:
		if s.Answers {
			return []failure{{ToRack, 20}, {ToEnd, 21}, {Pair, 22}, {Tuple, 22}}
		}
		pair := failure{Pair, 14.5}
		if !s.seen {
			pair.cost += unseen
		}
		return []failure{{All, 14}, {ToRack, 14.5}, {ToEnd, 14.5}, pair, {Tuple, 22}}
	}
	// A side of one link is that link, and a switch with only one side is that switch.
	if n := len(f.Members(s.Site)); n > 1 && n < len(f.Devices[s.Site.Device].In) {
		return []failure{{All, 15}}
	}
	return nil
}
