package kv

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	check "dropsight/internal/must"
)

// BenchmarkFile leaves out the wait for the disk. The file has 200,000 small records and 4,000 of 16 kB.
func BenchmarkFile(b *testing.B) {
	const small, large = 200_000, 4000
	path, r := filepath.Join(b.TempDir(), "db"), rand.New(rand.NewPCG(1, 2))
	db := check.Get(Open(path))
	db.bolt.NoSync = true
	check.Do(db.Update(func(tx *Tx) error {
		for n := range uint64(small) {
			tx.Put(Key("d", n, n), Key("", n))
		}
		for n := range uint64(large) {
			tx.Put(Key("r", n), make([]byte, 16<<10))
		}
		return nil
	}))
	run := func(name string, transact func(func(*Tx) error) error, do func(*Tx)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				check.Do(transact(func(tx *Tx) error { do(tx); return nil }))
			}
		})
	}
	scan := func(prefix string) func(*Tx) {
		return func(tx *Tx) {
			for range tx.Ascend(Key(prefix), Key(prefix)) { //nolint:revive // reading is the work
			}
		}
	}
	run("get", db.View, func(tx *Tx) { n := r.Uint64N(small); tx.Get(Key("d", n, n)) })
	run("scan-small", db.View, scan("d"))
	run("scan-large", db.View, scan("r"))
	run("write-500", db.Update, func(tx *Tx) {
		for range 500 {
			n := r.Uint64N(small)
			tx.Delete(Key("d", n, n))
			tx.Put(Key("d", n, n), Key("", n))
		}
	})
	db.Close()
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			check.Do(Check(path))
		}
	})
}
