package alert

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

const (
	maxPause = 10 * time.Second
	// overdueAfter failures, about 8 s of trying, an event is worth a notice.
	overdueAfter = 6
)

// Each lane has sends of its own, so an event that fails, or a flood of warnings, never holds up a new page.
const (
	newCritical = iota
	newWarning
	retryCritical
	retryWarning
	lanes
)

// outbox holds the events that are due, between one round and the next.
type outbox struct {
	queues  [lanes][]Event
	sending [lanes][]time.Duration // when each send under way began, oldest first
	fits    [lanes]int             // the most events in a send, once the receiver has rejected more, until the lane is idle
	current bool                   // the last round got as far as filling the queues
	busy    map[string]bool        // the findings with an event on its way
	retries map[string]retry       // by Event.Key
	done    chan delivery
	start   func(func())  // runs a send
	warnAt  time.Duration // the next time that a failure is logged
}

type retry struct {
	failures int
	at       time.Duration
}

type delivery struct {
	lane   int
	began  time.Duration
	events []Event
	err    error
}

// undelivered is the error of a send that failed only for some findings, by id.
type undelivered map[string]error

func (u undelivered) Error() string { return u[slices.Min(slices.Collect(maps.Keys(u)))].Error() }

// took reports whether the receiver took one of the events.
func (d delivery) took(event Event) bool {
	some, partly := errors.AsType[undelivered](d.err)
	return d.err == nil || partly && some[event.Finding.ID] == nil
}

func newOutbox(most int) outbox {
	return outbox{busy: map[string]bool{}, done: make(chan delivery, lanes*most), start: func(send func()) { go send() }}
}

func (o *outbox) clear() { o.queues, o.current = [lanes][]Event{}, false }

// enqueue fills the queues with the events that can go now. Retries take turns.
func (s *sender) enqueue(due []Event) {
	o, retries := &s.outbox, map[string]retry{}
	var waiting, overdue, unrepeated int64
	slices.SortStableFunc(due, func(a, b Event) int { return cmp.Compare(o.retries[a.Key].at, o.retries[b.Key].at) })
	for _, event := range due {
		lane := newCritical
		r, failed := o.retries[event.Key]
		if failed {
			retries[event.Key], lane = r, retryCritical
		}
		if event.Severity != api.Critical || event.Change != Firing {
			lane++
		}
		if event.Change != repeated {
			waiting++
		} else if failed {
			unrepeated++
		}
		if r.failures >= overdueAfter {
			overdue++
		}
		if !o.busy[event.Finding.ID] && (!failed || r.at <= s.mono()) {
			o.queues[lane] = append(o.queues[lane], event)
		}
	}
	for lane := range lanes {
		if len(o.queues[lane])+len(o.sending[lane]) == 0 {
			o.fits[lane] = 0
		}
	}
	o.retries, o.current = retries, true
	s.waiting.Store(waiting)
	s.overdue.Store(overdue)
	s.unrepeated.Store(unrepeated)
}

// dispatch starts as many sends as the lanes have room for.
func (s *sender) dispatch(ctx context.Context) {
	for lane := range lanes {
		for s.startNext(ctx, lane) {
		}
	}
}

// hasRoom lets a lane double with each round for as long as the receiver keeps its sends waiting, so that they hold up no others.
func (s *sender) hasRoom(lane int) bool {
	began := s.outbox.sending[lane]
	slow, _ := slices.BinarySearch(began, s.mono()-roundEvery/2)
	return len(began) < min(s.parallel+2*slow, max(s.parallel, s.most))
}

func (s *sender) startNext(ctx context.Context, lane int) bool {
	o := &s.outbox
	n := min(len(o.queues[lane]), cmp.Or(o.fits[lane], s.batch))
	if n == 0 || !s.hasRoom(lane) || ctx.Err() != nil {
		return false
	}
	events := o.queues[lane][:n]
	o.queues[lane] = o.queues[lane][n:]
	began := s.mono()
	o.sending[lane] = append(o.sending[lane], began)
	for _, event := range events {
		o.busy[event.Finding.ID] = true
	}
	o.start(func() { o.done <- delivery{lane, began, events, s.send(ctx, events)} })
	return true
}

// finish records how a send went. After a failure its place stays empty until the next round, which spares a receiver that is down.
func (s *sender) finish(ctx context.Context, d delivery) {
	o := &s.outbox
	i := slices.Index(o.sending[d.lane], d.began)
	o.sending[d.lane] = slices.Delete(o.sending[d.lane], i, i+1)
	for _, event := range d.events {
		delete(o.busy, event.Finding.ID)
	}
	if len(d.events) > 1 && errors.Is(d.err, errRejected) { // It may be too large, or one event may spoil it.
		o.fits[d.lane], o.queues[d.lane] = len(d.events)/2, slices.Concat(d.events, o.queues[d.lane])
		s.startNext(ctx, d.lane)
		return
	}
	for _, event := range d.events {
		if d.took(event) || ctx.Err() == nil {
			s.recordCustody(s.ledger.Entries[event.Finding.ID], event.Change, d.took(event))
		}
		if !d.took(event) {
			r := o.retries[event.Key]
			o.retries[event.Key] = retry{r.failures + 1, s.mono() + min(roundEvery<<min(r.failures, 8), maxPause)}
			continue
		}
		s.delivered = true
		s.deniedAt.Store(nil)
		if e := s.ledger.Entries[event.Finding.ID]; e != nil && e.Copied {
			e.Copied, s.ledger.dirty = false, true
		}
		delete(s.standing, event.Finding.ID)
		delete(o.retries, event.Key)
		if event.Change != repeated {
			s.tellCluster(event)
			s.ledger.told(event, s.now())
			s.sent.Add(1)
		}
	}
	if errors.Is(d.err, errDenied) {
		s.deniedAt.Store(new(clock.Mono()))
	}
	if d.err == nil {
		s.startNext(ctx, d.lane)
	} else if ctx.Err() == nil {
		if s.failed.Add(1); s.mono() >= o.warnAt {
			o.warnAt = s.mono() + maxPause
			slog.Warn("an alert was not delivered, and will be tried again", "receiver", s.name, "finding", d.events[0].Finding.ID, "err", d.err)
		}
	}
}
