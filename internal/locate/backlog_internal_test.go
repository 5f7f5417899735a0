package locate

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/seam"
)

// A leader that has fallen behind reads minutes of reports between two weighings.
func TestABacklogIsWeighedBeforeMoreIsTakenOrAnyIsDropped(t *testing.T) {
	const start, seconds = api.Instant(1e9), 200
	topo := clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2, AggUplinks: 2})
	s := Open(seam.Start{Topology: topo}, nil).(*adapter)
	s.Step(seam.Moment{Now: start})
	tuple := api.Tuple{Src: s.fabric.Ends[0].Addr, Dst: s.fabric.Ends[3].Addr}
	end := start
	for seq := range uint64(seconds) {
		end = end.Add(time.Second)
		hits := []api.Hit{{Kind: api.Loss, Tuple: tuple, Sent: 100, Harmed: 1, At: end}}
		s.Report(&api.SavedReport{Seq: seq + 1, Saved: end, Report: api.Report{Hits: hits}})
	}
	for steps, decided := 0, start; decided < end; steps++ {
		ready := s.Step(seam.Moment{Now: end.Add(time.Hour), Behind: true})
		if steps == 0 && (!ready.Full || len(s.pools[0].During(interval.Of(start, end))) != seconds) {
			t.Fatalf("it wants more reports, or has dropped hits: %+v", ready)
		}
		if step := ready.Decided.Sub(decided); step <= 0 || step > 10*time.Second {
			t.Fatalf("step %d has decided %v", steps, step)
		}
		if decided = ready.Decided; !ready.Full {
			return
		}
	}
	t.Error("it never wants more reports")
}
