package locate

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Walking a trace over the fabric is dear, and a lossy fabric gives tens of thousands of hits a second.
// But racks that are cabled alike have the same routes, except for their own sites. So each shape of route is walked once.

// shapes remembers the routes that have been walked.
type shapes struct {
	edges     map[netip.Addr]*edge
	kins      map[string]int32
	known     map[shapeKey]*shape
	crossings int // in known
}

const maxCrossings = 4 << 20

// An edge is the part of the fabric that is an address's own: its links, its ToRs, and their links to other switches.
type edge struct {
	kin     int32               // edges of one kin can change places, site by site
	devices []topology.DeviceID // the host, and then its ToRs
	sites   []site
}

// A shapeKey stands for the traces between two kins that had the same answers.
type shapeKey struct {
	kins    [2]int32
	answers [8]topology.DeviceID // a device of either edge is given by its place, as a number below unknown
}

// A shape is one pair's route, with the places where another pair's differs.
type shape struct {
	route route
	own   []ownSite
}

type ownSite struct{ at, edge, index int32 }

// trace returns the route of t as p, which may be nil, shows it. It gives neither result if the topology has no such route.
func (f *fabric) trace(t api.Tuple, p *api.Path) (route, *conflict) {
	edges := [2]*edge{f.edgeOf(t.Src), f.edgeOf(t.Dst)}
	key, ok := f.shapeKey(edges, p)
	if s := f.shapes.known[key]; ok && s != nil {
		r := slices.Clone(s.route)
		for _, o := range s.own {
			r[o.at].site = edges[o.edge].sites[o.index]
		}
		return r, nil
	}
	w, c := f.walk(t, p)
	if w == nil {
		return nil, c
	}
	r := w.route()
	if ok {
		f.shapes.remember(key, edges, r)
	}
	return r, nil
}

// routeOf is the route of t as p shows it, and nil if the topology has none.
func (f *fabric) routeOf(t api.Tuple, p *api.Path) route {
	r, _ := f.trace(t, p)
	return r
}

// shapeKey is false for a trace that must be walked, such as one within a rack.
func (f *fabric) shapeKey(edges [2]*edge, p *api.Path) (key shapeKey, ok bool) {
	from, to, answered := edges[0], edges[1], lastAnswer(p)
	if from == nil || to == nil || answered >= len(key.answers) || intersect(from.devices, to.devices) {
		return key, false
	}
	key.kins = [2]int32{from.kin, to.kin}
	for i := range key.answers {
		key.answers[i] = unknown
		if i > answered || !p.Hops[i].IsValid() {
			continue
		}
		d, ok := f.Owner(p.Hops[i])
		if !ok {
			return key, false
		}
		key.answers[i] = d
		for side, e := range edges {
			if place := slices.Index(e.devices, d); place >= 0 {
				key.answers[i] = unknown - topology.DeviceID(1+2*place+side)
			}
		}
	}
	return key, true
}

func (ss *shapes) remember(key shapeKey, edges [2]*edge, r route) {
	s := &shape{route: slices.Clone(r)}
	for at, c := range r {
		from, to := slices.Index(edges[0].sites, c.site), slices.Index(edges[1].sites, c.site)
		switch {
		case from >= 0 && to >= 0:
			return // their ToRs are neighbours, so neither can be replaced alone
		case from >= 0:
			s.own = append(s.own, ownSite{int32(at), 0, int32(from)})
		case to >= 0:
			s.own = append(s.own, ownSite{int32(at), 1, int32(to)})
		}
	}
	if ss.crossings += len(r); ss.crossings > maxCrossings {
		clear(ss.known)
		ss.crossings = len(r)
	}
	ss.known[key] = s
}

// edgeOf is nil unless a is a host's address, with only switches at the ends of its cables.
func (f *fabric) edgeOf(a netip.Addr) *edge {
	if e := f.shapes.edges[a]; e != nil {
		return e
	}
	links := slices.Clone(f.Uplinks(a))
	if len(links) == 0 {
		return nil
	}
	e := &edge{devices: []topology.DeviceID{f.Links[links[0]].From}}
	for _, up := range f.Uplinks(a) {
		tor := f.Links[up].To
		if f.Devices[tor].Host {
			return nil
		}
		if !slices.Contains(e.devices, tor) {
			e.devices, e.sites = append(e.devices, tor), append(e.sites, f.switchSite(tor))
			links = append(links, slices.SortedStableFunc(slices.Values(f.Trunks(tor)), func(a, b topology.LinkID) int {
				return cmp.Compare(f.Links[a].To, f.Links[b].To)
			})...)
		}
	}
	var cabling []int
	for _, l := range links {
		link := &f.Links[l]
		e.sites = append(e.sites, site(l), site(link.Reverse))
		far := slices.Index(e.devices, link.To)
		if far < 0 {
			far = -1 - int(link.To)
		}
		cabling = append(cabling, slices.Index(e.devices, link.From), far)
	}
	name := fmt.Sprint(cabling)
	if f.shapes.kins[name] == 0 {
		f.shapes.kins[name] = int32(len(f.shapes.kins) + 1)
	}
	e.kin, f.shapes.edges[a] = f.shapes.kins[name], e
	return e
}
