package parts

import (
	"cmp"
	"slices"

	"dropsight/internal/lab/clos"
)

// A collector costs as much as one agent in so many of its fleet, and so does judging.
// Where there are many more parts than that, a collector has a machine to itself.
const fleetPerCollector, fleetPerJudge = 16, 64

// Layout says which part plays what. Every part works out the same one.
type Layout struct {
	Collectors []int
	Devices    []int // a host's part runs its agent, and a switch's part keeps its budget of replies
}

// NewLayout gives the collectors to the last parts, and then whole racks to whichever part has least to do.
func NewLayout(c *clos.Clos, collectors, parts int) Layout {
	l := Layout{Devices: make([]int, len(c.Devices))}
	load := make([]int, parts)
	load[Judge] = len(c.Agents) / fleetPerJudge
	for i := range collectors {
		part := parts - 1 - i%parts
		l.Collectors = append(l.Collectors, part)
		load[part] += len(c.Agents) / fleetPerCollector
	}
	ofRack := dealRacks(c, load)
	for d, device := range c.Devices {
		if device.Rack >= 0 {
			l.Devices[d] = ofRack[device.Rack]
		} else {
			l.Devices[d] = ofRack[d%len(ofRack)]
		}
	}
	for i, d := range c.Services {
		l.Devices[d] = l.Collectors[i]
	}
	return l
}

// dealRacks returns each rack's part. It deals the dearest first.
func dealRacks(c *clos.Clos, load []int) []int {
	cost, order := make([]int, c.Racks), make([]int, c.Racks)
	for _, d := range c.Agents {
		cost[c.Devices[d].Rack]++
	}
	for rack := range order {
		order[rack] = rack
		cost[rack] = max(cost[rack], c.Spec.ECMP) // however few its hosts, they must fill all its uplinks
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(cost[b], cost[a]) })
	ofRack := make([]int, c.Racks)
	for _, rack := range order {
		ofRack[rack] = slices.Index(load, slices.Min(load))
		load[ofRack[rack]] += cost[rack]
	}
	return ofRack
}
