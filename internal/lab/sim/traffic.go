package sim

import (
	"math/rand/v2"
	"slices"

	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// traffic draws pairs of hosts in proportion to the probes that the plan puts between them.
type traffic struct {
	topo    *topology.Topology
	plan    *plan.Plan
	racks   [][]topology.DeviceID
	rackOf  map[topology.DeviceID]int // of hosts and ToRs
	out, in []weights                 // by rack, over the racks at the other end
	all     weights                   // over sending racks
	below   map[end]weights
}

// end is the sending or the receiving side of the probes that a device carries up or down.
type end struct {
	device topology.DeviceID
	sends  bool
}

// weights are cumulative.
type weights []float64

func (w weights) total() float64 { return w[len(w)-1] }

func (w weights) add(weight float64) weights {
	if len(w) > 0 {
		weight += w.total()
	}
	return append(w, weight)
}

func (w weights) draw(random *rand.Rand) int {
	i, _ := slices.BinarySearch(w, (1-random.Float64())*w.total())
	return i
}

func newTraffic(t *topology.Topology, p *plan.Plan) *traffic {
	tr := &traffic{topo: t, plan: p, rackOf: map[topology.DeviceID]int{}, below: map[end]weights{}}
	for id, d := range t.Devices {
		if !d.Host {
			continue
		}
		tor := t.Links[d.Out[0]].To
		if _, ok := tr.rackOf[tor]; !ok {
			tr.rackOf[tor], tr.racks = len(tr.racks), append(tr.racks, nil)
		}
		r := tr.rackOf[tor]
		tr.rackOf[topology.DeviceID(id)], tr.racks[r] = r, append(tr.racks[r], topology.DeviceID(id))
	}
	tr.out, tr.in = make([]weights, len(tr.racks)), make([]weights, len(tr.racks))
	for r, senders := range tr.racks {
		for s, receivers := range tr.racks {
			pairs := len(senders) * len(receivers)
			if r == s {
				pairs -= len(senders)
			}
			rate := float64(pairs) * p.Rate(t.Devices[senders[0]].Addrs[0], t.Devices[receivers[len(receivers)-1]].Addrs[0])
			tr.out[r], tr.in[s] = tr.out[r].add(rate), tr.in[s].add(rate)
		}
		tr.all = tr.all.add(tr.out[r].total())
	}
	return tr
}

func (tr *traffic) member(random *rand.Rand, rack int) topology.DeviceID {
	return tr.racks[rack][random.IntN(len(tr.racks[rack]))]
}

// peer draws the other end of one of the probes that host sends, or receives.
func (tr *traffic) peer(random *rand.Rand, host topology.DeviceID, sends bool) topology.DeviceID {
	by := tr.in
	if sends {
		by = tr.out
	}
	for rack := by[tr.rackOf[host]].draw(random); ; {
		if peer := tr.member(random, rack); peer != host {
			return peer
		}
	}
}

// any draws from all the fleet's probes.
func (tr *traffic) any(random *rand.Rand) (src, dst topology.DeviceID) {
	src = tr.member(random, tr.all.draw(random))
	return src, tr.peer(random, src, true)
}

// near draws from the probes of the hosts below l, which include all that cross it.
func (tr *traffic) near(random *rand.Rand, l topology.LinkID) (src, dst topology.DeviceID) {
	link := &tr.topo.Links[l]
	e := end{link.From, true}
	if tr.topo.Devices[link.To].Tier < tr.topo.Devices[link.From].Tier {
		e = end{link.To, false}
	}
	host := e.device
	if !tr.topo.Devices[host].Host {
		host = tr.member(random, tr.racksBelow(e).draw(random))
	}
	if e.sends {
		return host, tr.peer(random, host, true)
	}
	return tr.peer(random, host, false), host
}

func (tr *traffic) racksBelow(e end) weights {
	if tr.below[e] == nil {
		for r, hosts := range tr.racks {
			weight := tr.in[r].total()
			if e.sends {
				weight = tr.out[r].total()
			}
			if tor := tr.topo.Links[tr.topo.Devices[hosts[0]].Out[0]].To; tr.topo.Distance(e.device, tor) != tr.topo.Devices[e.device].Tier-1 {
				weight = 0
			}
			tr.below[e] = tr.below[e].add(weight)
		}
	}
	return tr.below[e]
}
