package route_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

func TestIndexFindsEveryRouteThatMayCrossASite(t *testing.T) {
	for _, spec := range []clos.Spec{
		{Hosts: [][][]int{{{2, 3}, {2, 2}, {1, 2}}}, ECMP: 4, AggUplinks: 3},
		{Hosts: [][][]int{{{2, 2}, {2}}, {{2, 2}}}, ECMP: 3, AggUplinks: 2, SpineUplinks: 2, DualHomed: true, Parallel: 2},
	} {
		topo := clostest.Topology(t, spec)
		f, random := route.New(topo), rand.New(rand.NewPCG(1, 1))
		var routes []route.Route
		for len(routes) < 300 {
			tuple := api.Tuple{Src: f.Ends[random.IntN(len(f.Ends))].Addr, Dst: f.Ends[random.IntN(len(f.Ends))].Addr}
			trace, ok := f.Trace(tuple, nil)
			if ok && len(trace.Way.Links) > 0 && random.IntN(2) == 0 { // one hop answers
				c := trace.Way.Links[random.IntN(len(trace.Way.Links))]
				trace, _ = f.Trace(tuple, &api.Path{Asked: 1 << c.Into, Hops: append(make([]netip.Addr, c.Into), f.Devices[f.Links[c.Link].To].Addrs[0])})
			}
			if ok {
				routes = append(routes, trace.Route)
			}
		}
		index, found, all := f.NewIndex(len(routes), func(i int) route.Route { return routes[i] }), 0, 0
		for l := range topology.LinkID(len(f.Links)) {
			for _, site := range append(f.Around(l), route.LinkSite(l), f.CableSite(l), route.Site{Kind: route.Everywhere}) {
				near := index.Near(nil, site)
				for i, r := range routes {
					if _, ok := slices.BinarySearch(near, int32(i)); !ok && f.Crosses(site, r) > 0 {
						t.Fatalf("%+v lacks route %d: %+v", site, i, r.Way)
					}
				}
				if site.Kind == route.Link {
					found, all = found+len(near), all+len(routes)
				}
			}
		}
		if 3*found > all {
			t.Errorf("a link gets %d%% of the routes", 100*found/all)
		}
	}
}
