package store

import (
	"path/filepath"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/must"
)

func TestAnAbandonedUploadLeavesNothingAndSavesNothing(t *testing.T) {
	db := must.Get(kv.Open(filepath.Join(t.TempDir(), "state.db")))
	defer db.Close()
	must.Do(db.Update(func(tx *kv.Tx) error {
		send := func(at time.Duration, records Records) Totals {
			must.Do(Apply(tx, Pack([]Records{records}).Command(api.Instant(1).Add(at))))
			return must.Get(ReadTotals(tx))
		}
		part := func(n int) Records {
			records := Records{}.Append(api.ReportID{Run: 1, N: uint64(n)}, "a", must.Get(api.Marshal(api.Report{})))
			return records.Stage(api.Part{Upload: 7, N: n, Of: 2})
		}
		send(0, part(1))
		if totals := send(stagedFor, nil); totals.StagedBytes == 0 {
			t.Error("the part went too early")
		}
		if totals := send(stagedFor+time.Second, nil); totals.StagedBytes != 0 {
			t.Errorf("%d bytes remain", totals.StagedBytes)
		}
		if totals := send(stagedFor+time.Second, part(2)); totals.Seq != 0 || UploadSaved(tx, 7) {
			t.Error("the last part was saved without the first")
		}
		return nil
	}))
}

func TestAPartThatIsNotFramedWellIsRefused(t *testing.T) {
	if Pack([]Records{Records("short").Stage(api.Part{Upload: 1, N: 1, Of: 1})}).Check() == nil {
		t.Error("it passes the check")
	}
}
