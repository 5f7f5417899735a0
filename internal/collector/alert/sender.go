package alert

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

const (
	// A round sends for about this long before it saves, and looks for something more urgent.
	roundEvery = 250 * time.Millisecond
	maxPause   = 10 * time.Second
)

// sender feeds one receiver for one leadership.
type sender struct {
	*receiver
	store  Store
	wall   func() time.Time
	mono   func() time.Duration
	ledger *ledger // nil until loaded
	dirty  bool    // the ledger's entries differ from the saved ones

	pause             time.Duration // after the last failure
	retryAt, repeatAt time.Duration
}

func newSender(r *receiver, store Store) *sender {
	return &sender{receiver: r, store: store, wall: clock.Wall, mono: clock.Mono}
}

func (s *sender) run(ctx context.Context) {
	defer s.waiting.Store(0)
	ticker := time.NewTicker(roundEvery)
	defer ticker.Stop()
	var logged string
	for {
		if err := s.round(ctx); err == nil {
			logged = ""
		} else if ctx.Err() == nil && err.Error() != logged {
			logged = err.Error()
			slog.Warn("alerts wait for the store", "receiver", s.name, "err", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// round returns the store's errors. The receiver's are retried by later rounds.
func (s *sender) round(ctx context.Context) error {
	if err := s.catchUp(ctx); err != nil {
		return err
	}
	mutes, err := s.store.Mutes(ctx)
	if err != nil {
		return err
	}
	repeat := s.repeat > 0 && s.mono() >= s.repeatAt
	due, standing := s.events(mutes, repeat)
	s.waiting.Store(int64(len(due)))
	// Saving first fixes the events' keys for any later leader.
	if err := s.save(); err != nil || s.mono() < s.retryAt {
		return err
	}
	s.deliver(ctx, due)
	if err := s.save(); err != nil {
		return err
	}
	if repeat && s.mono() >= s.retryAt {
		// Alertmanager forgets its alerts when it restarts.
		for batch := range slices.Chunk(standing, s.batch) {
			if s.try(ctx, batch) != nil {
				return nil // try has arranged the retry
			}
		}
		s.repeatAt = s.mono() + s.repeat
	}
	return nil
}

// events returns what is due, most urgent first, and with repeat also the alerts that stand as they were told.
func (s *sender) events(mutes []api.Mute, repeat bool) (due, standing []Event) {
	now, hold := s.wall(), s.hold()
	for id, e := range s.ledger.Entries {
		v := viewOf(e.finding, mutes, now)
		if stale := e.stale(now); stale || e.spent(v) {
			if stale {
				s.skipped.Add(1)
			}
			delete(s.ledger.Entries, id)
			s.dirty = true
		} else if change := e.due(v, now, hold); change != "" {
			due = append(due, s.event(change, e, v))
		} else if repeat && e.Events > 0 {
			standing = append(standing, s.event(Updated, e, v))
		}
	}
	slices.SortFunc(due, func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.Severity, b.Severity), cmp.Compare(a.Finding.FirstRevision, b.Finding.FirstRevision))
	})
	return due, standing
}

func (s *sender) deliver(ctx context.Context, due []Event) {
	start := s.mono()
	for batch := range slices.Chunk(due, s.batch) {
		err := s.try(ctx, batch)
		if err == nil {
			for _, event := range batch {
				s.ledger.told(event.Finding.ID, event.Change, event.view, s.wall())
			}
			s.dirty = true
			s.sent.Add(int64(len(batch)))
		}
		// A receiver that objects to one event may well take the next.
		if err != nil && !errors.Is(err, errRejected) || s.mono()-start > roundEvery {
			return
		}
	}
}

// try sends once. After a failure, later rounds pause for longer and longer.
func (s *sender) try(ctx context.Context, events []Event) error {
	err := s.send(ctx, events)
	if err == nil {
		s.pause, s.retryAt = 0, 0
	} else if ctx.Err() == nil {
		s.failed.Add(1)
		s.pause = min(max(2*s.pause, roundEvery), maxPause)
		s.retryAt = s.mono() + s.pause
		slog.Warn("an alert was not delivered", "receiver", s.name, "retry", s.pause, "err", err)
	}
	return err
}
