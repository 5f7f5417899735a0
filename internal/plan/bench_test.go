package plan_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

func fleet(hosts [][][]int) clos.Spec { return clos.Spec{Hosts: hosts, ECMP: 16, AggUplinks: 4} }

// BenchmarkPlan times New, and reports what the plan costs each host beside the naive mesh.
func BenchmarkPlan(b *testing.B) {
	wide := clos.Tessaloop()
	wide.AggUplinks = 16
	for _, c := range []struct {
		name    string
		spec    clos.Spec
		missing int // uplinks
	}{
		{"100", clos.Spec{Hosts: [][][]int{{{17, 17}, {17, 17}, {16, 16}}}, ECMP: 16}, 0},
		{"1000", fleet([][][]int{{slices.Repeat([]int{20}, 17), slices.Repeat([]int{20}, 17), slices.Repeat([]int{20}, 16)}}), 0},
		{"4000", clos.Tessaloop(), 0},
		{"40000", fleet(slices.Repeat(clos.Tessaloop().Hosts, 10)), 0},
		{"4000-256-paths", wide, 0},
		{"4000-uneven", fleet(racks(1, 69, 1, 40)), 0},
		{"4000-missing-cables", clos.Tessaloop(), 50},
		{"4000-many-missing", clos.Tessaloop(), 400},
		{"40000-uneven", fleet(racks(10, 62, 1, 40)), 0},
		{"40000-missing-cables", fleet(slices.Repeat(clos.Tessaloop().Hosts, 10)), 50},
	} {
		b.Run(c.name, func(b *testing.B) {
			topo := withoutUplinks(b, build(b, c.spec), c.missing)
			var p *plan.Plan
			for b.Loop() {
				p = mustPlan(b, topo, plan.Options{})
			}
			s := p.Summary()
			for name, m := range map[string]plan.Mesh{"": s.Plan, "naive-": s.Naive} {
				b.ReportMetric(m.Mean.Probes, name+"probes/s")
				b.ReportMetric(m.Mean.Sends, name+"sends/s")
				b.ReportMetric(m.Mean.Bits/1e6, name+"Mbit/s")
				b.ReportMetric(m.PairSeconds, name+"pair-s")
				b.ReportMetric(m.PathSeconds, name+"path-s")
			}
			b.ReportMetric(s.Thinnest[0].Rate, "thinnest/s")
		})
	}
}

// withoutUplinks pulls cables between random racks and their pods.
func withoutUplinks(t testing.TB, topo *topology.Topology, n int) *topology.Topology {
	rows, err := topology.ParseRows(topo.CSV())
	if err != nil {
		t.Fatal(err)
	}
	pulled := map[[2]string]bool{}
	for r := rand.New(rand.NewPCG(1, 1)); len(pulled) < 2*n; {
		if row := rows[r.IntN(len(rows))]; strings.HasPrefix(row.Device, "tor") && strings.HasPrefix(row.PeerDevice, "agg") {
			pulled[[2]string{row.Device, row.PeerDevice}], pulled[[2]string{row.PeerDevice, row.Device}] = true, true
		}
	}
	if topo, err = topology.New(slices.DeleteFunc(rows, func(r topology.Row) bool { return pulled[[2]string{r.Device, r.PeerDevice}] })); err != nil {
		t.Fatal(err)
	}
	return topo
}

func BenchmarkAssignment(b *testing.B) {
	topo := build(b, fleet(slices.Repeat(clos.Tessaloop().Hosts, 10)))
	p, hosts := mustPlan(b, topo, plan.Options{}), hostsOf(topo)
	var a api.Assignment
	for i := 0; b.Loop(); i++ {
		a = p.Assignment(hosts[i%len(hosts)])
	}
	encoded, err := api.Marshal(a)
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(len(encoded)), "bytes")
}
