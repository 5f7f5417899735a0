package locate_test

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate"
	"dropsight/internal/locate/seam"
)

func TestHitsThatWaitForTheirWeighingAreNotDecided(t *testing.T) {
	topo := build(t, narrow)
	l := locate.Open(seam.Start{Topology: topo}, nil)
	src, _ := topo.Named("host-0-0-0-0")
	dst, _ := topo.Named(victim)
	tuple := api.Tuple{Src: topo.Devices[src].Addrs[0], Dst: topo.Devices[dst].Addrs[0]}
	saved := at(60 * sec)
	report := &api.SavedReport{Report: api.Report{Agent: victim, At: saved}, Seq: 1, Saved: saved}
	for lost := 5 * sec; lost < 60*sec; lost += 10 * sec { // Each takes a weighing of its own.
		hit := api.Hit{Kind: api.Loss, Tuple: tuple, Trains: 1, Sent: 64, Harmed: 1, At: at(lost)}
		report.Hits = append(report.Hits, hit)
	}
	l.Apply(seam.Input{Report: report})
	for waited := 50 * ms; waited < 2*sec; waited += 50 * ms {
		now := saved.Add(waited)
		decided := l.Step(seam.Moment{Now: now, Wall: time.Unix(0, 0).Add(waited)}).Decided
		if waited < 500*ms && decided != saved || waited > sec && decided != now {
			t.Errorf("after %v it has decided %v more", waited, decided.Sub(saved))
		}
	}
}
