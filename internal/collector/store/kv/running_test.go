package kv

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	check "dropsight/internal/must"
)

var damages = flag.Int("damages", 200, "how many ways to damage an open file")

const keySpace = 6000

// model is what a file must hold.
type model map[string]string

// wideKey is long, so that a small file has three levels.
func wideKey(n uint64) []byte { return append(Key("k", n), make([]byte, 60)...) }

// change makes some random changes, among them runs of deletions that empty pages, and reads around them.
func (m model) change(tx *Tx, r *rand.Rand, count int) error {
	for range count {
		n := r.Uint64N(keySpace)
		switch r.IntN(50) {
		case 0:
			for i := range r.Uint64N(80) {
				tx.Delete(wideKey(n + i))
				delete(m, string(wideKey(n+i)))
			}
		case 1:
			m[string(wideKey(n))] = string(bytes.Repeat([]byte{byte(n)}, 9000))
			tx.Put(wideKey(n), []byte(m[string(wideKey(n))]))
		default:
			m[string(wideKey(n))] = fmt.Sprint(r.Uint64())
			tx.Put(wideKey(n), []byte(m[string(wideKey(n))]))
		}
		if err := m.compare(tx, n, 1, 3); err != nil {
			return err
		}
	}
	return nil
}

// compare reads a key, and so many records from it on, up or down.
func (m model) compare(tx *Tx, from uint64, step, count int) error {
	if got, want := string(tx.Get(wideKey(from))), m[string(wideKey(from))]; got != want {
		return fmt.Errorf("key %d holds %.20q, not %.20q", from, got, want)
	}
	records, n := tx.Ascend(nil, wideKey(from)), int(from)
	if step < 0 {
		records, n = tx.Descend(nil, wideKey(from)), n-1
	}
	next := func() string {
		for ; n >= 0 && n < keySpace; n += step {
			if key := string(wideKey(uint64(n))); m[key] != "" {
				n += step
				return key
			}
		}
		return ""
	}
	for key, value := range records {
		if want := next(); string(key) != want || string(value) != m[want] {
			return fmt.Errorf("a scan from %d met %.9x instead of %.9x", from, key, want)
		}
		if count--; count == 0 {
			return nil
		}
	}
	if key := next(); key != "" {
		return fmt.Errorf("a scan from %d ended before %.9x", from, key)
	}
	return nil
}

// grown returns the bytes of a file with three levels, what it holds, and its live pages.
func grown(t *testing.T) (file []byte, m model, pages []uint64) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "db")
	db, m, r := check.Get(Open(path)), model{}, rand.New(rand.NewPCG(5, 6))
	defer db.Close()
	for range 2 {
		if err := db.Update(func(tx *Tx) error { return m.change(tx, r, 2500) }); err != nil {
			t.Fatal(err)
		}
	}
	_ = db.View(func(tx *Tx) error {
		tx.scout.walk(func(id uint64, _ []byte) page {
			p := tx.scout.checked(id)
			if pages = append(pages, id); !p.leaf() { // branches are few, and matter most
				pages = append(pages, id, id, id, id, id, id)
			}
			return p
		})
		return nil
	})
	return check.Get(os.ReadFile(path)), m, append(pages, 0, 0, 1, 1)
}

func TestDamageUnderAnOpenFileIsFoundOrHarmless(t *testing.T) {
	sound, saved, pages := grown(t)
	path, r, found := filepath.Join(t.TempDir(), "db"), rand.New(rand.NewPCG(7, 8)), 0
	for i := range *damages {
		_ = os.Remove(path)
		file := check.Get(os.Create(path))
		check.Get(file.Write(sound))
		db, m := check.Get(Open(path)), maps.Clone(saved)
		db.bolt.NoSync = true
		start := int64(pages[r.IntN(len(pages))]) * pageSize
		switch at := start + r.Int64N([]int64{16, 100, pageSize}[i%3]); i % 10 {
		case 0:
			check.Get(file.WriteAt(make([]byte, pageSize), start))
		case 1:
			check.Get(file.WriteAt(sound[pages[r.IntN(len(pages))]*pageSize:][:pageSize], start))
		default:
			check.Get(file.WriteAt([]byte{sound[at] ^ 1<<r.IntN(8)}, at))
		}
		file.Close()

		// What is read must be right at once, and not only once the transaction has ended.
		var err error
		next := m
		for round := 0; round < 12 && err == nil; round++ {
			if (i+round)%2 == 0 {
				err = db.View(func(tx *Tx) error {
					return note(t, i, m.compare(tx, r.Uint64N(keySpace), 1-2*r.IntN(2), 400))
				})
				continue
			}
			next = maps.Clone(m)
			if err = db.Update(func(tx *Tx) error { return note(t, i, next.change(tx, r, 30)) }); err == nil {
				m = next
			}
		}
		if err == nil {
			err = db.View(func(tx *Tx) error { return note(t, i, m.compare(tx, 0, 1, -1)) })
		}
		if errors.Is(err, ErrCorrupt) {
			found++
		} else if err != nil {
			t.Fatalf("damage %d: %v", i, err)
		}
		db.Close()
		if db, err = Open(path); err == nil {
			if got := contents(t, db); !maps.Equal(got, m) && !maps.Equal(got, next) {
				t.Fatalf("damage %d: the file opens again, with other contents", i)
			}
			db.Close()
		} else if !errors.Is(err, ErrCorrupt) {
			t.Fatalf("damage %d: %v", i, err)
		}
	}
	if found < *damages/2 {
		t.Errorf("only %d of %d were found", found, *damages)
	}
}

