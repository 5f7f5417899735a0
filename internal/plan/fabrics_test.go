package plan_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

var build = clostest.Topology

func mustPlan(t testing.TB, topo *topology.Topology, o plan.Options) *plan.Plan {
	t.Helper()
	p, err := plan.New(topo, o)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func hostsOf(topo *topology.Topology) (hosts []topology.DeviceID) {
	for id, d := range topo.Devices {
		if d.Host {
			hosts = append(hosts, topology.DeviceID(id))
		}
	}
	return hosts
}

// racks returns clusters of three pods of racks, with sizes drawn from fewest to most.
func racks(clusters, perPod, fewest, most int) [][][]int {
	r := rand.New(rand.NewPCG(1, 1))
	hosts := make([][][]int, clusters)
	for c := range hosts {
		hosts[c] = make([][]int, 3)
		for p := range hosts[c] {
			for range perPod {
				hosts[c][p] = append(hosts[c][p], fewest+r.IntN(most-fewest+1))
			}
		}
	}
	return hosts
}

func randomClos(r *rand.Rand) clos.Spec {
	spec := clos.Spec{
		ECMP: 1 + r.IntN(4), AggUplinks: 1 + r.IntN(2), SpineUplinks: 1 + r.IntN(2),
		Parallel: 1 + r.IntN(6)/5, Bond: 1 + r.IntN(6)/5, DualHomed: r.IntN(5) == 0,
		Family: []string{"ipv4", "ipv4", "ipv6", "dual"}[r.IntN(4)],
		Hosts:  make([][][]int, 1+r.IntN(4)/3),
	}
	for c := range spec.Hosts {
		spec.Hosts[c] = make([][]int, 1+r.IntN(3))
		for p := range spec.Hosts[c] {
			for range 1 + r.IntN(3) {
				spec.Hosts[c][p] = append(spec.Hosts[c][p], 1+r.IntN(5))
			}
		}
	}
	spec.Hosts[0][0][0]++
	return spec
}

// randomGraph is no Clos: any switch may have hosts and carry transit, and hosts are cabled in every way.
func randomGraph(t testing.TB, r *rand.Rand) *topology.Topology {
	var rows []topology.Row
	add := func(device, role, address, peer string) {
		row := topology.Row{Device: device, Role: role, Port: fmt.Sprint("p", len(rows)), Address: address}
		if peer != "" {
			row.PeerDevice, row.PeerPort = peer, fmt.Sprint("q", len(rows))
		}
		rows = append(rows, row)
	}
	switches := 2 + r.IntN(6)
	name := func(s int) string { return fmt.Sprint("s", s) }
	for s := range switches {
		add(name(s), "switch", "", "")
		for range min(s, 1+r.IntN(2)) {
			add(name(s), "switch", "", name(r.IntN(s)))
		}
	}
	for h := range 3 + r.IntN(20) {
		host, address := fmt.Sprint("h", h), fmt.Sprint("10.0.0.", h+1)
		switch r.IntN(8) {
		case 0: // a bond
			add(host, "host", address, "")
			add(host, "host", "", name(r.IntN(switches)))
			add(host, "host", "", name(r.IntN(switches)))
		case 1: // two ports with an address each
			add(host, "host", fmt.Sprint("10.0.1.", h+1), name(r.IntN(switches)))
			fallthrough
		default:
			add(host, "host", address, name(r.IntN(switches)))
		}
	}
	topo, err := topology.New(rows)
	if err != nil {
		t.Fatal(err)
	}
	return topo
}
