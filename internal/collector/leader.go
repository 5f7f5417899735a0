package collector

import (
	"context"
	"sync"
	"time"

	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/contain"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/records"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/timeline"
	"dropsight/internal/collector/turns"
	"dropsight/internal/collector/watch"
)

// Leader is one of a node's terms as leader. All that it holds is rebuilt by the next one, from the store and from heartbeats.
// Once the term has ended, its methods return replica.ErrNotLeader.
type Leader struct {
	*Collector
	*term.Term

	manager  *fleet.Manager
	analysis *analysis.Analysis
	records  *records.Service
	shedding *shedding
	repairs  repairs
	commands turns.Lines
}

// lead runs one term. Uploads are taken from the first moment; planning and locating catch up behind them.
func (c *Collector) lead(ctx context.Context, raft *replica.Leadership) {
	ctx = contain.Noting(ctx, c.cfg.Log)
	l := &Leader{Collector: c, Term: &term.Term{Ctx: ctx, Raft: raft, Timeline: c.timeline, Log: c.cfg.Log}, shedding: newShedding()}
	l.analysis = &analysis.Analysis{Term: l.Term, Options: analysis.Options{CriticalLoss: c.cfg.CriticalLoss}}
	l.analysis.Tapes = c.cfg.Tapes
	l.manager = fleet.NewManager(&c.fleet, l.Term, l.analysis)
	l.manager.Unrepaired = l.unrepaired
	l.records = &records.Service{Term: l.Term, Address: c.cfg.Address, Dir: c.cfg.Dir, Topology: l.manager.Topology}
	var skew time.Duration
	var own timeline.Skews
	totals, err := term.View(l.Term, func(tx *kv.Tx) (_ store.Totals, err error) {
		skew = store.Skew(tx)
		if own, err = store.OwnSkews(tx); err != nil {
			return store.Totals{}, err
		}
		return store.ReadTotals(tx)
	})
	if err != nil {
		return
	}
	c.keeper.Lead(ctx, totals.Latest, skew, own)
	l.DateGaps()
	l.UpdateNotes(watch.GapOfPruned)
	c.stats.terms.Add(1)
	c.leader.Store(l)
	defer c.leader.CompareAndSwap(l, nil)
	c.leaders.fire()

	var duties sync.WaitGroup
	defer duties.Wait()
	keep := func(what string, duty func()) { duties.Go(contain.Keep(ctx, what, duty)) }
	keep("the planning", l.manager.Govern)
	keep("the analysis", func() { l.analysis.Run(l.manager.Scope) })
	keep("the retention", func() {
		l.Retain(c.cfg.Retention, l.manager.Topology, func() time.Duration { return l.analysis.Latest().Behind })
	})
	keep("the history", func() { l.manager.KeepHistory(c.cfg.Retention.FindingAge) })
	keep("the sampling for reviews", func() { l.manager.KeepDiary(c.cfg.Retention.FindingAge, c.cfg.Labels) })
	keep("the shedding of agents", l.shed)
	keep("the index of reports", l.records.IndexReports)
	for _, duty := range c.duties {
		keep("the alerting", func() { duty(ctx, l) })
	}
}
