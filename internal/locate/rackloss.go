package locate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/topology"
)

// rackLosses counts lost probes between pairs of racks, in enough slots to cover rackWindow and rackLag.
type rackLosses [23]struct {
	slot int64
	lost map[[2]int32]float64
}

const (
	rackSlot   = 3 * time.Second
	rackWindow = time.Minute
	// The window ends rackLag ago, by when most losses have been reported.
	rackLag = 2 * time.Second
)

// rackCount is the probes between two racks, as they were last shown.
type rackCount struct{ lost, sent float64 }

func rackSlotOf(at api.Instant) int64 { return int64(at) / rackSlot.Microseconds() }

func rackSlotStart(slot int64) api.Instant { return api.Instant(slot * rackSlot.Microseconds()) }

// add spreads a merged hit over its time, which may be far longer than the window.
func (r *rackLosses) add(h *pool.Hit) {
	if h.Kind != api.Loss || !h.Mapped() || h.Pending() || h.Retest {
		return
	}
	end := max(h.At, h.Until) + 1
	last := rackSlotOf(end - 1)
	for slot := max(rackSlotOf(h.At), last-int64(len(r))+1); slot <= last; slot++ {
		s := &r[slot%int64(len(r))]
		if s.slot > slot {
			continue
		}
		if s.slot < slot || s.lost == nil {
			s.slot, s.lost = slot, map[[2]int32]float64{}
		}
		inSlot := min(end, rackSlotStart(slot+1)) - max(h.At, rackSlotStart(slot))
		s.lost[[2]int32{h.Route.Way.From, h.Route.Way.To}] += float64(h.Harmed) * float64(inSlot) / float64(end-h.At)
	}
}

// rackSlots returns the time that losses and probes are both counted over. It is made of whole slots, and its length does not vary,
// so a rate cannot rise once its losses have stopped. It leaves out the time before began, whose probes are not known.
func rackSlots(began, now api.Instant) (first, end int64) {
	end = rackSlotOf(now.Add(-rackLag))
	return max(end-int64(rackWindow/rackSlot), rackSlotOf(began-1)+1), end
}

func (r *rackLosses) during(first, end int64) map[[2]int32]float64 {
	lost := map[[2]int32]float64{}
	for _, s := range r {
		if s.slot >= first && s.slot < end {
			for pair, n := range s.lost {
				lost[pair] += n
			}
		}
	}
	return lost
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
	first, end := rackSlots(l.began, now)
	lost, sent := map[[2]int]float64{}, map[[2]int]float64{}
	for pair, n := range l.racks.during(first, end) {
		lost[tors(pair[0], pair[1])] += n
	}
	if len(lost) == 0 {
		return racks, nil
	}
	v := interval.Of(rackSlotStart(first), rackSlotStart(end))
	load := l.meter.PresumedDuring(v)
	for from := range int32(len(l.fabric.Racks)) {
		for to := range int32(len(l.fabric.Racks)) {
			if pair := tors(from, to); lost[pair] > 0 {
				sent[pair] += load.Between(from, to) * v.Length().Seconds() * l.meter.TrainLength(-1)
			}
		}
	}
	was := l.rackShown
	l.rackShown = map[[2]int]rackCount{}
	for pair, n := range lost {
		// Probes are worked out from whom agents send to now. A rack that has stopped since would seem never to have got any.
		if n <= was[pair].lost*(1+1e-9) {
			sent[pair] = max(sent[pair], was[pair].sent)
		}
		l.rackShown[pair] = rackCount{n, sent[pair]}
		loss = append(loss, api.RackLoss{From: pair[0], To: pair[1], Lost: int(math.Ceil(n)), Rate: n / max(sent[pair], n)})
	}
	slices.SortFunc(loss, func(a, b api.RackLoss) int { return cmp.Or(a.From-b.From, a.To-b.To) })
	return racks, loss
}
