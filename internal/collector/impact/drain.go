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

// Fabric is a topology with the state of its links. A cable is only as good as its worse direction.
type Fabric struct {
	*topology.Topology
	// Unfit reports whether a link is out of service, or an open finding names or lists it.
	Unfit func(topology.LinkID) bool
	// Traced reports whether a trace has lately shown a link to carry traffic.
	Traced func(topology.LinkID) bool
}

// DrainOf returns what draining a finding's place would leave.
func (f Fabric) DrainOf(finding *api.Finding) api.Drain {
	if finding.Device != "" && finding.Link == nil {
		if d, ok := f.DeviceByStable(finding.PlaceIDs().Device); ok {
			return f.drain(f.Devices[d].In)
		}
		return unknown("the topology does not have the switch")
	}
	links := LinksOf(f.Topology, finding)
	oneCable := len(links) == 1 || len(links) == 2 && f.Links[links[0]].Reverse == links[1]
	switch {
	case len(finding.Links()) == 0:
		return unknown("the finding names no link")
	case len(links) < len(finding.Links()):
		return unknown("the topology lacks a link that the finding names")
	case !oneCable:
		return unknown("the finding lists several cables, so ask about one by its port")
	}
	return f.Drain(links[0])
}

// LinksOf returns those of a finding's links that the topology has.
func LinksOf(t *topology.Topology, finding *api.Finding) (links []topology.LinkID) {
	for _, l := range t.LinksOf(finding) {
		links = append(links, l)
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

// drain judges the devices that the links leave. A switch's cables to hosts stand in for no other.
func (f Fabric) drain(gone []topology.LinkID) api.Drain {
	var left []api.CablesLeft
	for _, l := range gone {
		from, to := &f.Devices[f.Links[l].From], &f.Devices[f.Links[l].To]
		if to.Host && !from.Host {
			continue
		}
		if cables := f.cablesLeft(from, to.Tier, gone); !slices.Contains(left, cables) {
			left = append(left, cables)
		}
	}
	if len(left) == 0 {
		return unknown("the switch has no cables")
	}
	share := func(c api.CablesLeft) float64 { return float64(c.Healthy) / float64(c.Total) }
	slices.SortStableFunc(left, func(a, b api.CablesLeft) int {
		return cmp.Or(gravity(b)-gravity(a), cmp.Compare(share(a), share(b)), cmp.Compare(b.Kind, a.Kind))
	})
	worst := left[0]
	d := api.Drain{Safety: api.Safe, Left: left}
	noun := worst.Kind
	if worst.Healthy != 1 {
		noun += "s"
	}
	d.Summary = fmt.Sprintf("a drain would leave %s with %d healthy %s of %d",
		worst.Device, worst.Healthy, noun, worst.Total)
	switch gravity(worst) {
	case tooFew:
		d.Safety, d.Summary = api.Unsafe, d.Summary+", which is too few"
	case unproven:
		d.Safety, d.Pending = api.SafetyUnknown, true
		d.Summary += fmt.Sprintf(", but traces show only %d to be in use", worst.Traced)
	}
	return d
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
	for i, out := range d.Out {
		if f.Devices[f.Links[out].To].Tier != tier {
			continue
		}
		c.Total++
		if slices.Contains(gone, out) || f.Unfit(out) || f.Unfit(d.In[i]) {
			continue
		}
		c.Healthy++
		if f.Traced(out) && f.Traced(d.In[i]) {
			c.Traced++
		}
	}
	c.Needed = max(leastLeft, (3*c.Total+3)/4)
	return c
}
