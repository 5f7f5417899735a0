package store

import (
	"net/netip"
	"slices"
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
	names                [][]string // each a device, or the two ends of a link

	topology *topology.Topology
	places   [][]topology.DeviceID // names, in that topology; nil if it lacks any
}

func newScene(f *api.Finding, changed api.Instant) *scene {
	sc := &scene{from: f.From, until: f.Until, changed: changed, open: f.State == api.Open}
	switch {
	case f.Link != nil:
		sc.names = [][]string{{f.Link.FromDevice, f.Link.ToDevice}}
	case f.Device != "":
		sc.names = [][]string{{f.Device}}
	default:
		for _, l := range f.Suspects {
			sc.names = append(sc.names, []string{l.FromDevice, l.ToDevice})
		}
	}
	if f.Host != "" {
		sc.names = append(sc.names, []string{f.Host})
	}
	return sc
}

func (sc *scene) during(h harm) bool {
	return h.until >= sc.from.Add(-sceneSlack) && (sc.open || h.at <= sc.until.Add(sceneSlack))
}

// locate looks the names up in a topology, which may be nil.
func (sc *scene) locate(t *topology.Topology) {
	sc.topology, sc.places = t, nil
	if t == nil {
		return
	}
	var places [][]topology.DeviceID
	for _, names := range sc.names {
		var place []topology.DeviceID
		for _, name := range names {
			device, ok := t.Named(name)
			if !ok {
				return
			}
			place = append(place, device)
		}
		places = append(places, place)
	}
	sc.places = places
}

func (sc *scene) crossedBy(h harm) bool {
	if sc.places == nil {
		return true
	}
	src, srcKnown := sc.topology.Owner(h.src)
	dst, dstKnown := sc.topology.Owner(h.dst)
	if !srcKnown || !dstKnown {
		return true
	}
	traced := false
	for _, p := range h.paths {
		if p != nil && slices.ContainsFunc(sc.places, way{sc.topology, src, dst, p.Hops}.mayCross) {
			return true
		}
		traced = traced || p != nil
	}
	return !traced && slices.ContainsFunc(sc.places, way{sc.topology, src, dst, nil}.mayCross)
}

// way is what is known of a path between two hosts.
type way struct {
	*topology.Topology
	src, dst topology.DeviceID
	hops     []netip.Addr
}

// mayCross reports whether the way may pass some devices, one straight after the other.
func (w way) mayCross(devices []topology.DeviceID) bool {
	last := 0
	for i, device := range devices {
		at, ok := w.position(device)
		if !ok || i > 0 && at != last+1 {
			return false
		}
		last = at
	}
	return true
}

// position returns after how many links the way may reach a device.
func (w way) position(device topology.DeviceID) (at int, ok bool) {
	length := max(w.distance(w.src, w.dst), len(w.hops)+1)
	switch {
	case device == w.src:
		return 0, true
	case w.Devices[device].Host:
		return length, device == w.dst
	}
	at = w.distance(w.src, device)
	ok = at+w.distance(w.dst, device) <= length
	for i, hop := range w.hops {
		other, known := w.Owner(hop)
		if known && other == device {
			return i + 1, true
		}
		if known && w.Distance(other, device) > max(i+1-at, at-i-1) {
			ok = false
		}
	}
	return at, ok
}

// distance counts the links from a host to another device.
func (w way) distance(host, to topology.DeviceID) int {
	least := topology.Unreachable
	for _, l := range w.Devices[host].Out {
		switch first := w.Links[l].To; {
		case w.Devices[first].Host:
		case w.Devices[to].Host:
			least = min(least, 1+w.distance(to, first))
		default:
			least = min(least, 1+w.Distance(first, to))
		}
	}
	return least
}
