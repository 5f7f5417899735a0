package plan

import (
	"fmt"
	"net/netip"
	"slices"

	"dropsight/internal/topology"
)

// maxKinds bounds the planner's time and memory.
const maxKinds = 1000

// flow is all the traffic from racks of one kind to racks of another. Its rate is what the planner solves for.
// Each pair of racks gets an equal part, which its pairs of hosts share equally.
type flow struct {
	from, to  *cohort
	src, dst  netip.Addr // one pair that stands for all
	route     *route
	rackPairs float64
	hostPairs float64 // in the largest pair of racks

	least, rate float64 // probes/s
}

// flowSlot keeps traffic inside a cell apart from that between two cells of the same class.
func (p *Plan) flowSlot(from, to *rack) int {
	slot := 2 * ((from.group.cohort.firstKind+from.index)*p.kinds + to.group.cohort.firstKind + to.index)
	if from.group.cell == to.group.cell {
		slot++
	}
	return slot
}

// flowBetween returns nil if no probes pass between the racks.
func (p *Plan) flowBetween(from, to *rack) *flow {
	if from.group.cohort == nil || to.group.cohort == nil {
		return nil
	}
	if i := p.flowIndex[p.flowSlot(from, to)]; i >= 0 {
		return &p.flows[i]
	}
	return nil
}

func (p *Plan) listFlows() error {
	if p.kinds > maxKinds {
		return fmt.Errorf("the fabric has %d differently cabled kinds of rack; the planner's limit is %d", p.kinds, maxKinds)
	}
	p.flowIndex = slices.Repeat([]int32{-1}, 2*p.kinds*p.kinds)
	p.numbered = newNumberedTiers(p.topo)
	routes := map[[7]int]*route{}
	for _, from := range p.cohorts {
		for _, to := range p.cohorts {
			senders, cells := from.groups[0], len(from.groups)
			if from.class != to.class {
				p.addFlows(senders, to.groups[0], cells*len(to.groups), routes)
				continue
			}
			p.addFlows(senders, to.groups[0], cells, routes)
			if cells > 1 {
				p.addFlows(senders, to.groups[1], cells*(cells-1), routes)
			}
		}
	}
	return nil
}

// addFlows adds the flows that two groups stand for. Routes are shared where only numbers of hosts differ.
func (p *Plan) addFlows(from, to *group, rackPairs int, routes map[[7]int]*route) {
	if from.peersIn(to) == 0 {
		return
	}
	peers, local := to.cohort.most, 0
	if from == to {
		peers--
	}
	if from.cell == to.cell {
		local = 1
	}
	for i, src := range p.topo.Probed(from.live[0]) {
		for j, dst := range p.topo.Probed(to.live[len(to.live)-1]) {
			if p.topo.Network(src) != p.topo.Network(dst) {
				continue
			}
			key := [7]int{from.cohort.class.wiring, from.cohort.index, i, to.cohort.class.wiring, to.cohort.index, j, local}
			r, known := routes[key]
			if !known {
				r = newRoute(p.topo, p.topo.Stages(src, dst), p.numbered)
				routes[key] = r
			}
			if r == nil {
				continue
			}
			p.flowIndex[p.flowSlot(from.racks[i], to.racks[j])] = int32(len(p.flows))
			p.flows = append(p.flows, flow{
				from: from.cohort, to: to.cohort, src: src, dst: dst, route: r,
				rackPairs: float64(rackPairs), hostPairs: float64(from.cohort.most * peers),
			})
		}
	}
}

// addUp sums a value of each flow by cohort, into what one group sends and what it receives.
func (p *Plan) addUp(value func(*flow) float64) (send, receive map[*cohort]float64) {
	send, receive = map[*cohort]float64{}, map[*cohort]float64{}
	for i := range p.flows {
		f := &p.flows[i]
		send[f.from] += value(f) / float64(len(f.from.groups))
		receive[f.to] += value(f) / float64(len(f.to.groups))
	}
	return send, receive
}

// Sends returns the probes/s that a host sends.
func (p *Plan) Sends(host topology.DeviceID) float64 {
	if g := p.groupOf[host]; g != nil {
		return g.cohort.send / float64(len(g.live))
	}
	return 0
}

// Receives returns the probes/s that a host receives.
func (p *Plan) Receives(host topology.DeviceID) float64 {
	if g := p.groupOf[host]; g != nil {
		return g.cohort.receive / float64(len(g.live))
	}
	return 0
}
