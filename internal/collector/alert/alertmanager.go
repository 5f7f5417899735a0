package alert

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"regexp"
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

const repeatEvery = 30 * time.Second

// pagePatience is how long a page waits for a read that it can do without.
const pagePatience = time.Second

// alertmanager speaks version 2 of Alertmanager's API.
type alertmanager struct {
	api     *url.URL
	routes  atomic.Pointer[route]
	started *atomic.Int64 // the receiver's
	// silenceRejectedAt is when it last would not make a silence, on clock.Mono.
	silenceRejectedAt atomic.Pointer[time.Duration]
}

func alertmanagerReceiver(base *url.URL) *receiver {
	// People paste the address of the alerts route as often as that of the server.
	base = new(*base)
	base.Path, base.RawPath = strings.TrimSuffix(strings.TrimRight(base.Path, "/"), "/api/v2/alerts"), ""
	a := &alertmanager{api: base.JoinPath("api/v2")}
	r := &receiver{
		send: a.send, tidy: a.tidy, rejectsSilences: a.rejectsSilences,
		batch: 200, parallel: 1, hold: a.hold, assumedHold: defaultHold, repeat: repeatEvery,
	}
	a.started = &r.started
	return r
}

type postedAlert struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	StartsAt     time.Time         `json:"startsAt"`
	EndsAt       time.Time         `json:"endsAt"`
	GeneratorURL string            `json:"generatorURL"`
}

func (a *alertmanager) call(ctx context.Context, method, path string, in, out any, filters ...string) (http.Header, error) {
	if method != http.MethodGet {
		if err := confirmLead(ctx); err != nil {
			return nil, err
		}
	}
	u := a.api.JoinPath(path)
	u.RawQuery = url.Values{"filter": filters}.Encode()
	return call(ctx, receiverClient, method, u.String(), nil, in, out)
}

// clocks are the earlier and the later of two readings of Alertmanager's clock, by which it judges what has ended.
// One is this node's, and the other the Date of a reply, which a proxy may have written. Either may be wrong.
type clocks struct{ early, late time.Time }

func readClocks(reply http.Header) clocks {
	own := clock.Wall()
	date, err := http.ParseTime(reply.Get("Date"))
	switch {
	case err != nil:
		return clocks{own, own}
	case date.Before(own):
		return clocks{date, own}
	}
	return clocks{own, date}
}

// send posts first what does not depend on a silence, so that no page waits for one.
// An alert that is not quiet needs only its post: an Alertmanager that is busy refuses reads, and still pages.
func (a *alertmanager) send(ctx context.Context, events []Event) error {
	patience := requestTimeout
	if slices.ContainsFunc(events, func(e Event) bool { return e.Change == Firing }) {
		patience = pagePatience
	}
	now := readClocks(a.readRoutes(ctx, patience))
	failed := undelivered{}
	events = slices.DeleteFunc(slices.Clone(events), func(e Event) bool {
		if e.onlyTo != 0 && a.started.Load() > e.onlyTo {
			failed[e.Finding.ID] = errRestarted
		}
		return failed[e.Finding.ID] != nil
	})
	if len(events) == 0 {
		return failed
	}
	var first, later []postedAlert
	for _, event := range events {
		for _, labels := range event.replaces {
			first = append(first, posted(event, labels, true, now))
		}
		if ended := event.Change == Resolved; ended || !event.Quiet && !event.wasQuiet {
			first = append(first, posted(event, event.Labels, ended, now))
		}
	}
	if err := a.post(ctx, first); err != nil {
		return err
	}
	var away, refused error
	for _, event := range events {
		if !event.quiet() && !event.wasQuiet {
			continue
		}
		err := away
		if err == nil {
			err = a.matchSilence(ctx, event, now, patience)
		}
		if errors.Is(err, errRejected) { // a proxy may forbid silences
			refused = err
		} else if away = err; err != nil && event.quiet() {
			failed[event.Finding.ID] = err
		}
		// A quiet alert is sent only once its silence stands. Alertmanager may have restarted and lost both.
		if event.Change != Resolved && (err == nil || !event.Quiet) {
			later = append(later, posted(event, event.Labels, false, now))
		}
	}
	if refused != nil {
		slog.Warn("Alertmanager's silences are out of reach, so an acknowledged or silenced alert may page again", "err", refused)
	}
	if err := a.post(ctx, later); err != nil {
		return err
	}
	listed, err := a.readBack(ctx, events, patience)
	if err == nil {
		maps.Copy(failed, a.dropped(ctx, listed, slices.Concat(first, later), now, patience))
	}
	if err := a.endAgain(ctx, listed, first, now); err != nil {
		return err
	}
	if maps.Copy(failed, a.unmute(ctx, listed, events)); len(failed) > 0 {
		return failed
	}
	return nil
}

func (a *alertmanager) post(ctx context.Context, alerts []postedAlert) (err error) {
	if len(alerts) > 0 {
		_, err = a.call(ctx, http.MethodPost, "alerts", alerts, nil)
	}
	return err
}

