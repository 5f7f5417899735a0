package store

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/must"
)

// apply applies each batch as a command of its own, all in one transaction.
func (f *fixture) apply(batches ...Records) (totals Totals) {
	f.must(f.db.Update(func(tx *kv.Tx) (err error) {
		for _, batch := range batches {
			f.must(Apply(tx, Pack([]Records{batch}).Command(f.now)))
		}
		totals, err = ReadTotals(tx)
		return err
	}))
	return totals
}

// bare returns empty reports, with the ids first, first+step and so on.
func bare(run uint64, first, step, count int) (records Records) {
	for i := range count {
		records = records.Append(api.ReportID{Run: run, N: uint64(first + i*step)}, "a", []byte{0xa0})
	}
	return records
}

// cpuTime is what work costs the process, however busy the machine is.
func cpuTime(work func()) time.Duration {
	var before, after syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	work()
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() - before.Utime.Nano())
}

func TestTheOrderOfIDsDoesNotMakeApplySlow(t *testing.T) {
	const n = 100_000
	f := newFixture(t)
	inOrder := cpuTime(func() { f.apply(bare(1, 2, 2, n)) })
	var fallingRuns []Records
	for run := range uint64(100) {
		fallingRuns = append(fallingRuns, bare(1000-run, 2, 2, n/100))
	}
	for name, batches := range map[string][]Records{
		"falling ids":            {bare(2, 2*n, -2, n)},
		"falling runs":           fallingRuns,
		"gaps filled from above": {bare(1, 2*n-1, -2, n), bare(0, 2, 2, n/10)},
	} {
		if took := cpuTime(func() { f.apply(batches...) }); took > 10*inOrder+time.Second {
			t.Errorf("%s take %v, and rising ids %v", name, took, inOrder)
		}
	}
}

// Members of other versions apply the same log, so the stored ranges must be the only ones that do not touch.
func TestIDsInAnyOrderAreSavedOnceAndStoredAsTheFewestRanges(t *testing.T) {
	f, random, known := newFixture(t), rand.New(rand.NewPCG(1, 2)), map[api.ReportID]bool{}
	var saved uint64
	for range 40 {
		var batch Records
		for range 30 {
			id := api.ReportID{Run: random.Uint64N(4), N: 1 + random.Uint64N(400)}
			last := id.N
			if random.IntN(8) == 0 {
				last += random.Uint64N(20)
				batch = batch.Retire(api.IDRange{First: id, Last: last})
			} else if batch = batch.Append(id, "a", []byte{0xa0}); !known[id] {
				saved++
			}
			for ; id.N <= last; id.N++ {
				known[id] = true
			}
		}
		var got, want []idRange
		for i := range uint64(4 * 500) {
			switch run, n := i/500, i%500; {
			case !known[api.ReportID{Run: run, N: n}]:
			case known[api.ReportID{Run: run, N: n - 1}]:
				want[len(want)-1].last = n
			default:
				want = append(want, idRange{run, n, n})
			}
		}
		totals := f.apply(batch)
		f.view(func(tx *kv.Tx) error {
			for r, ok := storedRange(tx, kv.Key(idTable)); ok; r, ok = storedRange(tx, append(r.key(), 0)) {
				got = append(got, r)
			}
			return nil
		})
		if totals.Seq != saved || !slices.Equal(got, want) {
			t.Fatalf("%d reports in %v, want %d in %v", totals.Seq, got, saved, want)
		}
	}
}
