package route_test

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Crosses and a Sheet each take shortcuts. Both must give what adding up a route's links does.
func TestShortcutsGiveTheSumOfARoutesLinks(t *testing.T) {
	for _, spec := range []clos.Spec{
		{Hosts: [][][]int{{{2, 3}, {2, 2}, {1, 2}}}, ECMP: 7, AggUplinks: 3},
		{Hosts: [][][]int{{{2, 2}, {2}}, {{2, 2}}}, ECMP: 3, AggUplinks: 2, SpineUplinks: 2, DualHomed: true, Parallel: 2},
	} {
		f, random := route.New(clostest.Topology(t, spec)), rand.New(rand.NewPCG(1, 1))
		for l := range topology.LinkID(len(f.Links)) {
			f.SetWeight(l, 0.5+random.Float32())
		}
		routes := partlyTraced(f, random, 60)
		sheet := f.NewSheet(len(routes), func(i int) route.Route { return routes[i] })
		for l := range topology.LinkID(len(f.Links)) {
			scoped := route.Site{Kind: route.Switch, Device: f.Links[l].From, Scope: routes[0].Scope(route.ToRack)}
			for _, site := range append(f.Around(l), route.LinkSite(l), f.CableSite(l), scoped) {
				sheet.Turn(site)
				for i, r := range routes {
					p, sum := f.Crosses(site, r), sumOfLinks(f, site, r)
					if math.Abs(float64(p-sum)) > 1e-5 {
						t.Fatalf("route %d crosses %+v by %v, and its links by %v", i, site, p, sum)
					}
					if sheet.Crosses(i) != p || sheet.CrossesUntraced(i) != f.Crosses(site, r.Untraced()) {
						t.Fatalf("the sheet differs for route %d and %+v", i, site)
					}
				}
			}
		}
	}
}

func sumOfLinks(f *route.Fabric, s route.Site, r route.Route) (sum float32) {
	f.Each(r, func(l topology.LinkID, p float32) {
		if f.Has(s, l) && r.Scope(s.Scope.By) == s.Scope {
			sum += p
		}
	})
	return sum
}

// partlyTraced returns n routes, of which about half have an answer from one switch.
func partlyTraced(f *route.Fabric, random *rand.Rand, n int) (routes []route.Route) {
	for len(routes) < n {
		tuple := api.Tuple{Src: f.Ends[random.IntN(len(f.Ends))].Addr, Dst: f.Ends[random.IntN(len(f.Ends))].Addr}
		trace, ok := f.Trace(tuple, nil)
		if ok && len(trace.Way.Links) > 0 && random.IntN(2) == 0 {
			c := trace.Way.Links[random.IntN(len(trace.Way.Links))]
			hops := append(make([]netip.Addr, c.Into), f.Devices[f.Links[c.Link].To].Addrs[0])
			trace, _ = f.Trace(tuple, &api.Path{Asked: 1 << c.Into, Hops: hops})
		}
		if ok {
			routes = append(routes, trace.Route)
		}
	}
	return routes
}
