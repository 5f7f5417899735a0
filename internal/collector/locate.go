package collector

import (
	"cmp"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/locate"
	"dropsight/internal/store"
	"dropsight/internal/store/kv"
)

const (
	stepPeriod     = 50 * time.Millisecond
	overviewPeriod = time.Second
	warmUp         = 5 * time.Second // until a new locator's measure of the background is planned for
	feedPage       = 2000            // reports
	// A locator that is behind reads for at most feedBudget between steps.
	feedBudget = time.Second
	// recentFindings bounds the closed findings that a new locator is reminded of.
	recentFindings = 100_000
)

// inquiry is one locator with its place in the saved reports.
type inquiry struct {
	*Leader
	locator  *locate.Locator
	orders   *orders
	seq      uint64 // of the last report that it was given
	replayed uint64 // the last that its predecessor may have been given
}

// locate runs the locator for the term. It reads reports from the store, so it never holds up their acknowledgement.
func (l *Leader) locate() {
	for replay := true; pause(l.ctx, stepPeriod/5, nil); {
		if o := l.orders.Load(); o == nil || o.plan == nil {
			l.analysis.take()
			continue
		}
		err := l.inquire(replay)
		if replay = err == nil; err != nil && l.ctx.Err() == nil {
			// The same reports would fail it again, here and on the next leader.
			l.cfg.Log.Error("the locator failed, and starts again from the present", "error", err)
			pause(l.ctx, time.Second, nil)
		}
	}
}

// inquire runs one locator until the topology changes. A fault in it must not stop the saving of reports.
func (l *Leader) inquire(replay bool) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v\n%s", cause, debug.Stack())
		}
	}()
	q := &inquiry{Leader: l, orders: l.orders.Load()}
	if err := q.open(replay); err != nil {
		return err
	}
	var publishAt, listening time.Duration
	opened := clock.Mono()
	for before := clock.Mono(); pause(l.ctx, stepPeriod, nil); before = clock.Mono() {
		if now := clock.Mono(); now-before > stall {
			listening = now + 2*q.orders.interval // agents are not silent just because this process was
		}
		if o := l.orders.Load(); o.topology != q.orders.topology {
			return nil
		} else if o.plan != q.orders.plan {
			q.orders = o
			q.locator.SetPlan(o.plan, l.timeline.Now())
		}
		if err := q.feed(); err != nil {
			return err
		}
		if clock.Mono() < listening || q.seq < q.replayed {
			continue
		}
		if err := q.step(); err != nil {
			return err
		}
		if now := clock.Mono(); now > publishAt {
			q.publish(now-opened > warmUp)
			publishAt = now + max(overviewPeriod, 50*(clock.Mono()-now))
		}
	}
	return nil
}

// open gives a new locator the findings and reports that its predecessor had in mind.
func (q *inquiry) open(replay bool) error {
	known, err := view(q.Leader, func(tx *kv.Tx) ([]api.Finding, error) {
		totals, err := store.ReadTotals(tx)
		if err != nil {
			return nil, err
		}
		from := q.timeline.Now()
		if q.seq, q.replayed = totals.Seq, totals.Seq; replay {
			var began api.Instant
			q.seq, began = store.Tail(tx, locate.Replay)
			from = min(from, began)
		}
		return remembered(tx, from.Add(-locate.Memory))
	})
	if err == nil {
		q.locator = locate.New(q.orders.topology, q.orders.plan, known)
	}
	return err
}

// remembered returns the open and recent findings, and the last about corruption, which says how far flips have been counted.
func remembered(tx *kv.Tx, since api.Instant) ([]api.Finding, error) {
	known, err := store.ChangedSince(tx, since, recentFindings)
	if err != nil {
		return nil, err
	}
	flips, _, err := store.Findings(tx, store.FindingQuery{Kind: api.Corruption, Newest: true, Limit: defaultPage})
	if len(flips) > 0 {
		last := slices.MaxFunc(flips, func(a, b api.Finding) int { return cmp.Compare(a.Through, b.Through) })
		if !slices.ContainsFunc(known, func(f api.Finding) bool { return f.ID == last.ID }) {
			known = append(known, last)
		}
	}
	return known, err
}

func (q *inquiry) feed() error {
	for more, began := true, clock.Mono(); more && clock.Mono()-began < feedBudget; {
		page, err := view(q.Leader, func(tx *kv.Tx) (page []api.SavedReport, err error) {
			page, more, err = store.Reports(tx, store.ReportQuery{After: q.seq, Limit: feedPage, Bytes: reportBytes})
			return page, err
		})
		if err != nil {
			return err
		}
		for i := range page {
			q.locator.Report(&page[i])
			q.seq = page[i].Seq
		}
		if !more {
			q.replayed = 0
		}
	}
	return nil
}

func (q *inquiry) step() error {
	now, wall := q.timeline.Now(), clock.Wall()
	for _, h := range q.analysis.take() {
		q.locator.Heartbeat(h.agent, h.heartbeat, h.at)
		now = max(now, h.at)
	}
	findings := q.locator.Step(now, wall)
	if len(findings) == 0 {
		return nil
	}
	return q.change(store.Change{Findings: findings})
}

func (q *inquiry) publish(warm bool) {
	found := overview{warm: warm, background: q.locator.Background(), notices: q.locator.Notices()}
	found.racks, found.loss = q.locator.RackLoss(q.timeline.Now())
	q.analysis.publish(found)
}
