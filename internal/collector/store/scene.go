package store

import (
	"net/netip"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// sceneSlack is how far outside a finding's time a harm may still be its own.
const sceneSlack = time.Second

// harm is one piece of a report's evidence against the fabric.
type harm struct {
	seq       uint64
	at, until api.Instant
	src, dst  netip.Addr   // src is zero if there were several
	paths     [2]*api.Path // it took one of these, if any is set
}

func appendHarms(harms []harm, seq uint64, r *api.Report) []harm {
	add := func(at, until api.Instant, src, dst netip.Addr, path, before *api.Path) {
		harms = append(harms, harm{seq, at, max(at, until), src, dst, [2]*api.Path{path, before}})
	}
	for _, h := range r.Hits {
		if h.Mixed {
			h.Tuple.Src = netip.Addr{}
		}
		add(h.At, h.Until, h.Tuple.Src, h.Tuple.Dst, h.Path, h.Before)
		if h.Whole() && h.Before == nil {
			add(h.At, h.Until, h.Tuple.Src, h.Tuple.Dst, nil, nil) // the trace may show a detour
		}
	}
	for _, u := range r.Unanswered {
		add(u.At, u.Until, u.Tuple.Src, u.Tuple.Dst, nil, nil)
		add(u.At, u.Until, u.Tuple.Dst, u.Tuple.Src, nil, nil)
	}
	for _, l := range r.TestLosses {
		add(l.At, 0, l.Tuple.Src, l.Tuple.Dst, l.Path, nil)
	}
	for _, recall := range r.Recalls {
		add(recall.At, 0, recall.Tuple.Src, recall.Tuple.Dst, nil, nil)
	}
	return harms
}

// scene is the time and the place of a finding. In doubt, it takes a harm for the finding's.
type scene struct {
	from, until, changed api.Instant
	open                 bool
	ids                  api.PlaceIDs
	places               []place // those, in some topology; nil if it lacks any
}

// place is the two ends of a link, or one device twice.
type place struct{ from, to topology.DeviceID }

func newScene(f *api.Finding, changed api.Instant) *scene {
	sc := &scene{from: f.From, until: f.Until, changed: changed, open: f.State == api.Open, ids: f.PlaceIDs()}
	if f.Link == nil && f.Device != "" {
		sc.ids.Links = []api.LinkIDs{{From: sc.ids.Device, To: sc.ids.Device}}
	}
	if f.Host != "" {
		sc.ids.Links = append(sc.ids.Links, api.LinkIDs{From: sc.ids.Host, To: sc.ids.Host})
	}
	return sc
}

func (sc *scene) during(h harm) bool {
	return h.until >= sc.from.Add(-sceneSlack) && (sc.open || h.at <= sc.until.Add(sceneSlack))
}

// locate looks the places up in a topology, which may be nil.
func (sc *scene) locate(t *topology.Topology) {
	sc.places = nil
	if t == nil {
		return
	}
	var places []place
	for _, ids := range sc.ids.Links {
		from, hasFrom := t.DeviceByStable(ids.From)
		to, hasTo := t.DeviceByStable(ids.To)
		if !hasFrom || !hasTo || distance(t, from, to) > 1 {
			return
		}
		places = append(places, place{from, to})
	}
	sc.places = places
}

// stretch is the part of a path between two devices that it is known to pass.
type stretch struct {
	from, to topology.DeviceID
	links    int
}

// stretches returns those of all the paths that a harm may have taken, if the topology has its ends.
func (h harm) stretches(t *topology.Topology) (all []stretch, known bool) {
	if t == nil {
		return nil, false
	}
	src, srcKnown := t.OwnerAt(h.src, h.at)
	dst, dstKnown := t.OwnerAt(h.dst, h.at)
	if !srcKnown || !dstKnown {
		return nil, false
	}
	for _, p := range h.paths {
		if p != nil {
			all = h.appendStretches(all, t, src, dst, p.Hops)
		}
	}
	if all == nil {
		all = h.appendStretches(nil, t, src, dst, nil)
	}
	return all, true
}

// appendStretches cuts a path at the hops that answered. TTLs show a detour, but give no more than the least
// number of links, since a layer-2 switch takes none.
func (h harm) appendStretches(all []stretch, t *topology.Topology, src, dst topology.DeviceID, hops []netip.Addr) []stretch {
	last, lastTTL := src, 0
	reach := func(device topology.DeviceID, ttl int) {
		all = append(all, stretch{last, device, max(distance(t, last, device), ttl-lastTTL)})
		last, lastTTL = device, ttl
	}
	for i, hop := range hops {
		if device, known := t.OwnerAt(hop, h.at); known && !t.Devices[device].Host {
			reach(device, i+1)
		}
	}
	reach(dst, len(hops)+1)
	return all
}

func (s stretch) mayCross(t *topology.Topology, p place) bool {
	return distance(t, s.from, p.from)+distance(t, p.from, p.to)+distance(t, p.to, s.to) <= s.links
}

// distance counts the links between two devices.
func distance(t *topology.Topology, a, b topology.DeviceID) int {
	if t.Devices[b].Host {
		a, b = b, a
	}
	switch {
	case a == b:
		return 0
	case !t.Devices[a].Host:
		return t.Distance(a, b)
	}
	least := topology.Unreachable
	for _, l := range t.Devices[a].Out {
		if next := t.Links[l].To; next == b || !t.Devices[next].Host {
			least = min(least, 1+distance(t, next, b))
		}
	}
	return least
}
