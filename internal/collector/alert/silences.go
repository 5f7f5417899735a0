package alert

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"dropsight/internal/clock"
)

// author marks the silences that dropsight may end.
const author = "dropsight"

// silence is Alertmanager's. It keeps an alert from paging again, without the lie of resolving it.
type silence struct {
	ID        string    `json:"id,omitempty"`
	Matchers  []matcher `json:"matchers"`
	StartsAt  time.Time `json:"startsAt"`
	EndsAt    time.Time `json:"endsAt"`
	CreatedBy string    `json:"createdBy"`
	Comment   string    `json:"comment"`
	Status    struct {
		State string `json:"state"`
	} `json:"status,omitzero"`
}

type matcher struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	IsRegex bool   `json:"isRegex"`
}

func (e Event) quiet() bool { return e.Quiet && e.Change != Resolved }

// matchers select the finding's alert under any name, severity or recurrence.
func matchers(event Event) (all []matcher) {
	for _, name := range slices.Sorted(maps.Keys(event.Labels)) {
		if name != "alertname" && name != "severity" && name != "recurrence" {
			all = append(all, matcher{Name: name, Value: event.Labels[name]})
		}
	}
	return all
}

// ourSilences asks only for the finding's, since a shared Alertmanager may hold any number of others.
func (a *alertmanager) ourSilences(ctx context.Context, event Event) (ours []silence, err error) {
	_, err = a.call(ctx, http.MethodGet, "silences", nil, &ours, fmt.Sprintf("finding=%q", event.Finding.ID))
	return slices.DeleteFunc(ours, func(s silence) bool {
		return s.CreatedBy != author || s.Status.State == "expired" || !slices.Equal(s.Matchers, matchers(event))
	}), err
}

func (a *alertmanager) endSilences(ctx context.Context, ours []silence) error {
	for _, s := range ours {
		if _, err := a.call(ctx, http.MethodDelete, "silence/"+s.ID, nil, nil); err != nil {
			return err
		}
	}
	return nil
}

// matchSilence makes sure that the event's alert has a silence that will last if it is quiet, and none of dropsight's if not.
func (a *alertmanager) matchSilence(ctx context.Context, event Event, now clocks, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	ours, err := a.ourSilences(ctx, event)
	if err != nil {
		return err
	}
	if !event.quiet() {
		return a.endSilences(ctx, ours)
	}
	// Alertmanager moves a start in its past to its present.
	wanted := silence{Matchers: matchers(event), StartsAt: now.early.Add(-lease), CreatedBy: author}
	if len(ours) > 0 {
		wanted = ours[0]
	}
	if wanted.EndsAt.Sub(now.late) >= lease/2 {
		return nil
	}
	wanted.EndsAt, wanted.Comment = now.late.Add(lease), string(event.view.Quiet)+" in dropsight: "+event.URL
	_, err = a.call(ctx, http.MethodPost, "silences", wanted, nil)
	if errors.Is(err, errRejected) {
		a.silenceRejectedAt.Store(new(clock.Mono()))
	}
	return err
}

// rejectsSilences goes by the last two repeats, each of which asks again for a silence that is missing.
func (a *alertmanager) rejectsSilences() bool {
	at := a.silenceRejectedAt.Load()
	return at != nil && clock.Mono()-*at < 2*repeatEvery
}

// unmute ends dropsight's silences on the alerts that must not be quiet, going by what Alertmanager holds and not by what it was told.
// An event whose alert stays muted by one has not been delivered.
func (a *alertmanager) unmute(ctx context.Context, listed []listedAlert, events []Event) undelivered {
	failed := undelivered{}
	for _, event := range events {
		muted := func(l listedAlert) bool { return len(l.Status.SilencedBy) > 0 && maps.Equal(l.Labels, event.Labels) }
		if event.Quiet || event.Change == Resolved || !slices.ContainsFunc(listed, muted) {
			continue
		}
		ours, err := a.ourSilences(ctx, event)
		if err != nil { // the silences may be other people's, and the next repeat asks again
			break
		}
		if err := a.endSilences(ctx, ours); err != nil {
			failed[event.Finding.ID] = fmt.Errorf("end dropsight's silence: %w", err)
		}
	}
	return failed
}
