package loop

import (
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// Surveys may know no five-tuple that can tell a suspect from a rival, as when all others through its switch cross a heavy fault.
// A scout is a new one that may do so. It counts if the trace after its round shows where it went.

// addScouts draws five-tuples that cannot cross a suspect, between hosts whose traffic crosses a rival.
func (c *chooser) addScouts(suspect topology.LinkID, rival route.Site) {
	const scoutDraws = 128
	f := c.Fabric
	var ends []route.EndID
	for _, link := range f.Members(rival) {
		for _, p := range c.Surveys.Across(link) {
			ends = append(ends, p.Route.Src, p.Route.Dst)
		}
	}
	for draws, added := 0, 0; len(ends) > 0 && draws < scoutDraws && added < witnesses && c.total() < roundProbes; draws++ {
		src, dst := ends[c.random.IntN(len(ends))], ends[c.random.IntN(len(ends))]
		sender := f.Ends[src].Host
		if f.Ends[src].Rack == f.Ends[dst].Rack || f.Network(f.Ends[src].Addr) != f.Network(f.Ends[dst].Addr) || c.traced[sender] > 0 {
			continue
		}
		way := f.Between(src, dst)
		if sender == f.Ends[dst].Host || f.Crosses(rival, way) == 0 || f.Crosses(route.LinkSite(suspect), way) > 0 || !c.passable(way) {
			continue
		}
		tuple := c.Ports.Slot(f.Ends[src].Addr, f.Ends[dst].Addr, c.random.Uint32()).Tuple
		r := &row{Path: survey.Path{Tuple: tuple, Route: way}}
		if c.addBest([]*row{r}, witnessProbes/2, func(*row) float64 { return 0 }) {
			r.ask, added = ^uint16(0), added+1
			c.traced[sender]++
		}
	}
}

// scouted gives a scout the path that it was traced on. Where routes may have moved in its round, it has none.
func (l *Loop) scouted(r *row, p *survey.Path) {
	r.astray = !l.exact(p.Route) || slices.ContainsFunc(p.Route.Way.Links, func(c route.Crossing) bool { return l.unsettled(l.Fabric.Links[c.Link].From) })
	if !r.astray {
		l.Surveys.Add(p)
		r.Path, r.survey, r.sites, r.confirmed = *p, p, l.sitesOn(p.Route), true
	}
}