func note(t *testing.T, damage int, err error) error {
	if err != nil {
		t.Errorf("damage %d: %v", damage, err)
	}
	return err
}

func TestReadersAndWritersOfASoundFileSeeNoDamage(t *testing.T) {
	db, m, r := check.Get(Open(filepath.Join(t.TempDir(), "db"))), model{}, rand.New(rand.NewPCG(9, 10))
	defer db.Close()
	db.bolt.NoSync = true
	var readers sync.WaitGroup
	done := make(chan struct{})
	for range 2 {
		readers.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					if err := db.Verify(); err != nil {
						t.Error(err)
						return
					}
				}
			}
		})
	}
	for round := range 150 {
		err := db.Update(func(tx *Tx) error {
			if round%50 < 40 {
				return m.change(tx, r, round%50*10)
			}
			// The tree shrinks to nothing, and grows again.
			keys := slices.Sorted(maps.Keys(m))
			for _, key := range keys[:len(keys)-len(keys)*(49-round%50)/30] {
				tx.Delete([]byte(key))
				delete(m, key)
			}
			return nil
		})
		if err != nil {
			t.Errorf("round %d: %v", round, err)
		}
	}
	close(done)
	readers.Wait()
}

func TestABitThatFlipsInAValueWhileItIsReadFailsTheTransaction(t *testing.T) {
	for _, size := range []int{100, 3 * pageSize} {
		path, value := filepath.Join(t.TempDir(), "db"), append(make([]byte, size), "marker"...)
		db := check.Get(Open(path))
		if err := db.Update(func(tx *Tx) error { tx.Put(Key("k"), value); return nil }); err != nil {
			t.Fatal(err)
		}
		file := check.Get(os.OpenFile(path, os.O_RDWR, 0))
		at := bytes.Index(check.Get(os.ReadFile(path)), []byte("marker"))
		if err := db.View(func(tx *Tx) error {
			tx.Get(Key("k"))
			_, err := file.WriteAt([]byte("M"), int64(at))
			return err
		}); !errors.Is(err, ErrCorrupt) {
			t.Errorf("%d bytes: %v", size, err)
		}
		file.Close()
		db.Close()
	}
}

func TestAFileThatIsCutShortFailsItsTransactionsAndCloses(t *testing.T) {
	sound, m, _ := grown(t)
	for _, size := range []int64{0, 3 * pageSize} {
		path := filepath.Join(t.TempDir(), "db")
		_ = os.WriteFile(path, sound, 0o600)
		db := check.Get(Open(path))
		_ = os.Truncate(path, size) // reading the rest faults, as after a read error
		if err := db.Update(func(tx *Tx) error { return m.compare(tx, 0, 1, -1) }); !errors.Is(err, ErrCorrupt) {
			t.Errorf("cut to %d: %v", size, err)
		}
		db.Close()
	}
}

func TestAReadErrorCountsAsDamage(t *testing.T) {
	for errno, want := range map[syscall.Errno]bool{syscall.EIO: true, syscall.EUCLEAN: true, syscall.ENOMEM: false} {
		if err := unreadable(&os.PathError{Op: "read", Err: errno}); errors.Is(err, ErrCorrupt) != want {
			t.Errorf("%v: got %v", errno, err)
		}
	}
}
