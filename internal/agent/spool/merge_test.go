package spool

import (
	"math/rand/v2"
	"net/netip"
	"os"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

// collectors keep the first report of each id, and count how often each marked flip was saved.
type collectors struct {
	known map[api.ReportID]bool
	marks map[int]int
}

// take saves one upload, and reports whether there was one.
func (c collectors) take(s *Spool) bool {
	batch := s.Next()
	batch = append(batch, s.Rest(batch)...)
	for _, r := range batch {
		for _, h := range r.Hits {
			for _, f := range h.Flips {
				if !c.known[r.ID] {
					c.marks[f.Offset] += f.Count
				}
			}
		}
		c.known[r.ID] = true
		for _, ids := range r.Replaces {
			for id := ids.First; id.N <= ids.Last; id.N++ {
				c.known[id] = true
			}
		}
	}
	s.Acknowledged(batch)
	return len(batch) > 0
}

func TestRollbacksAtRandomMomentsSaveEachReportOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		rng, c := rand.New(rand.NewPCG(seed, 0)), collectors{map[api.ReportID]bool{}, map[int]int{}}
		var s *Spool
		marks := 0
		cutOff := func(dir string, runs int) {
			for range runs {
				if s != nil {
					crash(s)
				}
				s = must.Get(Open(dir))
				s.disk.sync = func(*os.File) error { return nil }
				for range 40 + rng.IntN(100) {
					marks++
					r := dense(time.Duration(marks) * time.Second)
					r.Hits[0].Flips = []api.Flip{{Offset: marks, Count: 1}}
					s.Add(r)
				}
			}
		}
		dir, backup := t.TempDir(), t.TempDir()
		cutOff(dir, 2+rng.IntN(4))
		must.Do(os.CopyFS(backup, os.DirFS(dir)))
		copied := marks
		cutOff(dir, rng.IntN(3))
		for range 1 + seed%3 {
			c.take(s)
		}
		rolledBack := marks
		cutOff(backup, 3+rng.IntN(3))
		for c.take(s) {
		}
		crash(s)
		for mark := 1; mark <= marks; mark++ {
			wentWithTheDisk := copied < mark && mark <= rolledBack
			if n := c.marks[mark]; n > 1 || n == 0 && !wentWithTheDisk {
				t.Fatalf("seed %d: report %d was saved %d times", seed, mark, n)
			}
		}
	}
}

func TestThousandsOfRunsStillFit(t *testing.T) {
	t.Parallel()
	for runs, apart := range map[int]bool{4000: true, 12000: false} {
		var held []entry
		for run := range runs {
			r := report(time.Duration(run)*time.Second, 3)
			r.Tallies = []api.Tally{{Addr: netip.IPv6Loopback(), Sent: []api.Span{{From: r.At, Until: r.At + 1}}}}
			held = append(held, newEntry(r, api.ReportID{Run: uint64(run), N: 1}))
		}
		held = shrinkEarlier(nil, held, new(newIssuer()))
		losses := harmed(reportsOf(held)...)
		if sizeOf(held) > maxLeft || losses != 3*runs || (len(held) == runs) != apart {
			t.Errorf("%d runs leave %d reports of %d bytes, with %d losses", runs, len(held), sizeOf(held), losses)
		}
	}
}
