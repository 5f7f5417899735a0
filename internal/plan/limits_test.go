package plan_test

import (
	"slices"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

func TestCanariesSendAboutWhatTheyWillInTheFullFleet(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{20, 20}, {20, 8}, {20, 20}}}, ECMP: 16})
	hosts, full := hostsOf(topo), mustPlan(t, topo, plan.Options{})
	canaries := []topology.DeviceID{hosts[0], hosts[61], hosts[100]}
	absent := slices.DeleteFunc(hosts, func(h topology.DeviceID) bool { return slices.Contains(canaries, h) })
	p := mustPlan(t, topo, plan.Options{Absent: absent})
	for _, h := range canaries {
		if share := p.Sends(h) / full.Sends(h); share > 1.25 || share < 1 {
			t.Errorf("%s sends %.0f probes/s, and %.0f in the full fleet", topo.Devices[h].Name, p.Sends(h), full.Sends(h))
		}
	}
}

func TestMaxMbitBoundsEveryHostAndRaisesTheFloors(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{8, 2}, {8, 4}, {8, 8}}}, ECMP: 4, Family: "dual"})
	host, free := hostsOf(topo)[0], mustPlan(t, topo, plan.Options{})
	for _, o := range []plan.Options{{MaxMbit: 0.1}, {MaxMbit: 10}, {MaxMbit: 10, MTU: 9000, Background: 1e-4}, {MaxMbit: 10, Profile: plan.Precise}} {
		p := mustPlan(t, topo, o)
		s := p.Summary()
		if mbit := s.Plan.Busiest.Bits / 1e6; mbit > 0.8*o.MaxMbit || mbit < 0.6*o.MaxMbit || s.MostMbit > o.MaxMbit {
			t.Errorf("%+v: the rotation sends %g Mbit/s, and the most is %g", o, mbit, s.MostMbit)
		}
		if s.Floor < 2*plan.PromisedLoss || len(s.BelowTarget) != s.Ports {
			t.Errorf("%+v: the floor is %g, and %d of %d ports are below the target", o, s.Floor, len(s.BelowTarget), s.Ports)
		}
		if a := p.Assignment(host); a.MaxMbit != o.MaxMbit || a.Version == free.Version(host) {
			t.Errorf("%+v: the assignment is %+v", o, a)
		}
	}
}

func TestNoPlanPassesTheMostThatTheSummaryStates(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{20, 12}, {20, 12}, {20, 20}}}, ECMP: 8})
	hosts, stated := hostsOf(topo), mustPlan(t, topo, plan.Options{}).Summary()
	most := 0.0
	for _, background := range []float64{0, 1e-5, 1e-4, 1e-2} {
		for _, absent := range [][]topology.DeviceID{nil, hosts[1:31], hosts[1 : len(hosts)-1]} {
			p := mustPlan(t, topo, plan.Options{Background: background, Absent: absent})
			most = max(most, 1.5*p.Summary().Plan.Busiest.Bits/1e6) // with all the follow-ups that an agent allows itself
			if got := p.Assignment(hosts[0]).MaxMbit; got != stated.MaxMbit {
				t.Errorf("agents keep to %g Mbit/s, but the summary states %g", got, stated.MaxMbit)
			}
		}
	}
	if most > stated.MostMbit || most < 0.9*stated.MostMbit {
		t.Errorf("a host may send %g Mbit/s, but the summary states %g", most, stated.MostMbit)
	}
}
