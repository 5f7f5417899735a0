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
	rack int32
	// open holds, by device, 1 if it has a way to the rack over links that have been seen in use, -1 if not, and 0 until known.
	open []int8
}

func (l *Load) newDetours() detours {
	if !l.seenOnly {
		return detours{Load: l}
	}
	return detours{Load: l, open: make([]int8, len(l.m.fabric.Devices))}
}

func (d *detours) towards(rack int32) {
	d.rack = rack
	clear(d.open)
}

func (d *detours) seen(link topology.LinkID) bool {
	f := d.m.fabric
	if !d.m.inUse(link, d.during) {
		return false
	}
	to := f.Links[link].To
	if d.open[to] == 0 {
		if d.open[to] = -1; f.Left(to, d.rack) == 0 || slices.ContainsFunc(f.Next(to, d.rack), d.seen) {
			d.open[to] = 1
		}
	}
	return d.open[to] > 0
}

func (d *detours) weight(link topology.LinkID) float64 {
	const none = 1e-9 // keeps a group's shares if none of it counts
	share := d.m.fabric.Share(link, d.rack)
	if d.seenOnly && !d.seen(link) || d.confirmed && !d.m.fabric.InUse(link, d.rack) {
		return none * share
	}
	return share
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
	if !slices.ContainsFunc(m.fabric.Members(s), func(l topology.LinkID) bool { return m.inUse(l, v) }) {
		return all, max(all, seen) // it is in use if it is at fault
	}
	return min(all, seen), max(all, seen)
}
