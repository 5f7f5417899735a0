package route

import (
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A Route is where one train may have gone.
type Route struct {
	Way   *Way // with what a trace shows
	Prior *Way // without; the same Way if the trace adds nothing
	Src   EndID
	Dst   EndID
}

// Traced reports whether a trace has narrowed the route.
func (r Route) Traced() bool { return r.Way != r.Prior }

// Between returns the route from one end to another, without a trace. Its ways are nil if there is none.
func (f *Fabric) Between(src, dst EndID) Route {
	prior := f.Prior(f.Ends[src].Rack, f.Ends[dst].Rack)
	return Route{Way: prior, Prior: prior, Src: src, Dst: dst}
}

// Untraced returns the route as the topology alone gives it.
func (r Route) Untraced() Route {
	r.Way = r.Prior
	return r
}

// A Trace is a Route with what else its answers show.
type Trace struct {
	Route
	// Reached is how many switches the probes are known to have got to.
	Reached int
	// Hidden is how many of those took no TTL, as a layer-2 switch or the underlay of a tunnel does.
	Hidden int
	// Stretched says that a chassis may be on the way, so the count of unanswered TTLs is no count of switches.
	Stretched bool
	// Stranger is an address that answered between the first switch and the last, and that no device has.
	Stranger netip.Addr
	// Conflict is the first answer that fits no path. It and all later ones are left out.
	Conflict *Conflict

	gateways []topology.DeviceID // that may have answered between two hosts of one rack
	repeats  []repeat
	// As lastLeaves gives them.
	lastLeaf   int
	handedOver bool
}

// A Conflict is an answer that the topology cannot explain.
type Conflict struct {
	Hop    int // indexes Path.Hops
	Device topology.DeviceID
	After  topology.DeviceID // the device that answered before it, or the sender
	// Level says that the device is as far from the receiver as it should be. Either a cable is missing
	// from the topology, or the probes of one trace took different paths.
	Level bool
}

// Trace lays a five-tuple and its trace, which may be nil, over the topology.
// It fails unless the addresses are of two hosts that a path joins.
func (f *Fabric) Trace(tuple api.Tuple, path *api.Path) (t Trace, ok bool) {
	src, srcOK := f.End(tuple.Src)
	dst, dstOK := f.End(tuple.Dst)
	if !srcOK || !dstOK || f.Ends[src].Host == f.Ends[dst].Host {
		return t, false
	}
	t.Route, t.lastLeaf = f.Between(src, dst), -1
	prior := t.Prior
	if prior == nil || path == nil {
		return t, prior != nil
	}
	if prior.From == prior.To && len(path.Hops) > 0 {
		if t.gateways = f.gateways(prior.To, path.Hops[0]); t.gateways != nil {
			return t, true
		}
	}
	const mostHops = 16 // as in Path.Asked
	answers := path.Hops[:min(len(path.Hops), mostHops)]
	if t.lastLeaf, t.handedOver = f.lastLeaves(t.Route, path); t.handedOver {
		answers = answers[:min(len(answers), prior.Switches)]
	}
	for !f.align(&t, answers, path) && !f.alignPastLenient(&t, answers, path) {
		last := len(answers) - 1
		for !f.names(answers[last]) {
			last--
		}
		t.Conflict = f.conflict(&t, answers, last)
		answers = answers[:last]
	}
	if t.Stretched = f.slack(prior, prior.Switches) > 0; t.Conflict != nil {
		t.repeats = f.repeats(path)
	}
	return t, true
}

// names reports whether an answer tells which switch sent it.
func (f *Fabric) names(a netip.Addr) bool {
	d, ok := f.Owner(a)
	return ok && !f.Devices[d].Host
}

func (f *Fabric) conflict(t *Trace, answers []netip.Addr, i int) *Conflict {
	c := &Conflict{Hop: i, After: f.Ends[t.Src].Host}
	c.Device, _ = f.Owner(answers[i])
	place := t.Prior.Switches - 1 - f.Left(c.Device, t.Prior.To)
	c.Level = place >= 0 && place <= i && i <= place+f.slack(t.Prior, place+1)
	for _, a := range answers[:i] {
		if f.names(a) {
			c.After, _ = f.Owner(a)
		}
	}
	return c
}

// align gives t the way that fits the answers, if one does. A switch's place follows from its distance to the receiver.
func (f *Fabric) align(t *Trace, answers []netip.Addr, path *api.Path) bool {
	var space [16]hop
	hops := append(space[:0], make([]hop, t.Prior.Switches)...)
	reached, hidden, named, stranger := 0, 0, false, netip.Addr{}
	slack, latest := f.slack(t.Prior, len(hops)), 0
	for i, a := range answers {
		if !a.IsValid() {
			continue
		}
		d, known := f.Owner(a)
		if !known || f.Devices[d].Host {
			reached = max(reached, min(i+hidden+1-slack, len(hops)))
			if i > 0 && i+hidden+1 < len(hops) && f.Owners(a) == nil {
				stranger = a
			}
			continue
		}
		place := len(hops) - 1 - f.Left(d, t.Prior.To)
		if last := hops[len(hops)-1]; place == len(hops)-1 && last.answered && f.isPeer(last.device, t.Prior.To) {
			break // the peer link is routed, and the rack's own switch answers too
		}
		if place < latest || place+f.slack(t.Prior, place+1) < i+hidden || hops[place].answered && hops[place].device != d {
			return false
		}
		if hops[place].answered { // by an earlier router of the same chassis
			continue
		}
		reached, hidden, named, latest = place+1, max(hidden, place-i), true, place
		hops[place] = hop{answered: true, device: d}
		if in, ok := f.tagged(d, path.Port(i)); ok {
			hops[place].port, hops[place].hasPort = in, true
		} else if out, ok := f.PortLink(a); ok && f.replies.fromIngress(d) {
			hops[place].port, hops[place].hasPort = f.Links[out].Reverse, true
		}
	}
	for i := 0; i < reached && hidden+slack == 0; i++ {
		hops[i].silent = path.Asked&(1<<i) != 0 && !answers[i].IsValid()
	}
	way := t.Prior
	if named {
		if way = f.walk(t.Prior.From, t.Prior.To, hops); way == nil || hidden > 0 && f.unheard(way, reached) < float32(hidden)-0.5 {
			return false
		}
	}
	if len(way.Links) < len(t.Prior.Links) || !slices.Equal(way.First, t.Prior.First) || slices.ContainsFunc(hops, func(h hop) bool { return h.silent }) {
		t.Way = way
	}
	t.Reached, t.Hidden, t.Stranger = reached, hidden, stranger
	return true
}

// portTags returns the tags by which a reply may name a port: as itself or as its logical unit 0,
// with or without its switch.
func portTags(port, device string) [4]api.PortTag {
	unit := port + ".0"
	return [...]api.PortTag{api.TagOf(port), api.TagOf(port + "@" + device), api.TagOf(unit), api.TagOf(unit + "@" + device)}
}

// tagged returns the link into a switch's port, if just one of its cabled ports has that tag.
func (f *Fabric) tagged(d topology.DeviceID, tag api.PortTag) (in topology.LinkID, ok bool) {
	if tag == 0 {
		return 0, false
	}
	found := 0
	for _, l := range f.Devices[d].In {
		if slices.Contains(f.tags[l][:], tag) {
			in, found = l, found+1
		}
	}
	return in, found == 1
}

// unheard returns how many of the first switches of a way can be expected never to have answered.
func (f *Fabric) unheard(w *Way, switches int) (n float32) {
	for i, d := range f.Racks[w.From].Switches {
		if f.replies.count[d] == 0 {
			n += w.First[i]
		}
	}
	for _, c := range w.Links {
		if int(c.Into) < switches && f.replies.count[f.Links[c.Link].To] == 0 {
			n += c.P
		}
	}
	return n
}

// Combine returns a trace with the answers of both, or false if they name different switches at some hop.
func (f *Fabric) Combine(a, b *api.Path) (*api.Path, bool) {
	both := &api.Path{At: a.At, Asked: a.Asked | b.Asked, Hops: make([]netip.Addr, max(len(a.Hops), len(b.Hops)))}
	copy(both.Hops, a.Hops)
	both.Ports = slices.Clone(a.Ports)
	for i, hop := range b.Hops {
		if !both.Hops[i].IsValid() {
			both.Answer(i, hop, b.Port(i))
		} else if f.names(hop) && f.names(both.Hops[i]) {
			d, _ := f.Owner(hop)
			if e, _ := f.Owner(both.Hops[i]); d != e {
				return nil, false
			}
		}
	}
	return both, true
}

// Fork returns the switch at which two routes of one five-tuple certainly part, if they do.
func (f *Fabric) Fork(a, b Route) (at topology.DeviceID, forks bool) {
	first := uint8(topology.Unreachable)
	for _, c := range a.Way.Links {
		if c.Into < first && f.BundleP(a.Way, c.Link) >= Certain && f.BundleP(b.Way, c.Link) == 0 {
			first, at, forks = c.Into, f.Links[c.Link].From, true
		}
	}
	return at, forks
}

// BundleP returns the chance that a way crosses l or a link parallel to it.
func (f *Fabric) BundleP(w *Way, l topology.LinkID) (p float32) {
	for _, c := range w.Links {
		if m := &f.Links[c.Link]; m.From == f.Links[l].From && m.To == f.Links[l].To {
			p += c.P
		}
	}
	return p
}

// Names lists the devices of a route from sender to receiver, with "" where it is not known which.
func (f *Fabric) Names(r Route) []string {
	names := make([]string, r.Way.Switches+3) // with room for the switch beyond a peer link
	names[0], names[len(names)-1] = f.Devices[f.Ends[r.Src].Host].Name, f.Devices[f.Ends[r.Dst].Host].Name
	for i, d := range f.Racks[r.Way.From].Switches {
		if r.Way.First[i] >= Certain {
			names[1] = f.Devices[d].Name
		}
	}
	type place struct {
		device topology.DeviceID
		into   uint8
	}
	into := map[place]float32{}
	for _, c := range r.Way.Links {
		to := f.Links[c.Link].To
		if into[place{to, c.Into}] += c.P; into[place{to, c.Into}] >= Certain {
			names[c.Into+1] = f.Devices[to].Name
		}
	}
	if beyond := r.Way.Switches + 1; names[beyond] == "" {
		names = slices.Delete(names, beyond, beyond+1)
	}
	return names
}
