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
			return records.Stage(api.Part{Upload: 7, N: n, Of: 2}, Format)
		}
		send(0, part(1))
		if totals := send(stagedFor, nil); totals.StagedBytes == 0 {
			t.Error("the part went too early")
		}
		if totals := send(stagedFor+time.Second, nil); totals.StagedBytes != 0 {
			t.Errorf("%d bytes remain", totals.StagedBytes)
		}
		if totals := send(stagedFor+time.Second, part(2)); totals.Seq != 0 || ReceiptOf(tx, 7) != Incomplete {
			t.Error("the last part was saved without the first")
		}
		return nil
	}))
}

func TestAPartThatIsNotFramedWellIsRefused(t *testing.T) {
	if Pack([]Records{Records("short").Stage(api.Part{Upload: 1, N: 1, Of: 1}, Format)}).Check() == nil {
		t.Error("it passes the check")
	}
}

// inParts returns the batches of an upload.
func inParts(upload uint64, format int, parts ...Records) (batches []Records) {
	for i, records := range parts {
		batches = append(batches, records.Stage(api.Part{Upload: upload, N: i + 1, Of: len(parts)}, format))
	}
	return batches
}

func (f *fixture) receipt(upload uint64) (r Receipt) {
	f.view(func(tx *kv.Tx) error { r = ReceiptOf(tx, upload); return nil })
	return r
}

func TestAnUploadPastTheLimitIsRefusedUnlessAnOlderMemberSavesIt(t *testing.T) {
	f, parts := newFixture(t), []Records{bare(1, 1, 1, MaxUploadRecords), bare(2, 1, 1, 1)}
	if totals := f.apply(inParts(7, Format7, parts...)...); totals.Seq != 0 || f.receipt(7) != TooLarge {
		t.Errorf("%d reports are saved, with the receipt %q", totals.Seq, f.receipt(7))
	}
	if totals := f.apply(inParts(8, Format6, parts...)...); totals.Seq != MaxUploadRecords+1 || f.receipt(8) != Saved {
		t.Errorf("in format 6, %d reports are saved", totals.Seq)
	}
}

func TestAReusedUploadIDSavesItsNewReports(t *testing.T) {
	f := newFixture(t)
	first := inParts(7, Format7, bare(1, 1, 1, 2), bare(1, 3, 1, 2))
	if totals := f.apply(first[0], first[1], first[0], first[1]); totals.Seq != 4 || f.receipt(7) != Saved {
		t.Errorf("after a repeat, %d reports are saved, with the receipt %q", totals.Seq, f.receipt(7))
	}
	second := inParts(7, Format7, bare(2, 1, 1, 2), bare(2, 3, 1, 2))
	if f.apply(second[1]); f.receipt(7) != Incomplete {
		t.Error("the old receipt vouches for a new last part")
	}
	if totals := f.apply(second...); totals.Seq != 8 || f.receipt(7) != Saved {
		t.Errorf("%d reports are saved, with the receipt %q", totals.Seq, f.receipt(7))
	}
}

func TestAnUploadThatStartsAgainAsItsPartsExpireIsSaved(t *testing.T) {
	f := newFixture(t)
	parts := inParts(7, Format7, bare(1, 1, 1, 1), bare(1, 2, 1, 1), bare(1, 3, 1, 1))
	send := func(after time.Duration, part int) Totals {
		f.now = f.now.Add(after)
		return f.apply(nil, parts[part])
	}
	send(0, 0)
	send(4*time.Second, 1)
	if send(stagedFor-2*time.Second, 2); f.receipt(7) != Incomplete {
		t.Fatal("the first part has not expired")
	}
	send(time.Second, 0)
	send(time.Second, 1)
	if totals := send(time.Second, 2); totals.Seq != 3 {
		t.Errorf("%d reports are saved: a part went when its earlier copy was due to", totals.Seq)
	}
}

func TestOnlyUnfinishedAndRecentUploadsAreUnderWay(t *testing.T) {
	f := newFixture(t)
	upload := func(id uint64) []Records { return inParts(id, Format7, bare(id, 1, 1, 1), bare(id, 2, 1, 1)) }
	f.apply(upload(1)[0])
	f.now = 10
	f.apply(upload(2)[0], upload(3)[0], upload(4)[0], upload(4)[1])
	f.now = 20
	f.apply(upload(3)[1])
	f.view(func(tx *kv.Tx) error {
		if n := UploadsUnderWay(tx, 5); n != 1 {
			t.Errorf("%d are under way", n)
		}
		return nil
	})
}

func TestACopyOfAPartInTheLastPartsBatchLeavesTheReceipt(t *testing.T) {
	db := must.Get(kv.Open(filepath.Join(t.TempDir(), "state.db")))
	defer db.Close()
	must.Do(db.Update(func(tx *kv.Tx) error {
		for copied := range uint64(2) {
			upload, body := copied+1, must.Get(api.Marshal(api.Report{}))
			report := func(n uint64) Records { return Records{}.Append(api.ReportID{Run: upload, N: n}, "a", body) }
			parts := inParts(upload, Format, report(1), report(2))
			must.Do(Apply(tx, Pack(append(parts, parts[copied])).Command(1)))
			if totals := must.Get(ReadTotals(tx)); totals.Seq != 2*upload || ReceiptOf(tx, upload) != Saved {
				t.Errorf("with part %d twice, %d reports are saved, and the receipt is %q", copied+1, totals.Seq, ReceiptOf(tx, upload))
			}
		}
		return nil
	}))
}
