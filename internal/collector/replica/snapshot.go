package replica

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"dropsight/internal/clock"
	"dropsight/internal/collector/store/kv"
)

const (
	stallTimeout  = 10 * time.Second // ends a transfer that makes no progress
	slowestCheck  = 20 << 20         // bytes a second, at which the receiver checks the file
	drainTime     = 20 * time.Second
	snapshotPause = 200 * time.Millisecond
)

var errReceiving = errors.New("another snapshot is on its way")

// sendSnapshot brings up to date a node that the log no longer reaches back to.
func (s *session) sendSnapshot(address string) {
	status := raft.SnapshotFinish
	rest, err := s.offerSnapshot(address)
	if err != nil {
		s.cfg.Log.Warn("could not send a snapshot", "to", address, "error", err)
		if strings.Contains(err.Error(), kv.ErrCorrupt.Error()) {
			s.verify()
		}
		status = raft.SnapshotFailure
		clock.Sleep(s.ctx, snapshotPause+rest)
	}
	s.post(func() { s.raft.ReportSnapshot(idOf(address), status) })
}

// offerSnapshot sends a copy of the state file, because the file itself cannot reuse its space while it is being read.
// It also returns how long the copy took to make.
func (s *session) offerSnapshot(address string) (copying time.Duration, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, 2*askTimeout)
	defer cancel()
	if theirs, err := s.askStanding(ctx, address, question{}); err != nil {
		return 0, err
	} else if theirs.Receiving {
		return 0, errReceiving
	} else if theirs.Meta.blank() {
		s.copied.Delete(address)
	}
	defer s.log.hold()()
	began := time.Now()
	var file *kv.Copy
	s.copying.Lock()
	err = s.view(func(tx *kv.Tx) (err error) {
		file, err = tx.Copy(s.ctx, s.cfg.Dir)
		return err
	})
	s.copying.Unlock()
	switch copying = time.Since(began); {
	case errors.Is(err, kv.ErrNoRoom):
		s.cfg.Log.Warn("sending the state file itself, which grows meanwhile", "to", address, "because", err)
		return copying, s.streamOriginal(address)
	case err != nil:
		return copying, err
	}
	defer file.Close()
	return copying, s.stream(address, file)
}

func (s *session) streamOriginal(address string) error {
	r, w := io.Pipe()
	defer r.Close()
	s.workers.Go(func() {
		w.CloseWithError(s.view(func(tx *kv.Tx) error {
			_, err := tx.WriteTo(w)
			return err
		}))
	})
	return s.stream(address, r)
}

// stream sends a file whole, or as a patch if the last one arrived and was not enough.
func (s *session) stream(address string, file io.Reader) error {
	var size atomic.Int64
	path, body, passes := pathSnapshot, io.Reader(watchedReader{file, func(n int, _ error) { size.Add(int64(n)) }}), int64(1)
	if _, again := s.copied.LoadAndDelete(address); again {
		if sums, err := s.askSums(address); err == nil { // an older program has none
			r, w := io.Pipe()
			defer r.Close()
			whole := body
			s.workers.Go(func() { w.CloseWithError(writePatch(w, whole, sums)) })
			path, body, passes = pathPatch, r, 2
		}
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	watchdog := time.AfterFunc(stallTimeout, cancel)
	defer watchdog.Stop()
	_, err := s.request(ctx, s.calling, address, path, watchedReader{body, func(_ int, err error) {
		if err == nil {
			watchdog.Reset(stallTimeout)
		} else { // the network still holds some, and the receiver has yet to check it all, and to complete a patch
			watchdog.Reset(stallTimeout + drainTime + time.Duration(passes*size.Load()/slowestCheck)*time.Second)
		}
	}})
	if err == nil {
		s.copied.Store(address, true)
	}
	return err
}

// receiveSnapshot puts another node's state file in place of this one's.
// It holds only committed entries, so it is safe to take from any node that is ahead.
func (s *session) receiveSnapshot(w http.ResponseWriter, r *http.Request) error {
	if !s.receiving.CompareAndSwap(false, true) {
		return errReceiving
	}
	defer s.receiving.Store(false)
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	path := s.disk.path(incomingFile)
	defer os.Remove(path)
	receive := receiveState
	if r.URL.Path == pathPatch {
		receive = s.receivePatch
	}
	theirs, err := receive(path, patientBody(w, r), s.cfg.Formats)
	if err != nil {
		return err
	}
	if ours, _ := ask(s, func() bool { return theirs.Group == s.meta.Group || s.promise.binds(theirs.Group) }); !ours {
		return errForeign
	}
	if !theirs.Members.has(s.cfg.Address) {
		return errors.New("it is no longer a member")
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
	return readReceived(path, formats)
}

func readReceived(path string, formats Formats) (meta, error) {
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

// watchedReader tells note the outcome of each read.
type watchedReader struct {
	from io.Reader
	note func(n int, err error)
}

func (r watchedReader) Read(b []byte) (int, error) {
	n, err := r.from.Read(b)
	r.note(n, err)
	return n, err
}
