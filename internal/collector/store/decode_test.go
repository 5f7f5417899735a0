package store

import (
	"os"
	"slices"
	"testing"
	"unsafe"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/must"
)

func (f *fixture) save(records Records) {
	f.must(f.db.Update(func(tx *kv.Tx) error { return Apply(tx, Pack([]Records{records}).Command(f.now)) }))
}

func TestAPageOfReportsIsBoundedByItsMemory(t *testing.T) {
	const allHits = 1 << 19
	for _, hits := range []int{1 << 8, 1 << 16} {
		f, report := newFixture(t), api.Report{Hits: slices.Repeat([]api.Hit{{Trains: 1}}, hits)}
		forms := [][]byte{Compact(report, 0), must.Get(api.Marshal(&report))}
		var records Records
		for n := range allHits / hits {
			records = records.Append(api.ReportID{Run: 1, N: uint64(n + 1)}, "a", forms[n%8/7])
		}
		f.save(records)
		var q ReportQuery
		for more := true; more; {
			var page []api.SavedReport
			f.view(func(tx *kv.Tx) (err error) { page, more, err = Reports(tx, q); return err })
			if memory := len(page) * hits * int(unsafe.Sizeof(api.Hit{})); memory > 2*PageMemory {
				t.Fatalf("a page of reports with %d hits takes %d MiB", hits, memory>>20)
			}
			for _, r := range page {
				if q.After++; r.Seq != q.After || len(r.Hits) != hits {
					t.Fatalf("report %d has the number %d, and %d hits", q.After, r.Seq, len(r.Hits))
				}
			}
		}
		if int(q.After) != allHits/hits {
			t.Errorf("the pages have %d of %d reports", q.After, allHits/hits)
		}
	}
}

func BenchmarkAPageOfReports(b *testing.B) {
	f, body := newFixture(b), record(must.Get(os.ReadFile("testdata/format8.record"))).body()
	var records Records
	for n := range 2000 {
		records = records.Append(api.ReportID{Run: 1, N: uint64(n + 1)}, "a", body)
	}
	f.save(records)
	for b.Loop() {
		f.view(func(tx *kv.Tx) error { _, _, err := Reports(tx, ReportQuery{}); return err })
	}
}
