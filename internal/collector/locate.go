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
	"dropsight/internal/locate/record"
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
	// After plainAfter failures in a row, a locator without the topology takes over for plainFor.
	plainAfter = 2
	plainFor   = 5 * time.Second
	// A failure this long after the last starts a new row.
	failuresApart = time.Minute
)

// inquiry is one locator with its place in the saved reports.
type inquiry struct {
	*Leader
	// plain makes it run without the topology. It then names no port, but every flip and loss still reaches a finding.
	plain bool
	// floor is the last report that it must not be reminded of, because an earlier locator failed on those.
	floor uint64

	locator  *locate.Locator
	recorder *record.Writer
	orders   *orders
	runs     *runs
	seq      uint64      // of the last report that it was given
	saved    api.Instant // of that report
	reading  bool        // it is taking in that report
	current  bool        // it has been given every report
	located  uint64      // the store's Totals.Located; until seq is there, the locator is only being reminded
}

// locate runs the locator for the term. It reads reports from the store, so it never holds up their acknowledgement.
// A locator that fails is replaced by one that reads the same reports again.
func (l *Leader) locate() {
	var floor uint64
	var lastFailure time.Duration
	for inRow := 0; pause(l.ctx, stepPeriod/5, nil); {
		if o := l.orders.Load(); o == nil || o.plan == nil {
			l.analysis.take()
			continue
		}
		q := &inquiry{Leader: l, orders: l.orders.Load(), plain: inRow >= plainAfter, floor: floor}
		err := q.run()
		if err == nil || l.ctx.Err() != nil {
			if q.plain {
				floor, inRow = q.located, 0
			}
			continue
		}
		if clock.Mono()-lastFailure > failuresApart {
			inRow = 0
		}
		inRow, lastFailure = inRow+1, clock.Mono()
		outcome := "Its reports are being weighed again."
		if inRow >= plainAfter {
			outcome = "The findings for its reports name no port."
		}
		if q.plain && q.reading {
			floor, outcome = q.seq, fmt.Sprintf("It cannot take in report %d, which `dropsight reports` still lists.", q.seq)
		}
		l.cfg.Log.Error("the locator failed", "error", err)
		l.analysis.fail(fmt.Sprintf("The analysis failed at %s; the leader's log has the cause. %s", clock.Wall().UTC().Format(time.RFC3339), outcome))
		pause(l.ctx, 10*stepPeriod, nil)
	}
}

// run goes on until the topology changes. A fault in the locator must not stop the saving of reports.
func (q *inquiry) run() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v\n%s", cause, debug.Stack())
		}
		q.recorded(q.recorder.Close())
	}()
	if err := q.open(); err != nil {
		return err
	}
	var publishAt, listening time.Duration
	opened := clock.Mono()
	for before := opened; pause(q.ctx, q.rest(), nil); before = clock.Mono() {
		if now := clock.Mono(); now-before > stall {
			listening = now + 2*q.orders.interval // agents are not silent just because this process was
		}
		if o := q.Leader.orders.Load(); o.topology != q.orders.topology {
			return nil
		} else if o.plan != q.orders.plan && o.plan != nil {
			q.follow(o)
		}
		// Heartbeats are taken first, so that every report that they count on is in the store.
		heard := q.analysis.take()
		if err := q.feed(); err != nil {
			return err
		}
		q.hear(heard)
		if clock.Mono() < listening || q.seq < q.located {
			continue
		}
		last := q.plain && q.current && clock.Mono()-opened > plainFor
		if err := q.step(last); err != nil || last {
			return err
		}
		if now := clock.Mono(); now > publishAt {
			q.publish(now-opened > warmUp && !q.plain)
			publishAt = now + max(overviewPeriod, 50*(clock.Mono()-now))
		}
	}
	return nil
}

// open gives a new locator the findings and reports that its predecessor had in mind.
func (q *inquiry) open() error {
	h, err := view(q.Leader, func(tx *kv.Tx) (handover, error) {
		q.runs = readRuns(tx, q.orders)
		return readHandover(tx, q.timeline.Now())
	})
	if err != nil {
		return err
	}
	t, options := q.orders.topology, locate.Options{Critical: q.cfg.CriticalLoss, MTU: q.orders.plan.Options.MTU}
	if q.seq, q.located = max(h.after, q.floor), h.located; q.plain {
		t, q.seq = nil, max(h.located, q.floor)
	} else if q.cfg.Record != "" {
		q.recorder, err = record.Create(q.cfg.Record, t, options, q.timeline.Now())
		q.recorded(err)
	}
	q.locator = locate.New(t, options, h.known)
	q.follow(q.orders)
	for name := range q.runs.latest {
		q.apply(locate.Input{Expect: name})
	}
	return nil
}

func (q *inquiry) follow(o *orders) {
	q.orders = o
	q.apply(locate.Input{Roster: new(o.plan.Roster())})
}

func (q *inquiry) apply(in locate.Input) {
	q.recorded(q.recorder.Add(in))
	q.locator.Apply(in)
}

// recorded gives up on a recording that has failed.
func (q *inquiry) recorded(err error) {
	if err != nil {
		q.cfg.Log.Error("the locator's inputs are no longer recorded", "error", err)
		_ = q.recorder.Close() // it has failed already
		q.recorder = nil
	}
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
			q.seq, q.saved, q.reading = page[i].Seq, page[i].Saved, true
			q.apply(locate.Input{Report: &page[i]})
			q.reading = false
		}
		if !more {
			q.located = min(q.located, q.seq) // retention may have taken the rest
		}
	}
	return nil
}

func (q *inquiry) hear(heard []heard) {
	for _, h := range heard {
		if !q.current {
			h.heartbeat.Tallies = nil // they vouch for reports that the locator has yet to see
		}
		q.meet(h)
		q.apply(locate.Input{Heartbeat: &locate.Heard{Agent: h.agent, Heartbeat: h.heartbeat, At: h.at}})
	}
}

// step commits the findings that have changed. With mark, it saves its progress even if there are none.
func (q *inquiry) step(mark bool) error {
	in := locate.Input{Step: &locate.Moment{Now: q.timeline.Now(), Wall: clock.Wall()}}
	findings := q.locator.Apply(in)
	notes := q.runs.notes(findings)
	if mark || len(findings)+len(notes) > 0 || q.seq-q.located >= markEvery {
		if err := q.change(store.Change{Findings: findings, Notes: notes, Located: q.seq}); err != nil {
			return err
		}
		q.located = q.seq
	}
	q.recorded(q.recorder.Add(in))
	return nil
}

func (q *inquiry) publish(warm bool) {
	found := overview{warm: warm, background: q.locator.Background(), cutOff: q.locator.CutOff(), notices: q.locator.Notices()}
	if !warm { // it has yet to hear of them all
		maps.Copy(found.cutOff, q.analysis.latest().cutOff)
	}
	if !q.current {
		found.behind = q.timeline.Now().Sub(q.saved)
	}
	if found.behind > notableLag {
		found.notices = append(found.notices, fmt.Sprintf("Reports come faster than they can be weighed. Findings are %s behind.", found.behind.Round(time.Second)))
	}
	found.rates = q.locator.Rates()
	found.racks, found.loss = q.locator.RackLoss(q.timeline.Now())
	q.analysis.publish(found)
}
