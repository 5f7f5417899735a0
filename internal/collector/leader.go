package collector

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/clock"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// Leader is one of a node's terms as leader. All that it holds is rebuilt by the next one, from the store and from heartbeats.
// Once the term has ended, its methods return replica.ErrNotLeader.
type Leader struct {
	*Collector
	ctx  context.Context
	raft *replica.Leadership

	orderBudget *rate.Limiter
	shedding    *shedding
	fleet       *fleet
	analysis    analysis
	newcomers   newcomers
	byAgent     store.ByAgent

	amending sync.Mutex             // held while the settings change
	orders   atomic.Pointer[orders] // nil until planned is closed
	planned  chan struct{}
	replan   chan struct{} // nudges govern
}

// lead runs one term. Uploads are taken from the first moment; planning and locating catch up behind them.
func (c *Collector) lead(ctx context.Context, office *replica.Leadership) {
	l := &Leader{
		Collector: c, ctx: ctx, raft: office,
		orderBudget: newOrderBudget(), shedding: newShedding(), fleet: newFleet(clock.Mono()),
		planned: make(chan struct{}), replan: make(chan struct{}, 1),
	}
	totals, err := view(l, store.ReadTotals)
	if err != nil {
		return
	}
	c.takeTime(ctx, totals.Latest)
	c.stats.terms.Add(1)
	c.leader.Store(l)
	defer c.leader.CompareAndSwap(l, nil)
	c.leaders.fire()

	var duties sync.WaitGroup
	defer duties.Wait()
	duties.Go(l.govern)
	duties.Go(l.locate)
	duties.Go(l.retain)
	duties.Go(l.shed)
	duties.Go(l.indexReports)
	for _, duty := range c.duties {
		duties.Go(func() { duty(ctx, l) })
	}
}

// Changed returns a channel that is closed when the store may have changed.
func (l *Leader) Changed() <-chan struct{} { return l.raft.Changed() }

// change returns once a change is committed and can be read. Only the end of the term cuts it short,
// so a caller that goes on always knows what the store holds.
func (l *Leader) change(c store.Change) error {
	c.At = l.timeline.Now()
	command, err := c.Command()
	if err != nil {
		return err
	}
	index, err := l.commit(command)
	if err == nil && l.raft.WaitApplied(l.ctx, index) != nil {
		return replica.ErrDeposed
	}
	return err
}

// commit waits out a backlog.
func (l *Leader) commit(command []byte) (uint64, error) {
	for {
		changed := l.raft.Changed()
		index, err := l.raft.Commit(context.WithoutCancel(l.ctx), command)
		if !errors.Is(err, replica.ErrBusy) {
			return index, err
		}
		pause(l.ctx, 10*time.Millisecond, changed)
	}
}

// read returns what get finds in a state that includes all that any node has acknowledged or shown.
func read[T any](ctx context.Context, l *Leader, get func(*kv.Tx) (T, error)) (result T, err error) {
	err = l.raft.Read(ctx, func(tx *kv.Tx) error {
		result, err = get(tx)
		return err
	})
	return result, err
}

// view is read for the leader's own use. It does not ask whether the term still lasts.
func view[T any](l *Leader, get func(*kv.Tx) (T, error)) (result T, err error) {
	err = l.raft.View(func(tx *kv.Tx) error {
		result, err = get(tx)
		return err
	})
	return result, err
}

// Note returns what SetNote saved under a name, or nil.
func (l *Leader) Note(ctx context.Context, name string) ([]byte, error) {
	return read(ctx, l, func(tx *kv.Tx) ([]byte, error) { return store.Note(tx, name), nil })
}

// SetNote replicates a value for later leaders. An empty one deletes the note.
func (l *Leader) SetNote(name string, value []byte) error {
	return l.change(store.Change{Notes: map[string][]byte{name: value}})
}
