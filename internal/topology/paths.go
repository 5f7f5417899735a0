package topology

import (
	"net/netip"
	"slices"
)

// Unreachable is the distance between switches that no path joins.
const Unreachable = 255

// Crossing is a link on the way between two addresses.
type Crossing struct {
	Link  LinkID
	Share float64 // of the pair's five-tuples, under even ECMP
}

// Distance counts the links on a shortest path between two switches. It is Unreachable for a host.
func (t *Topology) Distance(from, to DeviceID) int {
	if t.Devices[from].Host || t.Devices[to].Host {
		return Unreachable
	}
	return int(t.distancesTo(to)[t.switchIndex[from]])
}

// distancesTo is indexed by switch index. Racing callers compute the same row.
func (t *Topology) distancesTo(goal DeviceID) []uint8 {
	slot := &t.distances[t.switchIndex[goal]]
	if row := slot.Load(); row != nil {
		return *row
	}
	row := slices.Repeat([]uint8{Unreachable}, len(t.neighbours))
	row[t.switchIndex[goal]] = 0
	for queue := append(make([]int32, 0, len(row)), t.switchIndex[goal]); len(queue) > 0; queue = queue[1:] {
		next := row[queue[0]] + 1
		for _, to := range t.neighbours[queue[0]] {
			if next < row[to] {
				row[to] = next
				queue = append(queue, to)
			}
		}
	}
	slot.Store(&row)
	return row
}

// Stages lists, for each hop from src to dst, the links on shortest paths. Host links are included,
// and each stage's shares add up to 1. It is nil unless the addresses are of two hosts in one VRF that a path joins.
func (t *Topology) Stages(src, dst netip.Addr) [][]Crossing {
	up, down := t.Uplinks(src), t.Uplinks(dst)
	if len(up) == 0 || len(down) == 0 || t.Links[up[0]].From == t.Links[down[0]].From || t.Network(src).VRF != t.Network(dst).VRF {
		return nil
	}
	var first []LinkID
	for _, l := range up {
		if slices.Contains(down, t.Links[l].Reverse) {
			first = append(first, l)
		}
	}
	if first != nil { // cabled back to back
		return [][]Crossing{spread(nil, first, 1)}
	}

	distance := t.remaining(down)
	left := func(d DeviceID) int {
		if distance == nil || t.Devices[d].Host {
			return Unreachable
		}
		return int(distance[t.switchIndex[d]])
	}
	hops := Unreachable
	for _, l := range up {
		hops = min(hops, left(t.Links[l].To))
	}
	if hops == Unreachable {
		return nil
	}
	for _, l := range up {
		if left(t.Links[l].To) == hops {
			first = append(first, l)
		}
	}
	stages := append(make([][]Crossing, 0, hops+2), spread(nil, first, 1))
	for next := first[:0]; hops >= 0; hops-- {
		last := stages[len(stages)-1]
		stage := make([]Crossing, 0, len(last))
		for _, at := range t.arrivals(last) {
			next = next[:0]
			if hops > 0 {
				for i, to := range t.neighbours[t.switchIndex[at.device]] {
					if int(distance[to]) == hops-1 {
						next = append(next, t.trunks[at.device][i])
					}
				}
			} else {
				for _, l := range down {
					if t.Links[l].To == at.device {
						next = append(next, t.Links[l].Reverse)
					}
				}
			}
			stage = spread(stage, next, at.share)
		}
		stages = append(stages, stage)
	}
	return stages
}

// remaining gives, by switch index, the distance to the nearest switch that one of uplinks leads to.
func (t *Topology) remaining(uplinks []LinkID) []uint8 {
	var least []uint8
	for _, l := range uplinks {
		switch to := t.Links[l].To; {
		case t.Devices[to].Host:
		case least == nil:
			least = t.distancesTo(to)
		default:
			least = slices.Clone(least)
			for i, d := range t.distancesTo(to) {
				least[i] = min(least[i], d)
			}
		}
	}
	return least
}

func spread(stage []Crossing, links []LinkID, share float64) []Crossing {
	for _, l := range links {
		stage = append(stage, Crossing{l, share / float64(len(links))})
	}
	return stage
}

type arrival struct {
	device DeviceID
	share  float64
}

// arrivals adds up a stage by the device that it leads to, in device order.
func (t *Topology) arrivals(stage []Crossing) []arrival {
	all := make([]arrival, len(stage))
	for i, c := range stage {
		all[i] = arrival{t.Links[c.Link].To, c.Share}
	}
	slices.SortFunc(all, func(a, b arrival) int { return int(a.device - b.device) })
	merged := all[:1]
	for _, a := range all[1:] {
		if last := &merged[len(merged)-1]; last.device == a.device {
			last.share += a.share
		} else {
			merged = append(merged, a)
		}
	}
	return merged
}
