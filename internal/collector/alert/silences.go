package alert

import (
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

func (e Event) quiet() bool { return e.view.Quiet != "" && e.Change != Resolved }

// matchers select the finding's alert at any severity.
func matchers(event Event) (all []matcher) {
	for _, name := range slices.Sorted(maps.Keys(event.Labels)) {
		if name != "alertname" && name != "severity" {
			all = append(all, matcher{Name: name, Value: event.Labels[name]})
		}
	}
	return all
}

// matchSilences gives each quiet alert among events a silence, and ends those of the others.
func (a *alertmanager) matchSilences(ctx context.Context, events []Event, silences []silence, now time.Time) error {
	silences = slices.DeleteFunc(silences, func(s silence) bool { return s.CreatedBy != author || s.Status.State == "expired" })
	for _, event := range events {
		wanted := silence{Matchers: matchers(event), StartsAt: now, CreatedBy: author}
		for _, s := range silences {
			if !slices.Equal(s.Matchers, wanted.Matchers) {
				continue
			}
			if event.quiet() {
				wanted = s
			} else if _, err := a.call(ctx, http.MethodDelete, "silence/"+s.ID, nil, nil); err != nil {
				return err
			}
		}
		if event.quiet() && wanted.EndsAt.Sub(now) < lease/2 {
			wanted.EndsAt, wanted.Comment = now.Add(lease), string(event.view.Quiet)+" in dropsight: "+event.URL
			if _, err := a.call(ctx, http.MethodPost, "silences", wanted, nil); err != nil {
				return err
			}
		}
	}
	return nil
}
