package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"dropsight/internal/clock"
	"dropsight/internal/collector/store/kv"
)

// applyRest lets entries gather between transactions on the state file, which no acknowledgement waits for.
const applyRest = 40 * time.Millisecond

// scrubPeriod is how often the state file is read through, so that damage is found while others have a good copy.
const scrubPeriod = 6 * time.Hour

// work carries out a queue's storage messages. Their responses, acknowledgements among them, leave only afterwards.
// After each batch it rests for four times as long as that took, up to rest.
func (s *session) work(file string, q *queue, do func([]*raftpb.Message) error, rest time.Duration) {
	for batch := q.take(s.ctx); batch != nil; batch = q.take(s.ctx) {
		began := time.Now()
		if err := s.waits.during("write "+file, func() error { return do(batch) }); err != nil {
			s.fail(err)
			return
		}
		s.post(func() {
			for _, m := range batch {
				for _, response := range m.Responses {
					s.route(response)
				}
			}
		})
		time.Sleep(min(4*time.Since(began), rest))
	}
}

func (s *session) save(batch []*raftpb.Message) error {
	return s.log.save(batch, s.applied.get().Applied.Index)
}

// apply carries out committed entries in one transaction.
func (s *session) apply(batch []*raftpb.Message) error {
	m := s.applied.get()
	var changes []*raftpb.ConfChange
	err := s.state.Update(func(tx *kv.Tx) error {
		tx.Delete(kv.Key(metaKey)) // until the end, so that digests do not depend on how entries were batched
		for _, message := range batch {
			for _, e := range message.Entries {
				m.Applied, m.Restored = positionOf(e), origin{}
				switch {
				case e.GetType() == raftpb.EntryConfChange:
					change := &raftpb.ConfChange{}
					if err := proto.Unmarshal(e.Data, change); err != nil {
						return err
					}
					m.Members = m.Members.with(change.GetType(), string(change.Context))
					changes = append(changes, change)
				case bytes.HasPrefix(e.Data, []byte(formatCommand)):
					m.Format = int(kv.Number(e.Data))
					if err := s.cfg.Formats.check(m.Format); err != nil {
						return fatalError{err}
					}
				case len(e.Data) > 0:
					if err := s.cfg.Apply(tx, e.Data); err != nil {
						return fatalError{fmt.Errorf("log entry %d: %w", e.GetIndex(), err)}
					}
				}
				s.digests.note(e.GetIndex(), tx)
			}
		}
		return m.write(tx)
	})
	if errors.Is(err, kv.ErrPanic) {
		return fatalError{err}
	} else if err != nil {
		return err
	}
	s.applied.set(m)
	if len(changes) > 0 {
		s.post(func() { s.changeMembers(changes, m.Members) })
	}
	return nil
}

func (s *session) scrub() {
	for clock.Sleep(s.ctx, scrubPeriod) {
		s.verify()
	}
}

func (s *session) verify() {
	if err := s.state.Verify(); err != nil {
		s.fail(err)
	}
}

// raftLogger passes on the library's running commentary only at debug level.
func raftLogger(l *slog.Logger) raft.Logger {
	if l.Enabled(context.Background(), slog.LevelDebug) {
		return &raft.DefaultLogger{Logger: slog.NewLogLogger(l.Handler(), slog.LevelDebug)}
	}
	return &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}
}
