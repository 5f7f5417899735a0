// Package term is a leader's access to the replicated store, for as long as it leads.
package term

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/timeline"
)

// Term is one of a node's terms as leader. Once it has ended, its methods return replica.ErrNotLeader.
type Term struct {
	Ctx      context.Context // ends with the term
	Raft     *replica.Leadership
	Timeline *timeline.Timeline
	Log      *slog.Logger

	pruning sync.RWMutex // keeps a report from going between the check of a finding that lists it and the commit
	unread  unread
}

// Wall returns the group's wall clock, in UTC. One node's wrong clock does not move it.
func (t *Term) Wall() time.Time { return t.Timeline.Wall() }

// Changed returns a channel that is closed when the store may have changed.
func (t *Term) Changed() <-chan struct{} { return t.Raft.Changed() }

// Format returns the store's format in force, which every member reads. It may rise during a term, and never falls.
// Whatever a member of an older version would misread, or apply differently, must wait for store.Format.
func (t *Term) Format() int { return t.Raft.Format() }

// Change returns once a change is committed and can be read. Only the end of the term cuts it short,
// so a caller that goes on always knows what the store holds.
func (t *Term) Change(c store.Change) error {
	if c.Prune != nil {
		t.pruning.Lock()
		defer t.pruning.Unlock()
	} else if len(c.Findings) > 0 {
		t.pruning.RLock()
		defer t.pruning.RUnlock()
		err := t.Raft.View(func(tx *kv.Tx) error {
			c.Findings = store.WithKeptDates(tx, store.WithKeptReports(tx, c.Findings))
			return nil
		})
		if err != nil {
			return replica.ErrNotLeader
		}
	}
	c.At, c.Format = t.Timeline.Now(), t.Format()
	command, err := c.Command()
	if err != nil {
		return err
	}
	index, err := t.Commit(command)
	if err == nil && t.Raft.WaitApplied(t.Ctx, index) != nil {
		return replica.ErrDeposed
	}
	return err
}

// Commit waits out a backlog.
func (t *Term) Commit(command []byte) (uint64, error) {
	for {
		changed := t.Raft.Changed()
		index, err := t.Raft.Commit(context.WithoutCancel(t.Ctx), command)
		if !errors.Is(err, replica.ErrBusy) {
			return index, err
		}
		clock.Wait(t.Ctx, 10*time.Millisecond, changed)
	}
}

type confirmedKey struct{}

// Confirmed waits until the store includes all that any node had acknowledged or shown before the call.
// Under the context that it returns, Read and Confirm need be no fresher, so they never wait.
func (t *Term) Confirmed(ctx context.Context) (context.Context, error) {
	return context.WithValue(ctx, confirmedKey{}, t), t.Confirm(ctx)
}

func (t *Term) read(ctx context.Context, read func(*kv.Tx) error) error {
	if ctx.Value(confirmedKey{}) == t && t.Ctx.Err() == nil && ctx.Err() == nil {
		return t.Raft.View(read)
	}
	return t.Raft.Read(ctx, read)
}

// Read returns what get finds in a state that includes all that any node has acknowledged or shown.
func Read[T any](ctx context.Context, t *Term, get func(*kv.Tx) (T, error)) (result T, err error) {
	err = t.read(ctx, func(tx *kv.Tx) error {
		result, err = get(tx)
		return err
	})
	return result, err
}

// View is Read for the leader's own use. It does not ask whether the term still lasts.
func View[T any](t *Term, get func(*kv.Tx) (T, error)) (result T, err error) {
	err = t.Raft.View(func(tx *kv.Tx) error {
		result, err = get(tx)
		return err
	})
	return result, err
}

// Note returns what SetNote saved under a name, or nil.
func (t *Term) Note(ctx context.Context, name string) ([]byte, error) {
	return Read(ctx, t, func(tx *kv.Tx) ([]byte, error) { return store.Note(tx, name), nil })
}

// SetNote replicates a value for later leaders. An empty one deletes the note.
func (t *Term) SetNote(name string, value []byte) error {
	return t.Change(store.Change{Notes: map[string][]byte{name: value}})
}

// Confirm returns nil if this node led at some moment during the call.
func (t *Term) Confirm(ctx context.Context) error {
	return t.read(ctx, func(*kv.Tx) error { return nil })
}
