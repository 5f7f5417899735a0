package locate

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// rackLosses counts lost probes between pairs of ToRs, over the last minute or so.
type rackLosses [7]struct {
	slot int64
	lost map[[2]topology.DeviceID]int
}

const rackSlot = 10 * time.Second

func (r *rackLosses) add(f *fabric, h *hit) {
	if h.Kind != api.Loss || !h.mapped {
		return
	}
	slot := max(int64(h.At), 0) / rackSlot.Microseconds()
	s := &r[slot%int64(len(r))]
	if s.slot > slot {
		return
	}
	if s.slot < slot || s.lost == nil {
		s.slot, s.lost = slot, map[[2]topology.DeviceID]int{}
	}
	tor := func(a netip.Addr) topology.DeviceID { return f.Links[f.Uplinks(a)[0]].To }
	s.lost[[2]topology.DeviceID{tor(h.Tuple.Src), tor(h.Tuple.Dst)}] += h.Harmed
}

// RackLoss returns the names of the ToRs, and the last minute's loss between those that lost anything.
func (l *Locator) RackLoss(now api.Instant) (racks []string, loss []api.RackLoss) {
	if l.fabric == nil {
		return nil, nil
	}
	index := map[topology.DeviceID]int{}
	var hosts [][]netip.Addr
	for id, d := range l.fabric.Devices {
		if d.Tier != 1 {
			continue
		}
		index[topology.DeviceID(id)] = len(racks)
		var addrs []netip.Addr
		for _, down := range d.Out {
			if host := &l.fabric.Devices[l.fabric.Links[down].To]; host.Host && len(host.Addrs) > 0 {
				addrs = append(addrs, host.Addrs[0])
			}
		}
		racks, hosts = append(racks, d.Name), append(hosts, addrs)
	}
	oldest := int64(now)/rackSlot.Microseconds() - int64(len(l.racks)) + 1
	lost := map[[2]topology.DeviceID]int{}
	for _, s := range l.racks {
		if s.slot >= oldest {
			for pair, n := range s.lost {
				lost[pair] += n
			}
		}
	}
	period := max(now.Sub(max(api.Instant(oldest*rackSlot.Microseconds()), l.began))-reportLag, time.Second).Seconds()
	for pair, n := range lost {
		from, fromOK := index[pair[0]]
		to, toOK := index[pair[1]]
		if !fromOK || !toOK || len(hosts[from]) == 0 || len(hosts[to]) == 0 {
			continue
		}
		sent := 0.0 // every peer in a rack gets the same rate
		for _, src := range hosts[from] {
			peers := slices.DeleteFunc(slices.Clone(hosts[to]), func(a netip.Addr) bool { return a == src })
			if len(peers) > 0 {
				sent += l.fabric.epochAt(now).plan.Rate(src, peers[0]) * float64(len(peers)) * period
			}
		}
		loss = append(loss, api.RackLoss{From: from, To: to, Lost: n, Rate: float64(n) / max(sent, float64(n), 1)})
	}
	slices.SortFunc(loss, func(a, b api.RackLoss) int { return cmp.Or(a.From-b.From, a.To-b.To) })
	return racks, loss
}
