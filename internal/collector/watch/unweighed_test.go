package watch

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

func TestTheTimeOfReportsThatWerePrunedUnreadIsNeverClean(t *testing.T) {
	for located, want := range []string{"unknown; analysis_behind 85-110", "clean"} {
		r := newRig(t, leafSpine())
		upload := func(n uint64, at api.Instant) {
			records := store.Records{}.Append(api.ReportID{Run: 1, N: n}, "a1", []byte{0xa0})
			r.must(r.db.Update(func(tx *kv.Tx) error { return store.Apply(tx, store.Pack([]store.Records{records}).Command(at)) }))
		}
		r.runTo(100)
		r.save()
		upload(1, r.Now)
		upload(2, r.Now+10e6)
		r.change(store.Change{Located: uint64(located), Prune: &store.Prune{
			Retention: store.Retention{ReportBytes: 1 << 20}, ReportsBefore: r.Now + 1,
		}})
		var notes map[string][]byte
		r.must(r.db.View(func(tx *kv.Tx) (err error) { notes, err = GapOfPruned(tx); return err }))
		r.change(store.Change{Notes: notes})
		r.runTo(200)
		r.want("a1 a2", 50, 150, want)
		r.want("a1 a2", 120, 150, "clean")
	}
}
