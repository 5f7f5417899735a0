// Package impact says whose traffic crosses a place, and what draining that place would leave.
package impact

import (
	"cmp"
	"fmt"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A device must keep three quarters of its cables to a tier, and at least leastLeft.
const leastLeft = 2

// DrainOf returns what draining a finding's place would leave.
func (f Fabric) DrainOf(finding *api.Finding) api.Drain {
	gone, why := Drained(f.Topology, finding)
	if why != "" {
		return unknown(why)
	}
	return f.drain(gone)
}

// Drained returns the links that a drain of a finding's place takes out, or else why that is not known.
func Drained(t *topology.Topology, finding *api.Finding) (gone []topology.LinkID, why string) {
	if finding.Device != "" && finding.Link == nil {
		if d, ok := switchOf(t, finding); ok {
			return t.Devices[d].In, ""
		}
		return nil, "the topology does not have the switch"
	}
	links := LinksOf(t, finding)
	oneCable := len(links) == 1 || len(links) == 2 && t.Links[links[0]].Reverse == links[1]
	switch {
	case len(finding.Links()) == 0:
		return nil, "the finding names no link"
	case len(links) < len(finding.Links()):
		return nil, "the topology lacks a link that the finding names"
	case !oneCable:
		return nil, "the finding lists several cables, so ask about one by its port"
	}
	return []topology.LinkID{links[0], t.Links[links[0]].Reverse}, ""
}

// switchOf returns the switch that a finding names, if the topology has it.
func switchOf(t *topology.Topology, finding *api.Finding) (topology.DeviceID, bool) {
	if finding.Device == "" {
		return 0, false
	}
	return t.DeviceByStable(finding.PlaceIDs().Device)
}

// LinksOf returns those of a finding's links that the topology has. A switch that lists none stands for all of its own.
func LinksOf(t *topology.Topology, finding *api.Finding) (links []topology.LinkID) {
	for _, l := range t.LinksOf(finding) {
		links = append(links, l)
	}
	if d, ok := switchOf(t, finding); ok && len(links) == 0 {
		return t.Devices[d].In
	}
	return links
}

func unknown(why string) api.Drain {
	return api.Drain{Safety: api.SafetyUnknown, Summary: why, Left: []api.CablesLeft{}}
}

// Drain returns what draining a link's cable would leave.
func (f Fabric) Drain(link topology.LinkID) api.Drain {
	return f.drain([]topology.LinkID{link, f.Links[link].Reverse})
}

// drain gives the gravest reason against a drain. What is known to be wrong comes before what is not known.
func (f Fabric) drain(gone []topology.LinkID) api.Drain {
	left := f.devicesLeft(gone)
	if len(left) == 0 {
		return unknown("the switch has no cables")
	}
	worst := left[0]
	noun := worst.Kind
	if worst.Healthy != 1 {
		noun += "s"
	}
	count := fmt.Sprintf("a drain would leave %s with %d healthy %s of %d", worst.Device, worst.Healthy, noun, worst.Total)
	unsafe := func(format string, args ...any) api.Drain {
		return api.Drain{Safety: api.Unsafe, Summary: fmt.Sprintf(format, args...), Left: left}
	}
	pending := func(format string, args ...any) api.Drain {
		summary := count + ", but " + fmt.Sprintf(format, args...)
		return api.Drain{Safety: api.SafetyUnknown, Summary: summary, Pending: true, Left: left}
	}
	if gravity(worst) == tooFew {
		return unsafe("%s, which is too few", count)
	}
	p := f.worstPair(gone)
	a, b := f.Devices[p.a].Name, f.Devices[p.b].Name
	switch {
	case p.best == Out:
		return unsafe("a drain would leave no way between %s and %s", a, b)
	case p.best == Suspected:
		return unsafe("a drain would leave no healthy way between %s and %s", a, b)
	case f.Doubt != "":
		return pending("%s", f.Doubt)
	case gravity(worst) == unproven:
		if port := f.reservedPort(worst.Device, gone); port != "" {
			return pending("its port %s is reserved for another drain", port)
		}
		return pending("traces show only %d to be in use", worst.Traced)
	case p.best < Inferred:
		return pending("traces show no other way between %s and %s to be in use", a, b)
	}
	return api.Drain{Safety: api.Safe, Summary: count, Left: left}
}

// reservedPort returns a port of a device that another drain may be about to take, or "".
func (f Fabric) reservedPort(device string, gone []topology.LinkID) string {
	d, _ := f.Named(device)
	for _, l := range f.Devices[d].Out {
		if f.cable(l) == Reserved && !slices.Contains(gone, l) {
			return f.Links[l].FromPort
		}
	}
	return ""
}

// devicesLeft judges the devices that the links leave, and returns the worst off first.
// A switch's cables to hosts stand in for no other.
func (f Fabric) devicesLeft(gone []topology.LinkID) (left []api.CablesLeft) {
	for _, l := range gone {
		from, to := &f.Devices[f.Links[l].From], &f.Devices[f.Links[l].To]
		if to.Host && !from.Host {
			continue
		}
		if cables := f.cablesLeft(from, to.Tier, gone); !slices.Contains(left, cables) {
			left = append(left, cables)
		}
	}
	share := func(c api.CablesLeft) float64 { return float64(c.Healthy) / float64(c.Total) }
	slices.SortStableFunc(left, func(a, b api.CablesLeft) int {
		return cmp.Or(gravity(b)-gravity(a), cmp.Compare(share(a), share(b)), cmp.Compare(b.Kind, a.Kind))
	})
	return left
}

const (
	enough = iota
	unproven
	tooFew
)

func gravity(c api.CablesLeft) int {
	switch {
	case c.Healthy < c.Needed:
		return tooFew
	case c.Traced < c.Needed:
		return unproven
	}
	return enough
}

func (f Fabric) cablesLeft(d *topology.Device, tier int, gone []topology.LinkID) api.CablesLeft {
	kind := [...]string{"downlink", "link", "uplink"}[1+cmp.Compare(tier, d.Tier)]
	c := api.CablesLeft{Device: d.Name, Host: d.Host, Kind: kind}
	for _, l := range d.Out {
		link := &f.Links[l]
		if f.Devices[link.To].Tier != tier {
			continue
		}
		c.Total++
		if slices.Contains(gone, l) || f.cable(l) <= Unwatched || f.Faulty[link.From] || f.Faulty[link.To] {
			continue
		}
		c.Healthy++
		if f.cable(l) == Traced {
			c.Traced++
		}
	}
	c.Needed = max(leastLeft, (3*c.Total+3)/4)
	return c
}
