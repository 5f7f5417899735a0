package alert

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/collector/contain"
)

// An alert is a stray if Alertmanager holds it and its ledger does not: it was sent under another URL, or arrived after its end.

// tidy ends the alerts that no sender will, until ctx ends.
func (a *alertmanager) tidy(ctx context.Context, r *receiver, store Store) {
	var both sync.WaitGroup
	both.Go(contain.Keep(ctx, "the ending of stray alerts", func() { a.endForgotten(ctx, r, store) }))
	both.Go(contain.Keep(ctx, "the ending of stray alerts", func() { a.endStrays(ctx, r, store) }))
	both.Wait()
}

// listOwn returns the alerts that have exactly this fleet's labels.
func (a *alertmanager) listOwn(ctx context.Context, r *receiver) ([]listedAlert, error) {
	listed, err := a.list(ctx, fmt.Sprintf(`alertname=~"%s|%s|%s|%s"`, linkFault, congestion, hostTrouble, blind))
	return slices.DeleteFunc(listed, func(l listedAlert) bool { return !r.owns(l.Labels) }), err
}

// endStrays resolves the strays of findings that are over, once nobody has repeated them for as long as an alert is held.
func (a *alertmanager) endStrays(ctx context.Context, r *receiver, store Store) {
	var since map[string]time.Duration // when each was first listed as it is now
	for clock.Sleep(ctx, r.repeat) {
		listed, hold, err := a.strays(ctx, r, store)
		if err != nil { // a proxy may allow only posts
			continue
		}
		before, now := since, clock.Mono()
		since = map[string]time.Duration{}
		listed = slices.DeleteFunc(listed, func(l listedAlert) bool {
			key := fmt.Sprint(l.Labels, l.UpdatedAt.UnixNano())
			since[key] = cmp.Or(before[key], now)
			return now-since[key] < max(hold, 3*r.repeat)
		})
		if err := a.end(ctx, listed); err != nil && ctx.Err() == nil {
			slog.Warn("could not resolve the alerts of findings that are over", "receiver", r.name, "err", err)
		}
	}
}

// strays returns those of findings that are over, and how long to hold them. A finding that the store lacks may be another fleet's.
func (a *alertmanager) strays(ctx context.Context, r *receiver, store Store) ([]listedAlert, time.Duration, error) {
	listed, err := a.listOwn(ctx, r)
	if err != nil || len(listed) == 0 {
		return nil, 0, err
	}
	var saved ledger
	note, err := store.Note(ctx, r.key)
	if err == nil {
		err = api.Unmarshal(note, &saved)
	}
	if err != nil {
		return nil, 0, err
	}
	listed = slices.DeleteFunc(listed, func(l listedAlert) bool {
		id := l.Labels["finding"]
		if saved.Entries[id] != nil {
			return true
		}
		if id == blindID {
			return false
		}
		f, err := store.Finding(ctx, id)
		return err != nil || f == nil || f.State == api.Open
	})
	if len(listed) > 0 {
		a.readRoutes(ctx, requestTimeout)
	}
	return listed, cmp.Or(a.hold(), saved.Hold, defaultHold), nil
}
