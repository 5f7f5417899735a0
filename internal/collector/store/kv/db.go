// Package kv is an ordered key-value file that notices when it is damaged.
//
// bbolt gives transactions but checksums only its meta pages. Here every value also carries a checksum
// of its key and itself, and the file carries the sum of those, so a changed, lost or revived record all show
// when the file is opened. From then on, each page is held to a checksum in memory whenever it is used.
package kv

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// ErrCorrupt means that a file does not hold what was written to it.
var ErrCorrupt = errors.New("the file is corrupt")

// ErrPanic means that the code in a transaction panicked. The file is sound and unchanged.
var ErrPanic = errors.New("a bug in dropsight")

// mapSize is address space, not memory. While a file is smaller, a long read never holds up a write.
const mapSize = 32 << 30

var bucketName = []byte("dropsight")

// DB is one file. It is safe for concurrent use. Once it has met damage, every transaction fails.
type DB struct {
	bolt    *bolt.DB
	file    *os.File
	ledger  *ledger
	damaged atomic.Pointer[error]
}

// Open checks the whole file at path and opens it. A missing file is created.
func Open(path string) (*DB, error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := create(path); err != nil {
			return nil, err
		}
	}
	// To open a file for writing, bbolt walks it unguarded.
	checked, err := OpenReadOnly(path)
	if err != nil {
		return nil, err
	}
	db := &DB{file: checked.file, ledger: checked.ledger}
	if err = checked.bolt.Close(); err == nil {
		db.bolt, err = openBolt(path, false)
	}
	if err != nil {
		db.file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return db, nil
}

// Check reads the whole file at path. It returns an error that wraps ErrCorrupt if anything in it is wrong or unreadable.
func Check(path string) error {
	db, err := OpenReadOnly(path)
	if err != nil {
		return err
	}
	return db.Close()
}

// OpenReadOnly checks the whole file at path and opens it.
func OpenReadOnly(path string) (*DB, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	db := &DB{file: file, ledger: &ledger{}}
	if err := db.load(); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return db, nil
}

func (db *DB) load() error {
	// The tree is read in no order, which is slow until the file is in the page cache.
	size, err := io.Copy(io.Discard, db.file)
	if err != nil {
		return unreadable(err)
	}
	// bbolt falls back to the previous commit, unasked, if the newer meta page is damaged.
	if err := db.needMetas(2); err != nil {
		return err
	}
	if db.bolt, err = openBolt(db.file.Name(), true); err != nil {
		return err
	}
	err = db.View(func(tx *Tx) error {
		if size < tx.Size() {
			return unreadable(io.EOF)
		}
		return nil
	})
	if err != nil {
		db.bolt.Close()
	}
	return err
}

func (db *DB) needMetas(want int) error {
	n, err := soundMetas(db.file)
	if err == nil && n < want {
		return fmt.Errorf("%w: a meta page fails its checksum", ErrCorrupt)
	}
	return err
}

// create makes an empty file, which appears at path whole or not at all.
func create(path string) error {
	temp := path + ".new"
	_ = os.Remove(temp)
	defer os.Remove(temp)
	db, err := openBolt(temp, false)
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bolt.Tx) error {
		_, err := tx.CreateBucket(bucketName)
		return err
	})
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	return Rename(temp, path)
}

func openBolt(path string, readOnly bool) (*bolt.DB, error) {
	var db *bolt.DB
	err := guard(func() (err error) {
		// The free list has no checksum, so it is rebuilt from the checked tree instead of being saved.
		db, err = bolt.Open(path, 0o600, &bolt.Options{
			ReadOnly: readOnly, Timeout: time.Second, InitialMmapSize: mapSize, PageSize: pageSize,
			NoFreelistSync: true, FreelistType: bolt.FreelistMapType, NoStatistics: true,
		})
		return err
	})
	_, system := errors.AsType[syscall.Errno](err)
	switch {
	case err == nil:
		db.AllocSize = 1 << 20
		return db, nil
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, errors.New("it is in use by another process")
	case system || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrPanic):
		return nil, err
	default:
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
}

// Close waits for open transactions and releases the file.
func (db *DB) Close() error { return errors.Join(db.bolt.Close(), db.file.Close()) }

// View runs read on an unchanging view of the file. What it read may be believed only if View returns nil.
func (db *DB) View(read func(*Tx) error) error { return db.transact(false, read) }

// Update runs write in a transaction. If it returns nil, the changes are on disk. After ErrCorrupt they may be too.
func (db *DB) Update(write func(*Tx) error) error {
	if err := db.transact(true, write); err != nil {
		return err
	}
	return db.View(func(*Tx) error { return nil }) // checks the pages just written
}

// Verify reads every page and record.
func (db *DB) Verify() error {
	if err := db.View(func(tx *Tx) error { tx.Verify(); return nil }); err != nil {
		return fmt.Errorf("%s: %w", db.file.Name(), err)
	}
	return nil
}

func (db *DB) transact(writable bool, do func(*Tx) error) error {
	if err := db.damaged.Load(); err != nil {
		return *err
	}
	// With neither meta page, bbolt panics and keeps its locks.
	var own error // from do, which may be about another file
	err := db.needMetas(1)
	if err == nil {
		err = guard(func() error { own = db.run(writable, do); return nil })
	}
	if errors.Is(err, ErrCorrupt) {
		db.damaged.Store(&err)
	}
	return cmp.Or(err, own)
}

// run leaves out bbolt's own Update, which after a panic walks the whole file, and keeps its locks if that panics too.
func (db *DB) run(writable bool, do func(*Tx) error) error {
	known := db.ledger.commit.Load()
	inner, err := db.bolt.Begin(writable)
	if err != nil {
		return err
	}
	defer func() { _ = inner.Rollback() }() // fails only after Commit
	commit := int64(inner.ID())
	if writable {
		commit--
	}
	if commit < known {
		panic(damage("its latest commit is gone"))
	}
	tx := newTx(inner, db.ledger.tree(commit, mappingOf(inner), uint64(inner.Cursor().Bucket().Root())))
	err = do(tx)
	if err == nil && writable {
		tx.flush()
	}
	if tx.recheck(); err != nil || !writable {
		return err
	}
	tx.bucket.FillPercent = 0.9 // most tables only grow at their end
	tx.scout.reach(nil)         // the sum is kept with the top page
	must(tx.bucket.SetSequence(tx.sum))
	return inner.Commit()
}

// guard turns a panic into an error. It is ErrCorrupt only if a damaged page can be the cause:
// a failed check, a fault in the mapped file, or a panic inside bbolt.
func guard(f func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		_, checked := cause.(damage)
		_, faulted := cause.(interface{ Addr() uintptr })
		switch {
		case cause == nil:
		case checked || faulted || strings.HasPrefix(panicker(), "go.etcd.io/bbolt"):
			err = fmt.Errorf("%w: %v", ErrCorrupt, cause)
		default:
			slog.Error("a transaction panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("%w: %v", ErrPanic, cause)
		}
	}()
	return f()
}

// damage is the panic with which a failed check ends a transaction.
type damage string

// panicker names the function that panicked. It must be called from the deferred function that recovers.
func panicker() string {
	var callers [16]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(3, callers[:])])
	for {
		if frame, more := frames.Next(); !more || !strings.HasPrefix(frame.Function, "runtime.") {
			return frame.Function
		}
	}
}
