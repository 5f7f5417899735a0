package plan_test

import (
	"reflect"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// mappedLoad returns each link's mapped probes/s, and each switch's replies/s if every agent traces all that it may.
// It leaves out the traces of every hop.
func mappedLoad(topo *topology.Topology, p *plan.Plan) (probes, replies []float64) {
	probes, replies = make([]float64, len(topo.Links)), make([]float64, len(topo.Devices))
	add := func(stages [][]topology.Crossing, keys uint16, mapped, traces float64) {
		for hop, stage := range stages {
			for _, c := range stage {
				probes[c.Link] += mapped * c.Share
				if keys&(1<<hop) != 0 {
					replies[topo.Links[c.Link].To] += (1 + api.UrgentTraces) * traces * c.Share
				}
			}
		}
	}
	racks := p.Roster().Racks
	for _, host := range hostsOf(topo) {
		a := p.Assignment(host)
		src, distances := a.Sources[0], map[int]api.Distance{}
		for _, d := range a.Mapping.Distances {
			distances[d.Hops] = d
		}
		rates, weighted := map[int]float64{}, 0.0
		for _, share := range src.Shares {
			rate := share.Rate * float64(len(api.Without(racks[share.Rack], topo.Probed(host))))
			rates[share.Hops] += rate
			weighted += rate * distances[share.Hops].Weight
		}
		for _, share := range src.Shares {
			peers, d := api.Without(racks[share.Rack], topo.Probed(host)), distances[share.Hops]
			mapped := a.Mapping.Share * p.Sends(host) * share.Rate * d.Weight / weighted
			for _, peer := range peers {
				add(topo.Stages(src.Addr, peer), share.KeyHops, mapped, d.Traces*share.Rate/rates[share.Hops])
			}
		}
	}
	return probes, replies
}

func TestSmallWheelsKeepEveryPortAtItsRateAndSpareTheSwitches(t *testing.T) {
	for name, spec := range map[string]clos.Spec{
		"one cluster": {Hosts: racks(1, 3, 4, 9), ECMP: 8, AggUplinks: 2},
		"dual-homed":  {Hosts: racks(1, 2, 4, 9), ECMP: 2, AggUplinks: 2, DualHomed: true},
		"a thin core": {Hosts: racks(3, 4, 4, 6), ECMP: 2, AggUplinks: 2, SpineUplinks: 1},
	} {
		topo := build(t, spec)
		p := mustPlan(t, topo, plan.Options{Mapped: true, TraceRate: 200})
		probes, replies := mappedLoad(topo, p)
		if busiest := slices.Max(replies); busiest > 0.55*200 || busiest < 0.4*200 {
			t.Errorf("%s: a switch gives %.0f replies/s", name, busiest)
		}
		for l, need := range p.MappedNeeds() {
			if probes[l] < 0.8*min(p.Load(topology.LinkID(l)), p.Target)*0.98 || probes[l] < 0.9*float64(need) {
				t.Errorf("%s: %v gets %.0f mapped probes/s of %.0f", name, topo.API(topology.LinkID(l)), probes[l], need)
			}
		}
		distances := p.Assignment(hostsOf(topo)[0]).Mapping.Distances
		if longest := distances[len(distances)-1]; (longest.Weight < 1) != (len(spec.Hosts) > 1) {
			t.Errorf("%s: %+v", name, distances)
		}
	}
}

func TestMappingLeavesTheLargeWheelsScheduleAlone(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: racks(1, 2, 2, 20), ECMP: 16})
	plain, mapped := mustPlan(t, topo, plan.Options{}), mustPlan(t, topo, plan.Options{Mapped: true})
	for _, host := range hostsOf(topo) {
		a, b := plain.Assignment(host), mapped.Assignment(host)
		if a.Mapping != nil || a.Version == b.Version || a.Train != b.Train || !reflect.DeepEqual(a.Sources, b.Sources) {
			t.Fatalf("%+v became %+v", a, b)
		}
		if perPort := float64(b.Mapping.Tuples) * mapped.Target / mapped.Sends(host); perPort < 11.5 || perPort > 40 {
			t.Errorf("%.0f five-tuples for each port's worth of probes", perPort)
		}
	}
}
