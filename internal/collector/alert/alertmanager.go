package alert

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// lease is how long an alert or a silence outlives its last repeat.
// It is long, because Alertmanager takes its end for a repair, and an outage of the collectors is not one.
const lease = 24 * time.Hour

// alertmanager speaks version 2 of Alertmanager's API.
type alertmanager struct {
	api    *url.URL
	routes atomic.Pointer[route]
}

func alertmanagerReceiver(base *url.URL) *receiver {
	// People paste the address of the alerts route as often as that of the server.
	base = new(*base)
	base.Path, base.RawPath = strings.TrimSuffix(strings.TrimRight(base.Path, "/"), "/api/v2/alerts"), ""
	a := &alertmanager{api: base.JoinPath("api/v2")}
	return &receiver{send: a.send, batch: 500, parallel: 1, hold: a.hold, repeat: 30 * time.Second}
}

type postedAlert struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL"`
}

func (a *alertmanager) call(ctx context.Context, method, path string, in, out any) (http.Header, error) {
	return call(ctx, receiverClient, method, a.api.JoinPath(path).String(), nil, in, out)
}

func (a *alertmanager) send(ctx context.Context, events []Event) error {
	var silences []silence
	header, listErr := a.call(ctx, http.MethodGet, "silences", nil, &silences)
	if listErr != nil && !errors.Is(listErr, errRejected) {
		return listErr
	}
	// Alertmanager judges what has ended by its own clock, so times are put on that.
	now, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		now = clock.Wall()
	}
	silences = slices.DeleteFunc(silences, func(s silence) bool { return s.CreatedBy != author || s.Status.State == "expired" })
	var alerts []postedAlert
	var refused error
	for _, event := range events {
		if event.replaces != nil {
			alerts = append(alerts, posted(event, event.replaces, true, now))
		}
		// A quiet alert is sent only once its silence stands. Alertmanager may have restarted and lost both.
		if err = listErr; event.quiet() && err == nil {
			err = a.silence(ctx, event, silences, now)
		}
		switch {
		case !event.quiet(), err == nil:
			alerts = append(alerts, posted(event, event.Labels, event.Change == Resolved, now))
		case errors.Is(err, errRejected): // a proxy may forbid silences
			refused = err
		default:
			return err
		}
	}
	if refused != nil {
		slog.Warn("Alertmanager's silences are out of reach, so an acknowledged or silenced alert may page again", "err", refused)
	}
	if len(alerts) > 0 {
		if _, err := a.call(ctx, http.MethodPost, "alerts", alerts, nil); err != nil {
			return err
		}
	}
	a.readRoutes(ctx)
	return a.endSilences(ctx, events, silences)
}

func posted(event Event, labels map[string]string, ended bool, now time.Time) postedAlert {
	past := now.Add(-time.Second)
	alert := postedAlert{labels, annotations(event), event.Finding.Started, now.Add(lease), event.URL}
	if alert.StartsAt.After(past) {
		alert.StartsAt = past
	}
	if ended {
		alert.EndsAt = now
	}
	return alert
}

func annotations(event Event) map[string]string {
	f := event.Finding
	notes := map[string]string{
		"summary": event.Summary, "description": f.Why, "url": event.URL, "command": "dropsight findings " + f.ID,
		"state": string(f.State), "kind": string(f.Kind),
		"device": f.Device, "host": f.Host, "cause": string(f.Cause), "suspects": some(f.Suspects, 16, api.Link.String),
		"sizes": sizes(f), "unreachable": unreachable(f), "ending": string(f.Ending), "verified": verifiedSummary(f),
	}
	if l := f.Link; l != nil {
		notes["from_device"], notes["from_port"], notes["to_device"], notes["to_port"] = l.FromDevice, l.FromPort, l.ToDevice, l.ToPort
	}
	if f.LossRate > 0 {
		notes["loss_rate"] = strconv.FormatFloat(f.LossRate, 'g', 3, 64)
	}
	if g := event.Group; g != nil {
		notes["findings"], notes["hosts"] = strconv.Itoa(g.Findings), strings.Join(g.OpenOn, ", ")
	}
	if ack := f.Acknowledged; ack != nil {
		notes["acknowledged"] = strings.TrimSuffix(fmt.Sprintf("%s: %s", ack.By, ack.Note), ": ")
	}
	maps.DeleteFunc(notes, func(_, value string) bool { return value == "" })
	return notes
}
