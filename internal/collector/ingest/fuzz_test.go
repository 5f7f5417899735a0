package ingest

import (
	"cmp"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/must"
)

// A report that is saved and cannot be read would stop every leader's analysis at that report.
func FuzzAnUploadThatIsTakenCanBeSavedAndListed(f *testing.F) {
	var report api.Report // with every field
	if err := json.Unmarshal(must.Get(os.ReadFile("../store/testdata/format8.json")), &report); err != nil {
		f.Fatal(err)
	}
	random, upload := rand.New(rand.NewPCG(1, 1)), api.Upload{Reports: []api.Report{report}}
	for isCBOR, body := range [][]byte{must.Get(json.Marshal(upload)), must.Get(api.Marshal(upload))} {
		f.Add(body, isCBOR == 1)
		for range 300 {
			damaged := slices.Clone(body)
			damaged[random.IntN(len(body))] ^= 1 << random.IntN(8)
			f.Add(damaged, isCBOR == 1)
		}
	}
	db := must.Get(kv.Open(filepath.Join(f.TempDir(), "state.db")))
	f.Cleanup(func() { db.Close() })
	f.Fuzz(func(t *testing.T, body []byte, isCBOR bool) {
		for _, compactly := range []bool{false, true} {
			if u, err := parse(body, isCBOR, compactly, func(*api.Report) error { return nil }); err == nil {
				saveAndList(t, db, u)
			}
		}
	})
}

// saveAndList leaves the store as it was.
func saveAndList(t *testing.T, db *kv.DB, u Upload) {
	packed := store.Pack([]store.Records{u.Records, u.Retired})
	if err := packed.Check(); err != nil {
		t.Fatal(err)
	}
	var page []api.SavedReport
	err := db.Update(func(tx *kv.Tx) (err error) {
		if err = store.Apply(tx, packed.Command(1)); err == nil {
			page, _, err = store.Reports(tx, store.ReportQuery{})
		}
		return cmp.Or(err, errRolledBack)
	})
	if !errors.Is(err, errRolledBack) || len(page) == 0 && u.Count > 0 {
		t.Fatalf("%d of %d reports are listed: %v", len(page), u.Count, err)
	}
	if _, err := json.Marshal(page); err != nil {
		t.Fatal(err)
	}
}

var errRolledBack = errors.New("rolled back")
