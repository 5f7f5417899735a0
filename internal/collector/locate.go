package collector

import (
	"fmt"
	"maps"
	"runtime/debug"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/locate"
)

const (
	stepPeriod     = 50 * time.Millisecond
	overviewPeriod = time.Second
	warmUp         = 5 * time.Second // until a new locator's measure of the background is planned for
	feedPage       = 2000            // reports
	// A locator that is behind reads for at most feedBudget between steps.
	feedBudget = 500 * time.Millisecond
	// Progress is saved with every finding, and otherwise after this many reports.
	markEvery  = 5000
	notableLag = 5 * time.Second
)

// inquiry is one locator with its place in the saved reports.
type inquiry struct {
	*Leader
	locator *locate.Locator
	orders  *orders
	runs    *runs
	seq     uint64      // of the last report that it was given
	saved   api.Instant // of that report
	current bool        // it has been given every report
	located uint64      // the store's Totals.Located; until seq is there, the locator is only being reminded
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
	for before := opened; pause(l.ctx, q.rest(), nil); before = clock.Mono() {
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
		if clock.Mono() < listening || q.seq < q.located {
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
	h, err := view(q.Leader, func(tx *kv.Tx) (handover, error) { return readHandover(tx, q.timeline.Now()) })
	if err != nil {
		return err
	}
	q.locator, q.seq, q.located = locate.New(q.orders.topology, q.orders.plan, h.known), h.after, h.located
	if q.runs, err = view(q.Leader, func(tx *kv.Tx) (*runs, error) { return readRuns(tx, q.orders), nil }); err != nil {
		return err
	}
	for name := range q.runs.latest {
		q.locator.Expect(name)
	}
	if !replay {
		q.seq, q.located = h.last, h.last
	}
	return nil
}

func (q *inquiry) rest() time.Duration {
	if q.current {
		return stepPeriod
	}
	return 0
}

func (q *inquiry) feed() error {
	for more, began := true, clock.Mono(); more && clock.Mono()-began < feedBudget; q.current = !more {
		page, err := view(q.Leader, func(tx *kv.Tx) (page []api.SavedReport, err error) {
			page, more, err = store.Reports(tx, store.ReportQuery{After: q.seq, Limit: feedPage, Bytes: reportBytes})
			return page, err
		})
		if err != nil {
			return err
		}
		for i := range page {
			q.locator.Report(&page[i])
			q.seq, q.saved = page[i].Seq, page[i].Saved
		}
		if !more {
			q.located = min(q.located, q.seq) // retention may have taken the rest
		}
	}
	return nil
}

func (q *inquiry) step() error {
	now, wall := q.timeline.Now(), clock.Wall()
	for _, h := range q.analysis.take() {
		if err := q.meet(h); err != nil {
			return err
		}
		q.locator.Heartbeat(h.agent, h.heartbeat, h.at)
		now = max(now, h.at)
	}
	findings := q.locator.Step(now, wall)
	notes := q.runs.notes(findings, now)
	if len(findings)+len(notes) == 0 && q.seq-q.located < markEvery {
		return nil
	}
	q.located = q.seq
	return q.change(store.Change{Findings: findings, Notes: notes, Located: q.seq})
}

func (q *inquiry) publish(warm bool) {
	found := overview{warm: warm, background: q.locator.Background(), cutOff: q.locator.CutOff(), notices: q.locator.Notices()}
	if !warm { // it has yet to hear of them all
		maps.Copy(found.cutOff, q.analysis.latest().cutOff)
	}
	if lag := q.timeline.Now().Sub(q.saved); !q.current && lag > notableLag {
		found.notices = append(found.notices, fmt.Sprintf("Reports come faster than they can be weighed. Findings are %s behind.", lag.Round(time.Second)))
	}
	found.racks, found.loss = q.locator.RackLoss(q.timeline.Now())
	q.analysis.publish(found)
}
