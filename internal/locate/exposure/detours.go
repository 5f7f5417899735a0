package exposure

import (
	"slices"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// detours weighs the links towards one rack for a Load.
type detours struct {
	*Load
	rack    int32
	weights []float64 // of the last group
	// open holds, by device, 1 if it has a way to the rack over links that have been seen in use, -1 if not, and 0 until known.
	open []int8
	used []int8 // likewise by link, for whether it has been seen in use
}

func (l *Load) newDetours() detours {
	if !l.seenOnly {
		return detours{Load: l}
	}
	return detours{Load: l, open: make([]int8, len(l.m.fabric.Devices)), used: make([]int8, len(l.m.fabric.Links))}
}

func (d *detours) towards(rack int32) {
	d.rack = rack
	clear(d.open)
}

func (d *detours) seen(link topology.LinkID) bool {
	f := d.m.fabric
	if d.used[link] == 0 {
		if d.used[link] = -1; d.m.inUse(link, d.during) {
			d.used[link] = 1
		}
	}
	if d.used[link] < 0 {
		return false
	}
	_, to := f.Joins(link)
	if d.open[to] == 0 {
		if d.open[to] = -1; f.Left(to, d.rack) == 0 || slices.ContainsFunc(f.Next(to, d.rack), d.seen) {
			d.open[to] = 1
		}
	}
	return d.open[to] > 0
}

// weigh returns the weights of an ECMP group's links, which hold until the next call, and their sum.
func (d *detours) weigh(group []topology.LinkID) (weights []float64, total float64) {
	const none = 1e-9 // keeps a group's shares if none of it counts
	f, weights := d.m.fabric, d.weights[:0]
	for _, link := range group {
		inUse, weight := f.InUse(link, d.rack), route.LeastWeight
		if inUse {
			weight = float64(f.Weight(link))
		}
		if d.confirmed && !inUse || d.seenOnly && !d.seen(link) {
			weight *= none
		}
		weights, total = append(weights, weight), total+weight
	}
	d.weights = weights
	return weights, total
}

// ConfirmedRange returns bounds on the trains through a site during v that both hosts have vouched for.
// They differ where a link has not been seen in use: routes may have just moved off it.
func (m *Meter) ConfirmedRange(s route.Site, v interval.Interval) (least, most float64) {
	if m.began == 0 { // no agent counts its traffic, so there is nothing to wait for
		presumed := m.PresumedTrains(s, v)
		return presumed, presumed
	}
	l := m.ConfirmedDuring(v)
	all, seen := l.Through(s)*v.Length().Seconds(), l.withSeenLinks().Through(s)*v.Length().Seconds()
	if !slices.ContainsFunc(m.fabric.LinksOf(s), func(l topology.LinkID) bool { return m.inUse(l, v) }) {
		return all, max(all, seen) // it is in use if it is at fault
	}
	return min(all, seen), max(all, seen)
}
