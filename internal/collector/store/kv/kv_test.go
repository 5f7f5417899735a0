package kv

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func contents(t *testing.T, db *DB) map[string]string {
	t.Helper()
	all := map[string]string{}
	if err := db.View(func(tx *Tx) error {
		for key, value := range tx.Ascend(nil, nil) {
			all[string(key)] = string(value)
		}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return all
}

// churn returns a copy of a file that has seen random changes, and what that holds.
func churn(t *testing.T) ([]byte, map[string]string) {
	t.Helper()
	db, err := Open(filepath.Join(t.TempDir(), "db"))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	r, want := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for range 5 {
		if err := db.Update(func(tx *Tx) error {
			for range 300 {
				key := Key("k", r.Uint64N(500))
				if r.IntN(4) == 0 {
					tx.Delete(key)
					delete(want, string(key))
				} else {
					want[string(key)] = fmt.Sprint(r.Perm(r.IntN(20)))
					tx.Put(key, []byte(want[string(key)]))
				}
			}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	var file bytes.Buffer
	if err := db.View(func(tx *Tx) error { _, err := tx.WriteTo(&file); return err }); err != nil {
		t.Fatal(err)
	}
	return file.Bytes(), want
}

func TestDamageIsFoundOrHarmless(t *testing.T) {
	file, want := churn(t)
	path, r, found := filepath.Join(t.TempDir(), "db"), rand.New(rand.NewPCG(3, 4)), 0
	for i := range 1500 {
		damaged := slices.Clone(file)
		at, page := r.IntN(len(file)), r.IntN(len(file)/4096)*4096
		switch i % 5 {
		case 0:
			damaged[at] ^= 1 << r.IntN(8)
		case 1: // page headers and their offsets
			damaged[page+r.IntN(64)] ^= 1 << r.IntN(8)
		case 2:
			clear(damaged[page : page+4096])
		case 3:
			copy(damaged[page:page+4096], file[at/4096*4096:])
		case 4:
			damaged = damaged[:at]
		}
		_ = os.Remove(path)
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		db, err := Open(path)
		if errors.Is(err, ErrCorrupt) {
			found++
			continue
		} else if err != nil {
			t.Fatalf("damage %d: %v", i, err)
		}
		if !maps.Equal(contents(t, db), want) {
			t.Fatalf("damage %d changed the contents unnoticed", i)
		}
		db.Close()
	}
	if found < 300 {
		t.Errorf("only %d of the damaged files were refused", found)
	}
}

func TestDamageUnderAnOpenFileFailsTheRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "db")
	db, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if err := db.Update(func(tx *Tx) error { tx.Put(Key("k"), []byte("precious")); return nil }); err != nil {
		t.Fatal(err)
	}
	file, _ := os.ReadFile(path)
	if err := os.WriteFile(path, bytes.ReplaceAll(file, []byte("precious"), []byte("previous")), 0o600); err != nil {
		t.Fatal(err)
	}
	err = db.View(func(tx *Tx) error { return fmt.Errorf("read %q", tx.Get(Key("k"))) })
	if !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v, want ErrCorrupt", err)
	}
}

func TestReceiveKeepsOnlyASoundCopy(t *testing.T) {
	file, want := churn(t)
	path := filepath.Join(t.TempDir(), "db")
	if err := Receive(path, bytes.NewReader(file[:9000])); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("a cut copy: %v", err)
	}
	if _, err := os.Stat(path); err == nil {
		t.Fatal("the cut copy was kept")
	}
	if err := Receive(path, bytes.NewReader(file)); err != nil {
		t.Fatal(err)
	}
	db, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	var down []string
	_ = db.View(func(tx *Tx) error {
		for key := range tx.Descend(Key("k"), Key("l")) {
			down = append(down, string(key))
		}
		return nil
	})
	if slices.Reverse(down); !slices.Equal(down, slices.Sorted(maps.Keys(want))) {
		t.Error("Descend does not list the keys that were written")
	}
}

func TestABugInATransactionIsNotTakenForDamage(t *testing.T) {
	db, err := Open(filepath.Join(t.TempDir(), "db"))
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	err = db.Update(func(tx *Tx) error {
		tx.Put(Key("k"), []byte("short"))
		for _, value := range tx.Ascend(nil, nil) {
			Number(value)
		}
		return nil
	})
	if !errors.Is(err, ErrPanic) || errors.Is(err, ErrCorrupt) || len(contents(t, db)) > 0 {
		t.Errorf("got %v, and the file holds %v", err, contents(t, db))
	}
}
