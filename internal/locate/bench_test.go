package locate_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/locate"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// BenchmarkEvenLoss feeds the locator one second of 50,000 losses, on random paths among 4,000 hosts, for each iteration.
// It keeps up if an iteration takes less than that second. Agents warn of their losses, and switches can trace about an eighth of so many.
func BenchmarkEvenLoss(b *testing.B) {
	b.Run("traced", func(b *testing.B) { evenLoss(b, 1, false) })
	b.Run("warned", func(b *testing.B) { evenLoss(b, 1.0/8, true) })
}

func evenLoss(b *testing.B, traced float64, warned bool) {
	const perSecond, step, wait = 50_000, 50 * ms, 2 * sec
	topo := build(b, clos.Tessaloop())
	p, err := plan.New(topo, plan.Options{})
	if err != nil {
		b.Fatal(err)
	}
	hosts := slices.DeleteFunc(slices.Clone(topo.Devices), func(d topology.Device) bool { return !d.Host })
	random := rand.New(rand.NewPCG(1, 0))
	l, now, seq := locate.NewPlanned(topo, p, nil), time.Duration(0), uint64(0)
	var waiting [][]api.SavedReport
	for b.Loop() {
		for range sec / step {
			b.StopTimer()
			now += step
			reports := make([]api.SavedReport, perSecond*step/sec)
			for i := range reports {
				seq++
				from := random.IntN(len(hosts))
				to := &hosts[(from+1+random.IntN(len(hosts)-1))%len(hosts)]
				h := api.Hit{Kind: api.Loss, Trains: 1, Sent: 128, Harmed: 1, At: at(now - 100*ms - time.Duration(random.Int64N(int64(step))))}
				h.Tuple = api.Tuple{Src: hosts[from].Addrs[0], Dst: to.Addrs[0], SrcPort: uint16(seq)}
				if random.Float64() < traced {
					h.Path = randomPath(topo, h.Tuple, h.At, random)
				}
				reports[i] = api.SavedReport{Report: api.Report{Agent: to.Name, At: at(now + wait), Hits: []api.Hit{h}}, Seq: seq, Saved: at(now + wait)}
			}
			b.StartTimer()
			for _, r := range reports {
				if warned {
					l.Heartbeat(r.Agent, &api.Heartbeat{Warnings: r.Hits}, at(now))
				}
			}
			if waiting = append(waiting, reports); len(waiting) > int(wait/step) {
				for i := range waiting[0] {
					l.Report(&waiting[0][i])
				}
				waiting = waiting[1:]
			}
			for _, f := range l.Step(at(now), time.Unix(0, 0).Add(now)) {
				if f.Kind == api.Loss {
					b.Fatalf("even loss gave a finding: %+v", f)
				}
			}
		}
	}
}

func randomPath(topo *topology.Topology, t api.Tuple, lost api.Instant, random *rand.Rand) *api.Path {
	stages := topo.Stages(t.Src, t.Dst)
	path := &api.Path{At: lost.Add(60 * ms), Asked: 1<<(len(stages)-1) - 1}
	device := topo.Links[stages[0][0].Link].From
	for _, stage := range stages[:len(stages)-1] {
		next := slices.DeleteFunc(slices.Clone(stage), func(c topology.Crossing) bool { return topo.Links[c.Link].From != device })
		device = topo.Links[next[random.IntN(len(next))].Link].To
		path.Hops = append(path.Hops, topo.Devices[device].Addrs[0])
	}
	return path
}
