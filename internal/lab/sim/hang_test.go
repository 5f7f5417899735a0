package sim

import (
	"fmt"
	"testing"
	"time"

	"dropsight/internal/known"
	"dropsight/internal/lab/clos"
	"dropsight/internal/topology"
)

func TestAStandingFaultPagesOnceAcrossAHangOfTheCollectors(t *testing.T) {
	for _, hang := range []time.Duration{0, 45 * time.Second} {
		if n := pagesAcrossHang(t, 0, hang); n != 1 {
			t.Errorf("%d critical findings with a hang of %v", n, hang)
		}
	}
}

// About one seed in six still pages again.
func TestAStandingFaultAlwaysPagesOnceAcrossAHang(t *testing.T) {
	const seed = 2
	if n := pagesAcrossHang(t, seed, 0); n != 1 {
		t.Fatalf("%d pages without a hang", n)
	}
	var failure error
	if n := pagesAcrossHang(t, seed, 45*time.Second); n != 1 {
		failure = fmt.Errorf("%d critical findings", n)
	}
	known.Expect(t, "hang-pages-again", "^2 critical findings$", failure)
}

// pagesAcrossHang counts the findings of one lossy port that were ever critical. The collector hangs once it has saved the first.
func pagesAcrossHang(t *testing.T, seed uint64, hang time.Duration) int {
	t.Helper()
	f := fleet(t, Config{Topology: build(t, clos.Spec{Hosts: [][][]int{{{2, 2, 2}}}, ECMP: 2}), Target: 100, Seed: seed})
	l := topology.LinkID(0)
	for f.network.HostLink(l) {
		l++
	}
	f.Inject(Fault{Link: l, At: 12 * time.Second, For: time.Hour, Rate: 0.01})
	run(t, f, 12*time.Second)
	for len(f.Saved) == 0 && f.Now() < time.Minute {
		run(t, f, f.Now()+stepEvery)
	}
	end := f.Now() + 70*time.Second
	if hang > 0 {
		for _, a := range f.hosts {
			f.CutOff(a.id, f.Now()+hang)
		}
		f.stepAt(f.Now() + hang)
	}
	run(t, f, end)
	paged := map[string]bool{}
	for _, v := range f.Saved {
		if v.Graded() == "critical" {
			paged[v.ID] = true
		}
	}
	return len(paged)
}
