package spool

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/must"
)

// powerDisk remembers how much of each file was synced.
type powerDisk struct {
	synced int64
	full   bool
}

func (p *powerDisk) sync(f *os.File) error {
	if p.full {
		return full(f)
	}
	p.synced = must.Get(f.Stat()).Size()
	return nil
}

// cut loses a random part of what was not synced.
func (p *powerDisk) cut(s *Spool, rng *rand.Rand) {
	if info, err := os.Stat(s.disk.path(logFile)); err == nil && info.Size() > p.synced {
		must.Do(os.Truncate(s.disk.path(logFile), p.synced+rng.Int64N(info.Size()-p.synced+1)))
	}
	crash(s)
}

// Under power cuts, lost acknowledgements and a disk that fills, a collector that keeps each id once must end up
// with every loss that was on disk, none twice, and never two versions of one report.
func TestRandomFaultsLoseAndRepeatNothing(t *testing.T) {
	for seed := range uint64(6) {
		rng, dir, power := rand.New(rand.NewPCG(seed, 0)), t.TempDir(), new(powerDisk)
		open := func() *Spool {
			s := must.Get(Open(dir))
			s.disk.sync, power.synced, power.full = power.sync, int64(s.disk.size), false
			return s
		}
		s, saved := open(), map[api.ReportID][]byte{}
		// Each step marks its evidence with a flip, which any merge keeps.
		delivered, durable := map[int]int{}, map[int]bool{}
		send := func() []api.Report {
			batch := s.Next()
			for _, r := range batch {
				data := must.Get(api.Marshal(r))
				if before, ok := saved[r.ID]; ok && !bytes.Equal(before, data) {
					t.Fatalf("seed %d: report %s changed", seed, r.ID)
				} else if !ok {
					saved[r.ID] = data
					for _, h := range r.Hits {
						for _, f := range h.Flips {
							delivered[f.Offset] += f.Count
						}
					}
				}
			}
			return batch
		}
		for step := range 400 {
			switch n := rng.IntN(100); {
			case n < 80:
				r := report(time.Duration(step)*time.Second, 250)
				r.Hits[0].Flips = []api.Flip{{Offset: step, Count: 1}}
				s.Add(r)
				durable[step] = s.Err() == nil
			case n < 85:
				send()
			case n < 93:
				s.Acknowledged(send())
			case n < 96:
				power.cut(s, rng)
				s = open()
			default:
				power.full, s.retryAt = seed%2 == 1 && !power.full, 0
			}
		}
		for s.Len() > 0 {
			s.Acknowledged(send())
		}
		crash(s)
		for step, onDisk := range durable {
			if n := delivered[step]; n > 1 || onDisk && n == 0 {
				t.Errorf("seed %d: the evidence of step %d arrived %d times", seed, step, n)
			}
		}
	}
}
