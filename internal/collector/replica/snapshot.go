package replica

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"dropsight/internal/clock"
	"dropsight/internal/collector/store/kv"
)

// stallTimeout ends a transfer that makes no progress. It also covers the receiver's check of the file.
const (
	stallTimeout  = 3 * time.Second
	slowestCheck  = 20 << 20 // bytes a second
	snapshotPause = 200 * time.Millisecond
)

// sendSnapshot streams the state file to a node that the log no longer reaches back to.
func (s *session) sendSnapshot(address string) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	watchdog := time.AfterFunc(stallTimeout, cancel)
	defer watchdog.Stop()

	r, w := io.Pipe()
	s.workers.Go(func() {
		w.CloseWithError(s.view(func(tx *kv.Tx) error {
			size, err := tx.WriteTo(progress{w, func() {
				watchdog.Reset(stallTimeout)
				s.log.holdOn()
			}})
			watchdog.Reset(stallTimeout + time.Duration(size/slowestCheck)*time.Second)
			return err
		}))
	})
	_, err := s.request(ctx, address, pathSnapshot, r)
	r.Close()
	s.log.holdOn()

	status := raft.SnapshotFinish
	if err != nil {
		s.cfg.Log.Warn("could not send a snapshot", "to", address, "error", err)
		if strings.Contains(err.Error(), kv.ErrCorrupt.Error()) {
			s.verify()
		}
		status = raft.SnapshotFailure
		clock.Sleep(s.ctx, snapshotPause)
	}
	s.post(func() { s.raft.ReportSnapshot(idOf(address), status) })
}

// receiveSnapshot puts another node's state file in place of this one's.
// It holds only committed entries, so it is safe to take from any node that is ahead.
func (s *session) receiveSnapshot(w http.ResponseWriter, r *http.Request) error {
	if !s.receiving.TryLock() {
		return errors.New("another snapshot is on its way")
	}
	defer s.receiving.Unlock()
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	path := s.disk.path(incomingFile)
	defer os.Remove(path)
	control := http.NewResponseController(w)
	alive := func() { _ = control.SetReadDeadline(time.Now().Add(stallTimeout)) }
	alive()
	theirs, err := receiveState(path, io.TeeReader(r.Body, progress{io.Discard, alive}), s.cfg.Formats)
	if err != nil {
		return err
	}
	if ours := s.applied.get(); !ours.blank() && theirs.Group != ours.Group {
		return errForeign
	}

	installed := make(chan error, 1)
	s.fail(reopen{func() (err error) {
		defer func() { installed <- err }()
		if theirs.Applied.Index <= s.applied.get().Applied.Index {
			return nil
		}
		s.cfg.Log.Info("installing a snapshot", "from", r.Header.Get(fromHeader), "index", theirs.Applied.Index)
		return kv.Rename(path, s.disk.path(stateFile))
	}})
	<-s.ended
	select {
	case err := <-installed:
		return err
	default:
		return context.Cause(s.ctx)
	}
}

// receiveState saves and checks a copy of a state file.
func receiveState(path string, r io.Reader, formats Formats) (meta, error) {
	if err := kv.Receive(path, r); err != nil {
		return meta{}, err
	}
	db, err := kv.OpenReadOnly(path)
	if err != nil {
		return meta{}, err
	}
	defer db.Close()
	m, err := viewMeta(db)
	if err != nil {
		return m, err
	}
	if m.blank() {
		return m, errors.New("the file holds no collector's data")
	}
	return m, formats.check(m.Format)
}

// Restore fills an empty data directory from a backup: a copy of the state file, as kv.Tx.WriteTo writes it.
// The data then belongs to a new group, which nodes of the old one cannot join.
// Its members are the peers with which the node next starts. prepare may change the data first.
func Restore(dir string, backup io.Reader, formats Formats, prepare func(*kv.Tx) error) error {
	d, err := lockDisk(dir)
	if err != nil {
		return err
	}
	defer d.unlock()
	if d.has(stateFile) || d.has(logFile) {
		return fmt.Errorf("%s already holds a collector's data; restore into an empty directory", dir)
	}
	path := d.path(incomingFile)
	defer os.Remove(path)
	m, err := receiveState(path, backup, formats)
	if err != nil {
		return fmt.Errorf("not a sound backup: %w", err)
	}
	// Nodes that are restored from one backup agree on the new group's name.
	name := sha256.Sum256(fmt.Append(nil, m.Group, m.Applied))
	m.Group, m.Members = fmt.Sprintf("%x", name[:16]), members{}
	db, err := kv.Open(path)
	if err != nil {
		return err
	}
	if err := errors.Join(db.Update(m.write), db.Update(prepare), db.Close()); err != nil {
		return err
	}
	return kv.Rename(path, d.path(stateFile))
}

// progress calls note at each write.
type progress struct {
	io.Writer
	note func()
}

func (p progress) Write(b []byte) (int, error) {
	p.note()
	return p.Writer.Write(b)
}
