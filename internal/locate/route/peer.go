package route

import (
	"slices"

	"dropsight/internal/topology"
)

// Both switches of an MLAG pair announce its subnets. Traffic for a host that hangs off only one of them can so
// arrive at the other, and cross the peer link without losing a TTL. The topology cannot say so, since leaves that
// route to each other are cabled alike. Traces can: they end at the peer.

// peerLasts is how many traces in a row must end at a rack's own switch before its peer is forgotten.
const peerLasts = 300

// A peer is a switch that takes in a rack's traffic, and hands it over a peer link.
type peer struct {
	device topology.DeviceID
	missed int // traces since one ended there
}

func (f *Fabric) isPeer(d topology.DeviceID, rack int32) bool {
	return slices.ContainsFunc(f.Racks[rack].peers, func(p peer) bool { return p.device == d })
}

// PeerLinks returns the links by which a switch hands a rack's traffic to the rack's own switches, if it is their peer.
func (f *Fabric) PeerLinks(d topology.DeviceID, rack int32) []topology.LinkID {
	if !f.isPeer(d, rack) {
		return nil
	}
	return f.across(d, rack)
}

// across returns the links from a switch to those of a rack's switches that are in its own tier.
func (f *Fabric) across(d topology.DeviceID, rack int32) []topology.LinkID {
	return slices.DeleteFunc(slices.Clone(f.Trunks(d)), func(l topology.LinkID) bool {
		return !f.sideways(l) || !slices.Contains(f.Racks[rack].Switches, f.Links[l].To)
	})
}

func (f *Fabric) sideways(l topology.LinkID) bool { return f.slopes[l] == level }

// LearnDetour takes note of the peer, gateway, standby leaf or chassis shown by a trace that cannot have straddled a route change.
// It reports whether the routes have changed, in which case the trace must be laid again.
func (f *Fabric) LearnDetour(t Trace) (changed bool) {
	rack := t.Prior.To
	r := &f.Racks[rack]
	switch c := t.Conflict; {
	case c != nil && c.Hop == t.Prior.Switches-1 && f.Left(c.Device, rack) == 1 && len(f.across(c.Device, rack)) > 0:
		r.peers, changed = append(r.peers, peer{device: c.Device}), true
	case c == nil && t.Reached == t.Prior.Switches && t.Prior.Switches > 1:
		for i := range r.peers {
			p := &r.peers[i]
			if p.missed++; t.Way.P(f.across(p.device, rack)[0]) > 0 {
				p.missed = 0
			}
			changed = changed || p.missed > peerLasts
		}
		r.peers = slices.DeleteFunc(r.peers, func(p peer) bool { return p.missed > peerLasts })
	}
	if changed = f.learnGateways(t) || changed; changed {
		r.distance, r.groups = nil, nil
		f.forgetPriors()
	}
	changed = f.learnStandby(t) || changed
	return f.LearnChassis(t) || changed
}

// AroundLeg returns the links by which traffic gets from a switch to a host, if the given link between them carries nothing:
// the peer links to the host's other switches, and its links from those.
func (f *Fabric) AroundLeg(leg topology.LinkID) (links []topology.LinkID) {
	for _, other := range f.Devices[f.Links[leg].To].In {
		for _, l := range f.Trunks(f.Links[leg].From) {
			if f.Links[l].To == f.Links[other].From {
				links = append(links, l, other)
			}
		}
	}
	return links
}

// SetIdleLeg says whether a bonded host has a leg that carries nothing.
func (f *Fabric) SetIdleLeg(host topology.DeviceID, idle bool) {
	for _, end := range f.EndsOf(host) {
		switch i := slices.Index(f.idle, end); {
		case idle && i < 0 && len(f.Ends[end].Up) > 1:
			f.idle = append(f.idle, end)
		case !idle && i >= 0:
			f.idle = slices.Delete(f.idle, i, i+1)
		}
	}
}

// HasIdleLeg reports whether an end is bonded, and has a leg that carries nothing.
func (f *Fabric) HasIdleLeg(end EndID) bool { return slices.Contains(f.idle, end) }

// IdleBeyond returns the ends with an idle leg whose traffic a link may carry as their peer link.
func (f *Fabric) IdleBeyond(l topology.LinkID) []EndID {
	if len(f.idle) == 0 || !f.sideways(l) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(f.idle), func(end EndID) bool {
		switches := f.Racks[f.Ends[end].Rack].Switches
		return !slices.Contains(switches, f.Links[l].From) || !slices.Contains(switches, f.Links[l].To)
	})
}

// aroundIdleLeg calls visit for the last links of a route to an end with an idle leg. It is not known which leg that is,
// so any may carry all of its traffic, and either switch may hand its part over the peer link.
func (f *Fabric) aroundIdleLeg(r Route, visit func(l topology.LinkID, p float32)) {
	for _, l := range f.Ends[r.Dst].Up {
		visit(f.Links[l].Reverse, 1)
	}
	switches := f.Racks[r.Way.To].Switches
	for i, d := range switches {
		links := f.across(d, r.Way.To)
		for _, l := range links {
			if p := r.Way.Last[i] / float32(len(links)); p > 0 {
				visit(l, p)
			}
		}
	}
}

// crossPeerLinks ends the walk's paths that have got to a peer. total is the weight of all its paths.
func (f *Fabric) crossPeerLinks(w *Way, total float64) {
	r := &f.Racks[w.To]
	for _, p := range r.peers {
		arrived := f.walker.forward[p.device] * f.walker.backward[p.device] / total
		links := f.across(p.device, w.To)
		for _, l := range links {
			if arrived == 0 {
				break
			}
			share := float32(arrived) / float32(len(links))
			w.Links = append(w.Links, Crossing{l, share, uint8(w.Switches)})
			if len(r.Switches) > 1 {
				w.Last[slices.Index(r.Switches, f.Links[l].To)] += share
			}
		}
	}
}

// endsWays reports whether a switch is a rack's own, or its peer.
func (f *Fabric) endsWays(d topology.DeviceID) bool {
	for rack := range int32(len(f.Racks)) {
		if slices.Contains(f.Racks[rack].Switches, d) || f.isPeer(d, rack) {
			return true
		}
	}
	return false
}
