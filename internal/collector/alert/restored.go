package alert

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// A restore from a backup forgets the findings that opened since, and with them the alerts that they raised.

// keysPerRestore is more events than one alert has between a backup and its restore.
const keysPerRestore = 1000

// admitGap takes in the latest span that a restore lost. Events of that span may have used the next keys, so those are passed over.
func (l *ledger) admitGap(gap api.Gap, tell bool) {
	if l.Gap.To.Equal(gap.To) {
		return
	}
	for _, e := range l.Entries {
		e.Replaced += keysPerRestore
	}
	l.Gap, l.GapUntold, l.dirty = gap, tell, true
}

// restoreUntold reports whether a new webhook must hear of the latest restore. It must if the former receivers have
// not, since it may have come into use after the backup. If there were none, only a recent restore is news.
func restoreUntold(ctx context.Context, store Store, former roster) (bool, error) {
	gaps, err := store.Gaps(ctx)
	if len(gaps) == 0 {
		return false, err
	}
	end := gaps[len(gaps)-1].To
	ledgers, err := savedLedgers(ctx, store, former.keys())
	if len(ledgers) == 0 {
		return store.Wall().Sub(end) < staleFault, err
	}
	return !slices.ContainsFunc(ledgers, func(l *ledger) bool { return l.Gap.To.Equal(end) && !l.GapUntold }), nil
}

// restoredEvent has a finding that stands for the span, since receivers expect one in every event.
func (r *receiver) restoredEvent(gap api.Gap) Event {
	why := fmt.Sprintf("the collectors were restored from a backup, and have forgotten the findings that opened from %s to %s: "+
		"those get no further events, and a fault that lasts gets a new one", gap.From.UTC().Format(time.RFC3339), gap.To.UTC().Format(time.RFC3339))
	f := &api.Finding{ID: "restore", State: api.Closed, Kind: api.Unknown, Severity: api.Warning, Why: why, Started: gap.From, LastSeen: gap.To, Opened: gap.To}
	event := r.newEvent(strconv.FormatInt(gap.To.Unix(), 10), Restored, f, view{Severity: api.Warning, Name: hostTrouble})
	event.Summary, event.URL = why, r.page
	return event
}

// endForgotten resolves this fleet's alerts that no leader repeats any more, for as long after a restore as one could last.
func (a *alertmanager) endForgotten(ctx context.Context, r *receiver, store Store) {
	gaps, err := store.Gaps(ctx)
	if err != nil || len(gaps) == 0 {
		return
	}
	var before []listedAlert
	for pause := time.Duration(0); store.Wall().Sub(gaps[len(gaps)-1].To) < lease && clock.Sleep(ctx, pause); pause = 3 * r.repeat {
		listed, err := a.listOwn(ctx, r)
		if err == nil {
			err = a.end(ctx, forgotten(ctx, store, before, listed))
		}
		if before = listed; err != nil && ctx.Err() == nil {
			slog.Warn("could not resolve the alerts that a restore has forgotten", "receiver", r.name, "err", err)
		}
	}
}

// owns reports whether an alert has this fleet's labels, and no others.
func (r *receiver) owns(labels map[string]string) bool {
	extra, own := maps.Clone(labels), identity("", view{Recurrence: 1}, nil)
	maps.DeleteFunc(extra, func(name, _ string) bool { _, is := own[name]; return is })
	return maps.Equal(extra, r.labels)
}

// forgotten returns the alerts that have not been repeated between two listings.
// An open finding keeps its only alert, which is not repeated while Alertmanager refuses to silence it.
func forgotten(ctx context.Context, store Store, before, listed []listedAlert) (ended []listedAlert) {
	updated, alerts := map[string]time.Time{}, map[string]int{}
	for _, l := range before {
		updated[fmt.Sprint(l.Labels)] = l.UpdatedAt
	}
	for _, l := range listed {
		alerts[l.Labels["finding"]]++
	}
	for _, l := range listed {
		id := l.Labels["finding"]
		if !updated[fmt.Sprint(l.Labels)].Equal(l.UpdatedAt) {
			continue
		}
		if f, err := store.Finding(ctx, id); err == nil && (f == nil || f.State != api.Open || alerts[id] > 1) {
			l.Annotations = map[string]string{"summary": l.Annotations["summary"] + "; forgotten in a restore, which is no sign of a repair"}
			ended = append(ended, l)
		}
	}
	return ended
}
