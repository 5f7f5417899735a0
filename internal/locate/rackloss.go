package locate

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/topology"
)

// rackLosses counts lost probes between pairs of racks, over the last minute or so.
type rackLosses [7]struct {
	slot int64
	lost map[[2]int32]int
}

const rackSlot = 10 * time.Second

func (r *rackLosses) add(h *pool.Hit) {
	if h.Kind != api.Loss || !h.Mapped() || h.Pending() || h.Retest {
		return
	}
	slot := int64(h.At) / rackSlot.Microseconds()
	s := &r[slot%int64(len(r))]
	if s.slot > slot {
		return
	}
	if s.slot < slot || s.lost == nil {
		s.slot, s.lost = slot, map[[2]int32]int{}
	}
	s.lost[[2]int32{h.Route.Way.From, h.Route.Way.To}] += h.Harmed
}

// RackLoss returns the names of the ToRs, and the last minute's loss between those that lost anything.
func (l *Locator) RackLoss(now api.Instant) (racks []string, loss []api.RackLoss) {
	if l.fabric == nil {
		return nil, nil
	}
	index := map[topology.DeviceID]int{}
	for _, d := range l.fabric.Switches {
		if l.fabric.Devices[d].Tier == 1 {
			index[d], racks = len(racks), append(racks, l.fabric.Devices[d].Name)
		}
	}
	tors := func(from, to int32) [2]int {
		return [2]int{index[l.fabric.Racks[from].Switches[0]], index[l.fabric.Racks[to].Switches[0]]}
	}
	oldest := int64(now)/rackSlot.Microseconds() - int64(len(l.racks)) + 1
	lost, sent := map[[2]int]int{}, map[[2]int]float64{}
	for _, s := range l.racks {
		if s.slot >= oldest {
			for pair, n := range s.lost {
				lost[tors(pair[0], pair[1])] += n
			}
		}
	}
	if len(lost) == 0 {
		return racks, nil
	}
	v := interval.Of(max(api.Instant(oldest*rackSlot.Microseconds()), l.began), now.Add(-2*time.Second))
	load := l.meter.PresumedDuring(v)
	for from := range int32(len(l.fabric.Racks)) {
		for to := range int32(len(l.fabric.Racks)) {
			if pair := tors(from, to); lost[pair] > 0 {
				sent[pair] += load.Between(from, to) * v.Length().Seconds() * l.meter.TrainLength(-1)
			}
		}
	}
	for pair, n := range lost {
		loss = append(loss, api.RackLoss{From: pair[0], To: pair[1], Lost: n, Rate: float64(n) / max(sent[pair], float64(n))})
	}
	slices.SortFunc(loss, func(a, b api.RackLoss) int { return cmp.Or(a.From-b.From, a.To-b.To) })
	return racks, loss
}
