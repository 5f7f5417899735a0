package collector

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/clock"
	"dropsight/internal/collector/records"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/topology"
)

// Leader is one of a node's terms as leader. All that it holds is rebuilt by the next one, from the store and from heartbeats.
// Once the term has ended, its methods return replica.ErrNotLeader.
type Leader struct {
	*Collector
	*term.Term
	ctx  context.Context
	raft *replica.Leadership

	orderBudget *rate.Limiter
	shedding    *shedding
	fleet       *fleet
	analysis    analysis
	newcomers   newcomers
	records     *records.Service

	amending sync.Mutex             // held while the settings change
	orders   atomic.Pointer[orders] // nil until planned is closed
	planned  chan struct{}
	replan   chan struct{} // nudges govern
}

// lead runs one term. Uploads are taken from the first moment; planning and locating catch up behind them.
func (c *Collector) lead(ctx context.Context, raft *replica.Leadership) {
	l := &Leader{
		Collector: c, Term: &term.Term{Ctx: ctx, Raft: raft, Timeline: c.timeline, Log: c.cfg.Log}, ctx: ctx, raft: raft,
		orderBudget: newOrderBudget(), shedding: newShedding(), fleet: newFleet(clock.Mono()),
		planned: make(chan struct{}), replan: make(chan struct{}, 1),
	}
	l.records = &records.Service{Term: l.Term, Address: c.cfg.Address, Dir: c.cfg.Dir, Topology: l.currentTopology}
	totals, err := view(l, store.ReadTotals)
	if err != nil {
		return
	}
	c.keeper.Lead(ctx, totals.Latest)
	c.stats.terms.Add(1)
	c.leader.Store(l)
	defer c.leader.CompareAndSwap(l, nil)
	c.leaders.fire()

	var duties sync.WaitGroup
	defer duties.Wait()
	duties.Go(l.govern)
	duties.Go(l.locate)
	duties.Go(func() { l.Retain(c.cfg.Retention) })
	duties.Go(l.shed)
	duties.Go(l.records.IndexReports)
	for _, duty := range c.duties {
		duties.Go(func() { duty(ctx, l) })
	}
}

func (l *Leader) change(c store.Change) error { return l.Change(c) }

func read[T any](ctx context.Context, l *Leader, get func(*kv.Tx) (T, error)) (T, error) {
	return term.Read(ctx, l.Term, get)
}

func view[T any](l *Leader, get func(*kv.Tx) (T, error)) (T, error) { return term.View(l.Term, get) }

func (l *Leader) confirm(ctx context.Context) error { return l.Confirm(ctx) }

const (
	defaultPage = records.DefaultPage
	reportBytes = records.ReportBytes
)

// currentOrders waits a little for a new leader to have planned.
func (l *Leader) currentOrders(ctx context.Context) (*orders, error) {
	if l.orders.Load() == nil {
		pause(ctx, 5*time.Second, l.planned)
	}
	if o := l.orders.Load(); o != nil {
		return o, nil
	}
	return nil, fmt.Errorf("%w yet: it is still planning", replica.ErrNotLeader)
}

// confirmedOrders is currentOrders for those who must not be shown a deposed leader's.
func (l *Leader) confirmedOrders(ctx context.Context) (*orders, error) {
	if err := l.confirm(ctx); err != nil {
		return nil, err
	}
	return l.currentOrders(ctx)
}

func (l *Leader) currentTopology(ctx context.Context) (*topology.Topology, error) {
	o, err := l.currentOrders(ctx)
	if err != nil {
		return nil, err
	}
	return o.topology, nil
}
