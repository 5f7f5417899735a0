package kv

import (
	"iter"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
)

func TestATransactionReadsItsOwnChangesInOrder(t *testing.T) {
	db, err := Open(filepath.Join(t.TempDir(), "db"))
	must(err)
	defer db.Close()
	random, model := rand.New(rand.NewPCG(1, 2)), map[uint64]uint64{}
	compare := func(records iter.Seq2[[]byte, []byte], want []uint64) {
		var got []uint64
		for key, value := range records {
			if got = append(got, Number(key)); Number(value) != model[Number(key)] {
				t.Errorf("key %d has a stale value", Number(key))
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	for round := range 20 {
		must(db.Update(func(tx *Tx) error {
			for range 100 {
				n, from := random.Uint64N(500), random.Uint64N(520)
				model[n] = random.Uint64()
				tx.Put(Key("k", n), make([]byte, 300), Key("", model[n]))
				for i := range uint64(round % 2 * 3) {
					delete(model, from+i)
					tx.Delete(Key("k", from+i))
				}
				keys := slices.Sorted(maps.Keys(model))
				at, _ := slices.BinarySearch(keys, from)
				compare(tx.Ascend(Key("k"), Key("k", from)), keys[at:])
				if round%2 == 0 {
					slices.Reverse(keys[:at])
					compare(tx.Descend(Key("k"), Key("k", from)), keys[:at])
				}
			}
			return nil
		}))
		must(db.Verify())
	}
}