// readBack returns the alerts that Alertmanager holds for the events' findings.
// If it does not say, a standing alert is read again with its next repeat.
func (a *alertmanager) readBack(ctx context.Context, events []Event, patience time.Duration) ([]listedAlert, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var ids []string
	for _, event := range events {
		ids = append(ids, regexp.QuoteMeta(event.Finding.ID))
	}
	return a.list(ctx, fmt.Sprintf("finding=~%q", strings.Join(ids, "|")))
}

var errDropped = errors.New("the alert was accepted but is not listed, as when Alertmanager is at a limit on alerts")

// dropped returns the findings whose alerts were sent as firing, and that Alertmanager does not hold.
// It answers 200 for an alert that it drops over a limit.
func (a *alertmanager) dropped(
	ctx context.Context, listed []listedAlert, sent []postedAlert, now clocks, patience time.Duration,
) undelivered {
	missing := unlisted(listed, sent, now)
	if len(missing) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	all, err := a.list(ctx) // A proxy may have renamed the label by which they were asked for.
	if err != nil {
		return missing
	}
	return unlisted(all, sent, now)
}

// unlisted knows an alert by its finding's id or link, since a proxy may rewrite any label.
// One that it replaces does not stand for it.
func unlisted(listed []listedAlert, sent []postedAlert, now clocks) undelivered {
	own := func(labels map[string]string) [4]string {
		return [4]string{labels["finding"], labels["alertname"], labels["severity"], labels["recurrence"]}
	}
	ended, held, missing := map[[4]string]bool{}, map[string]bool{}, undelivered{}
	for _, alert := range sent {
		ended[own(alert.Labels)] = !alert.EndsAt.After(now.late)
	}
	for _, l := range listed {
		if !ended[own(l.Labels)] {
			held[l.Labels["finding"]], held[l.GeneratorURL] = true, true
		}
	}
	for _, alert := range sent {
		if id := alert.Labels["finding"]; alert.EndsAt.After(now.late) && !held[id] && !held[alert.GeneratorURL] {
			missing[id] = errDropped
		}
	}
	return missing
}

// endAgain makes sure that the sent alerts which end have ended.
// Alertmanager ignores an end that lies in its future, so one that it still lists is ended at a time that it has itself given.
func (a *alertmanager) endAgain(ctx context.Context, listed []listedAlert, sent []postedAlert, now clocks) error {
	return a.end(ctx, slices.DeleteFunc(slices.Clone(listed), func(l listedAlert) bool {
		return !slices.ContainsFunc(sent, func(alert postedAlert) bool {
			return !alert.EndsAt.After(now.late) && maps.Equal(alert.Labels, l.Labels)
		})
	}))
}

// listedAlert is one that Alertmanager holds as firing.
type listedAlert struct {
	postedAlert
	UpdatedAt time.Time `json:"updatedAt"` // on Alertmanager's own clock
	Status    struct {
		SilencedBy []string `json:"silencedBy"`
	} `json:"status"`
}

func (a *alertmanager) list(ctx context.Context, filters ...string) (listed []listedAlert, err error) {
	_, err = a.call(ctx, http.MethodGet, "alerts", nil, &listed, filters...)
	return listed, err
}

func (a *alertmanager) end(ctx context.Context, listed []listedAlert) error {
	var alerts []postedAlert
	for _, l := range listed {
		alerts = append(alerts, l.lasting(l.UpdatedAt, l.UpdatedAt))
	}
	return a.post(ctx, alerts)
}

// lasting returns the alert as one that began before now, and ends at end.
func (p postedAlert) lasting(now, end time.Time) postedAlert {
	if past := now.Add(-time.Second); p.StartsAt.After(past) {
		p.StartsAt = past
	}
	p.EndsAt = end
	return p
}

func posted(event Event, labels map[string]string, ended bool, now clocks) postedAlert {
	alert := postedAlert{Labels: labels, Annotations: annotations(event), StartsAt: event.Finding.Started, GeneratorURL: event.URL}
	if ended {
		return alert.lasting(now.early, now.early)
	}
	return alert.lasting(now.early, now.late.Add(lease))
}

func annotations(event Event) map[string]string {
	f := event.Finding
	notes := map[string]string{
		"summary": event.Summary, "description": f.Why, "url": event.URL, "command": "dropsight findings " + f.ID,
		"state": string(f.State), "kind": string(f.Kind),
		"device": f.Device, "host": f.Host, "cause": string(f.Cause), "suspects": some(f.Suspects, 16, api.Link.String),
		"sizes": sizes(f), "unreachable": unreachable(f), "ending": string(f.Ending), "verified": verifiedSummary(f),
	}
	if f.ID == blindID {
		notes["command"] = "dropsight status"
	}
	if len(f.Links()) > 0 {
		notes["confirmed"] = strconv.FormatBool(f.Confirmed)
	}
	if l := f.Link; l != nil {
		notes["from_device"], notes["from_port"], notes["to_device"], notes["to_port"] = l.FromDevice, l.FromPort, l.ToDevice, l.ToPort
	}
	if f.LossRate > 0 && f.Kind != api.Delay {
		notes["loss_rate"] = strconv.FormatFloat(f.LossRate, 'g', 3, 64)
		notes["loss_rate_peak"] = strconv.FormatFloat(max(f.LossRatePeak, f.LossRate), 'g', 3, 64)
	}
	if f.Drain != nil {
		notes["drain"] = string(f.Drain.Safety)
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
