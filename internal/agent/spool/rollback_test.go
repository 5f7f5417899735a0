package spool

import (
	"fmt"
	"os"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/must"
)

// doubled cuts an agent off for so many seconds before its disk is copied, after that, and after it is rolled back to the copy.
// It delivers before the rollback and at the end, and returns how many losses the collectors then have twice.
// Before the copy it is restarted so many times, each after as long.
func doubled(t *testing.T, restarts, before, between, after int) int {
	const perSecond = 25
	dir, backup, now, saved := t.TempDir(), t.TempDir(), 0, map[api.ReportID]api.Report{}
	repeats := map[api.ReportID]bool{}
	var s *Spool
	cutOff := func(seconds int) {
		s.disk.sync = func(*os.File) error { return nil }
		for range seconds {
			now++
			s.Add(report(time.Duration(now)*time.Second, perSecond))
		}
	}
	deliver := func() {
		for _, r := range drain(s) {
			if !repeats[r.ID] {
				saved[r.ID] = r
			}
			for _, ids := range r.Replaces {
				for id := ids.First; id.N <= ids.Last; id.N++ {
					repeats[id] = true
				}
			}
		}
		must.Do(s.Close())
	}
	s = must.Get(Open(dir))
	for cutOff(before); restarts > 0; restarts-- {
		must.Do(s.Close())
		s = must.Get(Open(dir))
		cutOff(before)
	}
	must.Do(os.CopyFS(backup, os.DirFS(dir)))
	cutOff(between)
	deliver()
	s = must.Get(Open(backup))
	cutOff(after)
	if size := sizeOf(s.sealed) + sizeOf(s.held); size > 3<<20 {
		t.Errorf("the spool has %d bytes", size)
	}
	deliver()
	extra := -now * perSecond
	for _, r := range saved {
		extra += harmed(r)
	}
	return extra
}

func TestADiskThatIsRolledBackDoublesNothingThatWasDelivered(t *testing.T) {
	if n := doubled(t, 0, 300, 0, 300); n != 0 {
		t.Errorf("%d losses are saved twice", n)
	}
}

func TestADiskThatIsRolledBackDoublesNothingThatWasMerged(t *testing.T) {
	for _, c := range [][4]int{{0, 300, 300, 0}, {0, 700, 1500, 300}, {4, 300, 300, 0}} {
		if n := doubled(t, c[0], c[1], c[2], c[3]); n != 0 {
			t.Errorf("%v: %d losses are saved twice", c, n)
		}
	}
}

func TestADiskThatIsRolledBackToAnOverfullSpoolDoublesNothing(t *testing.T) {
	var failure error
	if n := doubled(t, 4, 300, 0, 300); n != 0 {
		failure = fmt.Errorf("%d losses are saved twice", n)
	}
	known.Expect(t, "agent-disk-rollback", `^\d+ losses are saved twice`, failure)
}
