package spool

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"dropsight/internal/durable"
)

// The files in an agent's data directory.
const (
	logFile     = "spool"
	staleFile   = "spool.stale"   // the log, renamed once a write to it failed
	damagedFile = "spool.damaged" // the last file that had unreadable parts
	damageFile  = "damage"        // see Spool.Damage
	stateFile   = "state"
	secretFile  = "secret"
	refusedDir  = "refused"
)

// headroom is written and given back with every new file. Otherwise an empty log would make a full disk look well.
const headroom = 16 << 10

// disk is a locked data directory and the log in it.
type disk struct {
	dir      *os.File
	log      *os.File // nil until the first rewrite, and after a failure
	size     int
	sync     func(*os.File) error // tests replace it
	patience time.Duration        // how long delivery waits for a call
	hung     atomic.Bool          // a call that was given up on has yet to return
	// reserveHung is the same for a write to the reserve, which is worth a try while a sync hangs.
	reserveHung atomic.Bool
}

var errHung = errors.New("the disk does not answer")

// bounded gives up on a call that hangs, and makes no other until that returns. The log is then behind the times.
func (d *disk) bounded(call func() error) error { return d.boundedBy(&d.hung, call, d.markStale) }

// boundedBy keeps hung set from when it gives up on a call until that has returned, and afterwards has run.
func (d *disk) boundedBy(hung *atomic.Bool, call, afterwards func() error) error {
	if hung.Load() {
		return errHung
	}
	done := make(chan error, 1)
	go func() { done <- call() }()
	for _, wait := range [...]time.Duration{d.patience, d.patience / 10} { // the first may have run out while the process was stopped
		select {
		case err := <-done:
			return err
		case <-time.After(wait):
		}
	}
	hung.Store(true)
	go func() {
		_ = errors.Join(<-done, afterwards()) // the disk is already known to fail
		hung.Store(false)
	}()
	return errHung
}

func (d *disk) path(name string) string { return filepath.Join(d.dir.Name(), name) }

// read returns the log's content and the name that it had, which is "" if there is no log.
func (d *disk) read() (data []byte, name string, err error) {
	for _, name := range []string{logFile, staleFile} {
		if data, err := os.ReadFile(d.path(name)); !errors.Is(err, fs.ErrNotExist) {
			return data, name, err
		}
	}
	return nil, "", nil
}

func (d *disk) append(data []byte, durable bool) error {
	d.size += len(data)
	log := d.log
	return d.bounded(func() error {
		if _, err := log.Write(data); err != nil || !durable {
			return err
		}
		return d.sync(log)
	})
}

// clear empties the log. It need not be durable: at worst, acknowledged reports are sent again.
func (d *disk) clear() error {
	d.size = 0
	log := d.log
	return d.bounded(func() error { return log.Truncate(0) })
}

// rewrite replaces the log.
func (d *disk) rewrite(data []byte) error {
	if err := d.bounded(func() error { return d.replace(logFile, data) }); err != nil {
		return err
	}
	d.closeLog()
	if d.dropStale(); d.hung.Load() {
		return errHung
	}
	log, err := os.OpenFile(d.path(logFile), os.O_WRONLY|os.O_APPEND, 0)
	d.log, d.size = log, len(data)
	return err
}

// replace writes a file atomically and durably. The temporary name is fixed, so that crashes leave at most one behind.
func (d *disk) replace(name string, data []byte) error {
	temp := d.path(name + ".tmp")
	f, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer os.Remove(temp)
	defer f.Close()
	for _, part := range [][]byte{data, make([]byte, headroom)} {
		if _, err := f.Write(part); err != nil {
			return err
		}
	}
	if err := f.Truncate(int64(len(data))); err != nil {
		return err
	}
	if err := d.sync(f); err != nil {
		return err
	}
	return durable.Rename(temp, d.path(name))
}

// abandon marks the log as behind the times, by a rename, which a full disk still allows.
func (d *disk) abandon() {
	d.closeLog()
	_ = d.bounded(d.markStale) // the disk is already known to fail
}

func (d *disk) markStale() error {
	if err := os.Rename(d.path(logFile), d.path(staleFile)); err != nil {
		return err
	}
	return d.dir.Sync()
}

func (d *disk) dropStale() { _ = d.bounded(func() error { return os.Remove(d.path(staleFile)) }) }

func (d *disk) closeLog() {
	if d.log != nil {
		d.log.Close()
		d.log = nil
	}
}
