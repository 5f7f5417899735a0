package plan_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/must"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// inVRFs puts each host's addresses in the VRF that pick returns.
func inVRFs(topo *topology.Topology, pick func(host string) string) *topology.Topology {
	rows, picked := must.Get(topology.ParseRows(topo.CSV())), map[string]string{}
	for i, r := range rows {
		if _, known := picked[r.Device]; !known {
			picked[r.Device] = pick(r.Device)
		}
		rows[i].VRF = picked[r.Device]
	}
	return must.Get(topology.Parse(must.Get(topology.New(rows)).CSV()))
}

func TestProbesKeepToTheirVRF(t *testing.T) {
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 3))
		topo := inVRFs(build(t, randomClos(r)), func(string) string { return []string{"", "Red", "blue"}[r.IntN(3)] })
		p := mustPlan(t, topo, plan.Options{})
		counted := count(t, topo, p)
		for l := range topology.LinkID(len(topo.Links)) {
			if !near(counted.load[l], p.Load(l)) {
				t.Fatalf("seed %d: %v carries %.0f probes/s; the plan says %.0f", seed, topo.API(l), counted.load[l], p.Load(l))
			}
		}
		addrs := slices.Concat(p.Roster().Racks...)
		for _, src := range addrs {
			for _, dst := range addrs {
				from, _ := topo.Owner(src)
				to, _ := topo.Owner(dst)
				if meant := from != to && topo.Network(src) == topo.Network(dst); meant != (p.Rate(src, dst) > 0) {
					t.Fatalf("seed %d: %g probes/s from %v to %v", seed, p.Rate(src, dst), topo.Network(src), topo.Network(dst))
				}
			}
		}
	}
}

func TestAHostAloneInItsVRFIsLeftOutWithTheReason(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{3, 3}}}, ECMP: 2})
	lone := topo.Devices[hostsOf(topo)[0]].Name
	topo = inVRFs(topo, func(host string) string { return map[string]string{lone: "typo"}[host] })
	if s := mustPlan(t, topo, plan.Options{}).Summary(); len(s.Unprobed) != 1 || !strings.Contains(s.WhyUnprobed[lone], "VRF") {
		t.Errorf("left out: %v", s.WhyUnprobed)
	}
}

func TestAHostInTwoVRFsProbesInBoth(t *testing.T) {
	topo := must.Get(topology.Parse([]byte(`device,role,port,address,peer_device,peer_port,vrf
both,host,eth0,,tor,p1
both,host,eth0.10,10.0.1.1,,,red
both,host,eth0.20,10.0.2.1,,,blue
a,host,eth0,10.0.1.2,tor,p2,RED
b,host,eth0,10.0.2.2,tor,p3,blue
tor,switch,lo,10.9.0.1,,,ignored
`)))
	p, at := mustPlan(t, topo, plan.Options{}), netip.MustParseAddr
	if p.Rate(at("10.0.1.1"), at("10.0.1.2")) == 0 || p.Rate(at("10.0.2.1"), at("10.0.2.2")) == 0 || p.Rate(at("10.0.1.2"), at("10.0.2.2")) > 0 {
		t.Errorf("got %+v", p.Assignment(0).Sources)
	}
}
