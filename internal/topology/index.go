package topology

import (
	"slices"
	"sync/atomic"
)

// indexSwitches lays out the graph of switches for quick searches.
func (t *Topology) indexSwitches() {
	t.switchIndex = slices.Repeat([]int32{-1}, len(t.Devices))
	t.trunks = make([][]LinkID, len(t.Devices))
	for id, d := range t.Devices {
		if !d.Host {
			t.switchIndex[id] = int32(len(t.neighbours))
			t.switchID, t.neighbours = append(t.switchID, DeviceID(id)), append(t.neighbours, nil)
		}
	}
	for id, l := range t.Links {
		if from, to := t.switchIndex[l.From], t.switchIndex[l.To]; from >= 0 && to >= 0 {
			t.trunks[l.From] = append(t.trunks[l.From], LinkID(id))
			t.neighbours[from] = append(t.neighbours[from], to)
		}
	}
	t.distances = make([]atomic.Pointer[[]uint8], len(t.neighbours))
}

// setTiers leaves a switch that no host can reach in tier 1.
func (t *Topology) setTiers() {
	var queue []DeviceID
	seen := make([]bool, len(t.Devices))
	for id := range t.Devices {
		if t.Devices[id].Host {
			queue, seen[id] = append(queue, DeviceID(id)), true
		} else {
			t.Devices[id].Tier = 1
		}
	}
	for ; len(queue) > 0; queue = queue[1:] {
		from := &t.Devices[queue[0]]
		for _, l := range from.Out {
			if to := t.Links[l].To; !seen[to] {
				t.Devices[to].Tier = from.Tier + 1
				queue, seen[to] = append(queue, to), true
			}
		}
	}
}
