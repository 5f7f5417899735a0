package mapped_test

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/locate"
	"dropsight/internal/locate/mapped"
)

const began api.Instant = 1e9

func at(d time.Duration) locate.Moment {
	return locate.Moment{Now: began.Add(d), Wall: time.Unix(0, 0).Add(d)}
}

// withAFlip returns a locator that has read one report, which has a flip.
func withAFlip(t *testing.T) *mapped.Locator {
	top := clostest.Topology(t, clos.Spec{Hosts: [][][]int{{{2, 2}}}, ECMP: 2})
	src, _ := top.Named("host-0-0-0-0")
	dst, _ := top.Named("host-0-0-1-0")
	hit := api.Hit{
		Kind: api.Corruption, Tuple: api.Tuple{Src: top.Devices[src].Addrs[0], Dst: top.Devices[dst].Addrs[0]},
		Trains: 1, Sent: 64, Harmed: 1, At: began, Flips: []api.Flip{{Layer: "payload", Count: 1}},
	}
	l := mapped.Open(locate.Start{Topology: top, Settled: 6})
	report := api.Report{Agent: "host-0-0-1-0", At: began, Hits: []api.Hit{hit}}
	l.Apply(locate.Input{Report: &api.SavedReport{Report: report, Seq: 7, Saved: began}})
	return l
}

func TestAReportIsSettledOnlyWithTheFindingOfItsFlip(t *testing.T) {
	l, found := withAFlip(t), false
	l.Apply(locate.Input{Expect: "host-0-0-1-0"})
	for d := time.Duration(0); d < 10*time.Second; d += 50 * time.Millisecond {
		ready := l.Step(at(d))
		found = found || slices.ContainsFunc(ready.Findings, func(f api.Finding) bool { return len(f.Flips) == 1 })
		if found != (ready.Settled == 7) {
			t.Fatalf("after %v, the flip is found: %v, and report %d is settled", d, found, ready.Settled)
		}
	}
	if !found {
		t.Error("the flip is in no finding")
	}
}

func TestANewLeaderWaitsForItsAgentsButNotForEver(t *testing.T) {
	l := withAFlip(t)
	l.Apply(locate.Input{Expect: "host-0-0-1-0"})
	first, later := l.Step(at(0)).Decided, l.Step(at(3*time.Second)).Decided
	if first != 0 || later == 0 {
		t.Errorf("it had decided up to %d, and then %d", first, later)
	}
}

func TestALocatorThatIsBehindGoesByItsReports(t *testing.T) {
	m := at(time.Minute)
	m.Behind = true
	if decided := withAFlip(t).Step(m).Decided; decided != began {
		t.Errorf("it has decided %v past its last report", decided.Sub(began))
	}
}
