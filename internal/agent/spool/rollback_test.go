package spool

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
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
				saved[r.ID], repeats[r.ID] = r, true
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
	for _, c := range [][4]int{{4, 300, 0, 300}, {12, 100, 0, 300}} {
		if n := doubled(t, c[0], c[1], c[2], c[3]); n != 0 {
			t.Errorf("%v: %d losses are saved twice", c, n)
		}
	}
}

// garbled returns a report with 6,400 flips all over a jumbo frame.
func garbled(at time.Duration, rng *rand.Rand) api.Report {
	r := report(at, 50)
	for i := range r.Hits {
		r.Hits[i].Kind = api.Corruption
		for n, first := 0, rng.IntN(8*8900); n < 128; n++ {
			r.Hits[i].Flips = append(r.Hits[i].Flips, api.Flip{Layer: "payload", Offset: (first + n) / 8, Bit: uint8(first+n) % 8, Value: uint8(rng.IntN(2)), Count: 1})
		}
	}
	return r
}

func TestAMergedReportIsSavedTogetherWithTheIDsThatItReplaces(t *testing.T) {
	for _, restart := range []bool{false, true} {
		dir, rng := t.TempDir(), rand.New(rand.NewPCG(1, 0))
		s := must.Get(Open(dir))
		const seconds = 12
		for second := range time.Duration(seconds) {
			s.Add(garbled(second*time.Second, rng))
		}
		if restart {
			crash(s)
			s = must.Get(Open(dir))
		}
		joined, count := 0, 0
		for batch := s.Next(); len(batch) > 0; batch = s.Next() {
			rest := s.Rest(batch)
			batch, joined = append(batch, rest...), joined+len(rest)
			s.Acknowledged(batch)
			for _, r := range batch {
				count += harmed(r)
			}
			for _, left := range reportsOf(slices.Concat(s.sealed, s.held)) {
				if len(left.Replaces) > 0 && left.At == batch[len(batch)-1].At {
					t.Error("a part of a merged report is saved before the ids")
				}
			}
		}
		if must.Do(s.Close()); joined == 0 || count != seconds*50 {
			t.Errorf("%d parts were joined, and %d probes are reported", joined, count)
		}
	}
}

func TestAMergedReportThatIsTooLargeForOneUploadIsSavedWithItsIDs(t *testing.T) {
	s, merged := must.Get(Open(t.TempDir())), report(time.Second, 3)
	defer s.Close()
	for i := range merged.Hits { // every bit of a jumbo frame, both ways, in three classes
		h := &merged.Hits[i]
		h.Kind, h.DSCP = api.Corruption, uint8(i)
		for n := range 16 * 8900 {
			h.Flips = append(h.Flips, api.Flip{Layer: "payload", Offset: n / 16, Bit: uint8(n % 8), Value: uint8(n / 8 % 2), Count: 1000})
		}
	}
	merged.Replaces = []api.IDRange{{First: api.ReportID{Run: 1, N: 1}, Last: 100}}
	s.held = s.ids.issue(merged)
	batch := s.Next()
	if batch = append(batch, s.Rest(batch)...); len(batch[len(batch)-1].Replaces) == 0 {
		t.Error("a part of a merged report is saved before the ids")
	}
}
