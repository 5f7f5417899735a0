package plan

import (
	"cmp"
	"net/netip"
	"slices"

	"dropsight/internal/rotation"
)

// NaiveRate is what the naive mesh sends to every peer, one probe at a time.
const NaiveRate = 50

// sumCosts fills in the racks and both meshes.
func (p *Plan) sumCosts(s *Summary) {
	sentBits, _ := p.addUp(func(f *flow) float64 { return f.rate * 8 * meanBytes(f.src, p.Options.MTU) })
	_, acked := p.addUp(func(f *flow) float64 { return f.rate / meanTrain / float64(f.from.train*f.from.visit) })
	for _, co := range p.cohorts {
		if co.send == 0 {
			continue
		}
		for _, g := range co.groups {
			n := float64(len(g.live))
			r := RackSummary{
				Switches: []string{}, Hosts: len(g.live), Inbound: co.receive / n, Train: co.train, Visit: co.visit,
				Cost: Cost{co.send / n, (co.send/meanTrain/float64(co.train) + acked[co]) / n, sentBits[co] / n},
			}
			for _, d := range g.cell.switches {
				r.Switches = append(r.Switches, p.topo.Devices[d].Name)
			}
			s.Racks = append(s.Racks, r)
			s.Plan.Fleet = s.Plan.Fleet.plus(r.Cost, n)
		}
	}
	if s.Hosts == 0 {
		return
	}
	slices.SortStableFunc(s.Racks, func(a, b RackSummary) int { return cmp.Compare(b.Probes, a.Probes) })
	s.Plan.Mean, s.Plan.Busiest = Cost{}.plus(s.Plan.Fleet, 1/float64(s.Hosts)), s.Racks[0].Cost

	mesh := NaiveRate * float64(s.Hosts-1)
	each := Cost{mesh, mesh, mesh * s.Plan.Fleet.Bits / s.Plan.Fleet.Probes}
	s.Naive = Mesh{Fleet: Cost{}.plus(each, float64(s.Hosts)), Mean: each, Busiest: each, PairSeconds: 1.0 / NaiveRate}
	for _, f := range p.flows {
		trains := f.rate / f.rackPairs / meanTrain / float64(f.from.train)
		s.Plan.PairSeconds = max(s.Plan.PairSeconds, f.hostPairs*float64(f.from.visit)/trains)
		if needed := p.coverage.perPath / f.route.rarest; f.route.hops > 1 {
			s.Plan.PathSeconds = max(s.Plan.PathSeconds, needed/trains)
			s.Naive.PathSeconds = max(s.Naive.PathSeconds, needed/NaiveRate/float64(f.from.fewest*f.to.fewest))
		}
	}
}

func (c Cost) plus(d Cost, times float64) Cost {
	return Cost{c.Probes + times*d.Probes, c.Sends + times*d.Sends, c.Bits + times*d.Bits}
}

// meanBytes is the mean IP length of the probes from an address.
func meanBytes(src netip.Addr, mtu int) float64 {
	headers := 40 + 8
	if src.Is4() {
		headers = 20 + 8
	}
	_, payload := rotation.Means(usualTrain, mtu-headers)
	return float64(headers) + payload
}
