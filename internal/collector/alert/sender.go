package alert

import (
	"context"
	"log/slog"
	"math"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// roundEvery is how soon a retry, a silence or the end of a hold is noticed. A changed finding starts a round at once.
const roundEvery = 250 * time.Millisecond

// sender feeds one receiver for one leadership. Only its sends run on other goroutines.
type sender struct {
	*receiver
	store     Store
	wall      func() time.Time
	mono      func() time.Duration
	ledger    *ledger // nil until loaded
	outbox    outbox
	repeatAt  time.Duration
	standing  map[string]bool // the findings whose alerts are to be repeated
	delivered bool            // the receiver has taken an event or a repeat from this sender
}

func newSender(r *receiver, store Store) *sender {
	return &sender{
		receiver: r, store: store, wall: store.Wall, mono: clock.Mono,
		outbox: newOutbox(max(r.parallel, r.most)), repeatAt: math.MinInt64,
	}
}

func (s *sender) now() time.Time { return s.store.Now().Time() }

func (s *sender) run(ctx context.Context) {
	defer s.waiting.Store(0)
	defer s.overdue.Store(0)
	defer s.unrepeated.Store(0)
	defer s.holding.Store(nil)
	defer s.failingSince.Store(nil)
	ticker := time.NewTicker(roundEvery)
	defer ticker.Stop()
	var logged string
	for ctx.Err() == nil {
		err := s.round(ctx)
		if err == nil {
			logged = ""
		} else if ctx.Err() == nil && err.Error() != logged {
			logged = err.Error()
			slog.Warn("alerts wait for the store", "receiver", s.name, "err", err)
		}
		s.wait(ctx, ticker.C, err == nil)
	}
	for len(s.outbox.busy) > 0 {
		s.finish(ctx, <-s.outbox.done)
	}
	if s.ledger != nil && s.outbox.current {
		_ = s.save() // fails if the leadership has ended, and the next leader repeats the last events
	}
}

// wait records deliveries until the next round is due: at a tick, or if prompt, as soon as there may be more to send.
func (s *sender) wait(ctx context.Context, tick <-chan time.Time, prompt bool) {
	for {
		changed := s.store.Changed()
		if prompt && s.store.Revision() > s.ledger.After {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-tick:
			return
		case <-changed:
		case d := <-s.outbox.done:
			if s.finish(ctx, d); prompt && d.err == nil && len(s.outbox.sending[d.lane]) == 0 {
				return
			}
		}
	}
}

// round returns the store's errors. The receiver's are retried by later rounds.
func (s *sender) round(ctx context.Context) error {
	s.outbox.clear()
	mutes, err := s.store.Mutes(ctx)
	if err != nil {
		return err
	}
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	s.followAnalysis()
	due := s.events(mutes)
	s.dateFailures(due)
	// Saving first fixes the events' keys for any later leader.
	if err := s.save(); err != nil {
		return err
	}
	s.enqueue(due)
	s.showHolding()
	s.dispatch(ctx)
	return nil
}

// events returns the next event of each finding that has one, oldest first.
func (s *sender) events(mutes []api.Mute) (due []Event) {
	l, now, hold := s.ledger, s.now(), s.holdFor()
	l.regroup(mutes, now)
	l.standDown(s.elsewhere.take())
	repeat := s.repeat > 0 && s.mono() >= s.repeatAt
	if repeat { // Alertmanager forgets its alerts when it restarts
		s.repeatAt, s.standing = s.mono()+s.repeat, map[string]bool{}
	}
	hasEvent := map[string]bool{}
	for _, e := range l.oldestFirst() {
		l.dirty = e.relist() || l.dirty
		s.labelAsCluster(e)
		id, v := e.finding.ID, e.view(mutes)
		if repeat && e.Events > 0 {
			s.standing[id] = true
		}
		next := e.Attempt
		if next == nil || !s.outbox.busy[id] {
			next = e.next(e.due(v, now, s.holdOf(e, hold, now)), v)
		}
		switch stale := e.stale(now); {
		case (stale || e.spent(v, now)) && !s.outbox.busy[id]:
			if l.remove(e); stale && e.finding.Kind != api.Harm {
				s.skipped.Add(1)
			}
		case next == e.Attempt && s.leftToCluster(e):
		case next != nil:
			l.try(e, next, now)
			due, hasEvent[id] = append(due, s.alertEvent(next.Change, e, next.View)), true
		case s.standing[id] && e.Events > 0 && (!e.Copied || !e.over()):
			due = append(due, s.repeatEvent(e, v))
		}
	}
	for _, v := range l.Verified {
		if !v.Told && !hasEvent[v.Finding] {
			if f := v.finding; v.View == nil {
				v.View, l.dirty = &view{Severity: f.Graded(), Name: alertName(f), Quiet: quiet(f, mutes)}, true
			}
			due = append(due, s.verifiedEvent(v))
		}
	}
	if l.GapUntold {
		due = append(due, s.restoredEvent(l.Gap))
	}
	return due
}
