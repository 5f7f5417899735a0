package plan

import (
	"slices"

	"dropsight/internal/topology"
)

// route describes the paths between two racks.
type route struct {
	hops    int     // switches on the way
	keyHops uint16  // as in api.Share
	bundled uint16  // likewise
	paths   float64 // as sequences of switches
	rarest  float64 // the share of five-tuples on the least likely one
	widest  float64 // the largest share through one switch, other than the first and the last
}

// numberedTiers holds the tiers from and to which some parallel cable leads into a port with an address of its own.
// A switch's answer then names the cable. Racks that are planned alike may be numbered differently, hence tiers.
type numberedTiers map[[2]int]bool

func newNumberedTiers(t *topology.Topology) numberedTiers {
	numbered := numberedTiers{}
	for _, d := range t.Devices {
		for _, addr := range d.Addrs {
			if l, ok := t.PortLink(addr); ok && !d.Host && len(t.Parallel(l)) > 1 {
				numbered[[2]int{t.Devices[t.Links[l].To].Tier, d.Tier}] = true
			}
		}
	}
	return numbered
}

// newRoute returns nil if there are no stages.
func newRoute(t *topology.Topology, stages [][]topology.Crossing, numbered numberedTiers) *route {
	if stages == nil {
		return nil
	}
	type reach struct{ paths, rarest, share float64 }
	at := map[topology.DeviceID]reach{t.Links[stages[0][0].Link].From: {1, 1, 1}}
	steps := make([][]step, len(stages))
	widest, telling, bundled := 0.0, uint16(0), uint16(0)
	for i, stage := range stages {
		steps[i] = stepsOf(t, stage)
		next := map[topology.DeviceID]reach{}
		for _, s := range steps[i] {
			from, to := at[s.from], next[s.to]
			if rarest := from.rarest * s.share / from.share; to.paths == 0 || rarest < to.rarest {
				to.rarest = rarest
			}
			next[s.to] = reach{to.paths + from.paths, to.rarest, to.share + s.share}
			if s.cables > 1 && numbered[[2]int{t.Devices[s.from].Tier, t.Devices[s.to].Tier}] {
				telling |= 1 << i
			}
			if s.cables > 1 && i > 0 && i < len(stages)-1 {
				bundled |= 1 << i
			}
			if i > 0 && i < len(stages)-2 {
				widest = max(widest, next[s.to].share)
			}
		}
		at = next
	}
	end := at[steps[len(steps)-1][0].to]
	return &route{hops: len(stages) - 1, keyHops: keyHops(steps, telling), bundled: bundled, paths: end.paths, rarest: end.rarest, widest: widest}
}

// step is the crossings from one device to another. Parallel links are one way to a path.
type step struct {
	from, to topology.DeviceID
	share    float64
	cables   int
}

func stepsOf(t *topology.Topology, stage []topology.Crossing) []step {
	var steps []step
	known := map[[2]topology.DeviceID]int{}
	for _, c := range stage {
		link := &t.Links[c.Link]
		i := intern(known, [2]topology.DeviceID{link.From, link.To})
		if i == len(steps) {
			steps = append(steps, step{from: link.From, to: link.To})
		}
		steps[i].share += c.Share
		steps[i].cables++
	}
	return steps
}

// lineage lists, for each device, those at the last known hop that lead to it.
type lineage map[topology.DeviceID][]topology.DeviceID

// keyHops adds to keys the fewest hops that, once known, leave only one sequence of devices.
// It goes as far as it can from the last known hop, and asks just before two ways would meet.
func keyHops(stages [][]step, keys uint16) uint16 {
	var origins lineage
	for i, stage := range stages {
		next, ambiguous := follow(stage, origins)
		if ambiguous {
			keys |= 1 << (i - 1)
			next, _ = follow(stage, nil)
		}
		if origins = next; keys&(1<<i) != 0 {
			origins = nil
		}
	}
	return keys
}

// follow carries origins across a stage, and tells whether any then has two ways to one device.
// With no origins, the stage starts at a known hop.
func follow(stage []step, origins lineage) (lineage, bool) {
	next := lineage{}
	for _, s := range stage {
		if origins == nil {
			next[s.to] = append(next[s.to], s.from)
		} else {
			next[s.to] = append(next[s.to], origins[s.from]...)
		}
	}
	for _, arrived := range next {
		slices.Sort(arrived)
		if len(slices.Compact(arrived)) < len(arrived) {
			return nil, true
		}
	}
	return next, false
}
