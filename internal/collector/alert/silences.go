package alert

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"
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

// silence makes sure that the event's alert has a silence that will last.
func (a *alertmanager) silence(ctx context.Context, event Event, ours []silence, now time.Time) error {
	wanted := silence{Matchers: matchers(event), StartsAt: now, CreatedBy: author}
	if i := slices.IndexFunc(ours, func(s silence) bool { return slices.Equal(s.Matchers, wanted.Matchers) }); i >= 0 {
		wanted = ours[i]
	}
	if wanted.EndsAt.Sub(now) >= lease/2 {
		return nil
	}
	wanted.EndsAt, wanted.Comment = now.Add(lease), string(event.view.Quiet)+" in dropsight: "+event.URL
	_, err := a.call(ctx, http.MethodPost, "silences", wanted, nil)
	return err
}

// endSilences ends those of the alerts that are no longer quiet.
func (a *alertmanager) endSilences(ctx context.Context, events []Event, ours []silence) (err error) {
	for _, event := range events {
		selecting := matchers(event)
		for _, s := range ours {
			if !event.quiet() && slices.Equal(s.Matchers, selecting) {
				_, failure := a.call(ctx, http.MethodDelete, "silence/"+s.ID, nil, nil)
				err = cmp.Or(err, failure)
			}
		}
	}
	return err
}
