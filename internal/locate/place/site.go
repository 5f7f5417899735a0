package place

import (
	"slices"

	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// Shape is the sort of a site.
type Shape uint8

// The shapes. A cable and a black hole take only whole trains.
const (
	Link   Shape = iota // one direction of a cable
	Cable               // both
	Switch              // all that enters a switch
	Hole                // what enters a switch for one host or rack
)

// Site is where a cause is.
type Site struct {
	Shape  Shape
	Link   topology.LinkID   // of a Link, and the lower id of a Cable
	Device topology.DeviceID // of a Switch or a Hole
	For    topology.DeviceID // of a Hole: a host, or a rack's switch
}

// Links returns the links of which a path must cross one to cross the site. Callers must not change them.
func (s Site) Links(t *topology.Topology) []topology.LinkID {
	switch s.Shape {
	case Link:
		return []topology.LinkID{s.Link}
	case Cable:
		return []topology.LinkID{s.Link, t.Links[s.Link].Reverse}
	}
	return t.Devices[s.Device].In
}

// SamePlace reports whether an operator would go to the same link, cable or switch for both.
func (s Site) SamePlace(o Site) bool {
	return s == o || s.inSwitch() && o.inSwitch() && s.Device == o.Device
}

func (s Site) inSwitch() bool { return s.Shape >= Switch }

// soleHostLink reports whether the site is a direction of a host's only cable.
func (s Site) soleHostLink(t *topology.Topology) bool {
	sole := func(d topology.DeviceID) bool { return t.Devices[d].Host && len(t.Devices[d].Out) == 1 }
	return s.Shape == Link && (sole(t.Links[s.Link].From) || sole(t.Links[s.Link].To))
}

func (s Site) has(t *topology.Topology, l topology.LinkID) bool {
	if s.inSwitch() {
		return t.Links[l].To == s.Device
	}
	return l == s.Link || s.Shape == Cable && t.Links[l].Reverse == s.Link
}

// Chance returns the chance that a path to a host crosses the site.
func (s Site) Chance(t *topology.Topology, path *row.Path, dst topology.DeviceID) (sum float64) {
	if s.Shape == Hole && !s.isFor(t, dst) {
		return 0
	}
	for l, chance := range path.Links {
		if s.has(t, l) {
			sum += chance
		}
	}
	return min(sum, 1)
}

func (s Site) isFor(t *topology.Topology, host topology.DeviceID) bool {
	return host == s.For || host >= 0 && joined(t, host, s.For)
}

func joined(t *topology.Topology, a, b topology.DeviceID) bool {
	return slices.ContainsFunc(t.Devices[a].Out, func(l topology.LinkID) bool { return t.Links[l].To == b })
}

// sitesOf visits the sites that could have harmed a row. The chances of one that is visited again add up.
func sitesOf(t *topology.Topology, r *row.Row, whole bool, visit func(Site, float64)) {
	for l, chance := range r.Path.Links {
		link := &t.Links[l]
		visit(Site{Link: l}, chance)
		if whole {
			visit(Site{Shape: Cable, Link: min(l, link.Reverse)}, chance)
		}
		if t.Devices[link.To].Host {
			continue
		}
		visit(Site{Shape: Switch, Device: link.To}, chance)
		if whole {
			visit(Site{Shape: Hole, Device: link.To, For: r.Dst}, chance)
			visit(Site{Shape: Hole, Device: link.To, For: t.Links[t.Devices[r.Dst].Out[0]].To}, chance)
		}
	}
}

// portions visits links whose traffic, in the given parts, is about the site's.
func (s Site) portions(t *topology.Topology, visit func(l topology.LinkID, part float64)) {
	part := 1.0
	if s.Shape == Hole {
		near := false
		for _, l := range t.Devices[s.Device].Out {
			switch to := t.Links[l].To; {
			case to == s.For || t.Devices[to].Host && s.isFor(t, to):
				visit(l, 1)
			case t.Devices[s.For].Host && joined(t, s.For, to):
				visit(l, 1/hostsAt(t, to))
			default:
				continue
			}
			near = true
		}
		if near {
			return
		}
		part = hostsAt(t, s.For) / float64(len(t.Devices))
	}
	for _, l := range s.Links(t) {
		visit(l, part)
	}
}

// hostsAt counts a switch's hosts. A host is one.
func hostsAt(t *topology.Topology, d topology.DeviceID) float64 {
	if t.Devices[d].Host {
		return 1
	}
	return float64(len(t.Devices[d].Out) - len(t.Trunks(d)))
}
