// Package kv is an ordered key-value file that notices when it is damaged.
//
// bbolt gives transactions but checksums only its meta pages. Here every value also carries a checksum
// of its key and itself, and the file carries the sum of those, so a changed, lost or revived record all show.
package kv

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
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

// DB is one file. It is safe for concurrent use.
type DB struct{ bolt *bolt.DB }

// Open checks the whole file at path and opens it. A missing file is created.
func Open(path string) (*DB, error) {
	if err := Check(path); errors.Is(err, fs.ErrNotExist) {
		if err := create(path); err != nil {
			return nil, err
		}
	} else if err != nil {
		return nil, err
	}
	return open(path, false)
}

// Check reads the whole file at path. It returns an error that wraps ErrCorrupt if anything in it is wrong.
func Check(path string) error {
	db, err := OpenReadOnly(path)
	if err != nil {
		return err
	}
	defer db.Close()
	return db.Verify()
}

// OpenReadOnly opens a file whose pages are in order. Its records are checked as they are read.
func OpenReadOnly(path string) (*DB, error) {
	if err := checkShape(path); err != nil {
		return nil, err
	}
	return open(path, true)
}

// create makes an empty file, which appears at path whole or not at all.
func create(path string) error {
	temp := path + ".new"
	_ = os.Remove(temp)
	defer os.Remove(temp)
	db, err := open(temp, false)
	if err != nil {
		return err
	}
	err = db.bolt.Update(func(tx *bolt.Tx) error {
		_, err := tx.CreateBucket(bucketName)
		return err
	})
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	return Rename(temp, path)
}

func open(path string, readOnly bool) (*DB, error) {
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
		return &DB{db}, nil
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, fmt.Errorf("%s is in use by another process", path)
	case system || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrPanic):
		return nil, fmt.Errorf("%s: %w", path, err)
	default:
		return nil, fmt.Errorf("%s: %w: %w", path, ErrCorrupt, err)
	}
}

// Close waits for open transactions and releases the file.
func (db *DB) Close() error { return db.bolt.Close() }

// View runs read on an unchanging view of the file.
func (db *DB) View(read func(*Tx) error) error {
	return guard(func() error {
		return db.bolt.View(func(tx *bolt.Tx) error { return read(newTx(tx)) })
	})
}

// Update runs write in a transaction. If it returns nil, the changes are on disk.
func (db *DB) Update(write func(*Tx) error) error {
	return guard(func() error {
		return db.bolt.Update(func(inner *bolt.Tx) error {
			tx := newTx(inner)
			tx.bucket.FillPercent = 0.9 // most tables only grow at their end
			if err := write(tx); err != nil {
				return err
			}
			return tx.bucket.SetSequence(tx.sum)
		})
	})
}

// Verify reads every record, in order and by key.
func (db *DB) Verify() error {
	if err := db.View((*Tx).verify); err != nil {
		return fmt.Errorf("%s: %w", db.bolt.Path(), err)
	}
	return nil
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
