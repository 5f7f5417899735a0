package locate

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

func TestRememberedRoutesAreTheWalkedOnes(t *testing.T) {
	hosts := [][][]int{{{2, 2, 1, 2}, {2, 1, 2}}, {{1, 2, 2}}}
	for name, spec := range map[string]clos.Spec{
		"plain":      {Hosts: hosts},
		"parallel":   {Hosts: hosts, ECMP: 2, Parallel: 2, Bond: 2},
		"dual-homed": {Hosts: hosts, DualHomed: true, Family: "dual"},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(6) {
				random := rand.New(rand.NewPCG(seed, 0))
				f := miscabled(t, spec, int(seed), random)
				const traces = 3000
				for range traces {
					tuple, path := randomTrace(f, random)
					got, gotConflict := f.trace(tuple, path)
					var want route
					w, wantConflict := f.walk(tuple, path)
					if w != nil {
						want = w.route()
					}
					if !sameRoute(got, want) || (gotConflict == nil) != (wantConflict == nil) || w != nil && f.hops(got) != len(w.stages) {
						t.Fatalf("seed %d: %v by %v:\n got %v, %v\nwant %v, %v", seed, tuple, path, got, gotConflict, want, wantConflict)
					}
				}
				if n := len(f.shapes.known); n == 0 || n > traces/2 {
					t.Errorf("seed %d: %d shapes for %d traces", seed, n, traces)
				}
			}
		})
	}
}

// miscabled builds spec from rows in random order, with extra cables between random switches.
func miscabled(t *testing.T, spec clos.Spec, extra int, random *rand.Rand) *fabric {
	c, err := clos.New(spec)
	if err != nil {
		t.Fatal(err)
	}
	rows, err := topology.ParseRows(c.CSV())
	if err != nil {
		t.Fatal(err)
	}
	switches := filter(rows, func(r topology.Row) bool { return r.Role == topology.RoleSwitch })
	for i := range extra {
		a, b, port := switches[random.IntN(len(switches))].Device, switches[random.IntN(len(switches))].Device, string(rune('a'+i))
		if a != b {
			rows = append(rows, topology.Row{Device: a, Role: topology.RoleSwitch, Port: port, PeerDevice: b, PeerPort: port})
		}
	}
	random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	topo, err := topology.New(rows)
	if err != nil {
		t.Fatal(err)
	}
	p, err := plan.New(topo, plan.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return newFabric(topo, p)
}

// randomTrace follows a random path between two hosts. Most hops give no answer, and a few a wrong one.
func randomTrace(f *fabric, random *rand.Rand) (api.Tuple, *api.Path) {
	address := func(d topology.Device) netip.Addr { return d.Addrs[random.IntN(len(d.Addrs))] }
	hosts := filter(f.Devices, func(d topology.Device) bool { return d.Host })
	t := api.Tuple{Src: address(hosts[random.IntN(len(hosts))]), Dst: address(hosts[random.IntN(len(hosts))])}
	path := &api.Path{}
	at, _ := f.Owner(t.Src)
	for _, stage := range f.Stages(t.Src, t.Dst) {
		next := filter(stage, func(c topology.Crossing) bool { return f.Links[c.Link].From == at })
		at = f.Links[next[random.IntN(len(next))].Link].To
		var hop netip.Addr
		switch dice := random.IntN(40); {
		case dice == 0:
			hop = address(f.Devices[random.IntN(len(f.Devices))])
		case dice < 8:
			hop = address(f.Devices[at])
		}
		path.Hops = append(path.Hops, hop)
	}
	return t, path
}

func sameRoute(a, b route) bool {
	sorted := func(r route) route {
		return slices.SortedFunc(slices.Values(r), func(a, b crossing) int { return cmp.Compare(a.site, b.site) })
	}
	return slices.EqualFunc(sorted(a), sorted(b), func(a, b crossing) bool {
		return a.site == b.site && math.Abs(float64(a.weight-b.weight)) < 1e-5
	})
}
