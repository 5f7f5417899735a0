package alert

import (
	"fmt"
	"maps"
	"net/url"
	"strconv"

	"dropsight/internal/api"
)

// Change is what has happened to an alert.
type Change string

// The changes. Only Firing calls for a page.
const (
	Firing       Change = "firing"
	Updated      Change = "updated" // it names another place, is less severe, or its silence has ended
	Acknowledged Change = "acknowledged"
	Silenced     Change = "silenced"
	Resolved     Change = "resolved"
	Verified     Change = "verified" // the finding's links were tested; the alert, if any, stays as it is
	Restored     Change = "restored" // findings have been forgotten, and will never resolve

	repeated Change = "repeated" // nothing has changed
)

// The values of the label alertname.
const (
	linkFault   = "DropsightLinkFault"
	congestion  = "DropsightCongestion"
	hostTrouble = "DropsightHostTrouble"
	blind       = "DropsightBlind"
)

// Event is one change to one alert. It is also a webhook's body.
type Event struct {
	// Key is the same whenever the event is sent again, by any collector.
	Key      string            `json:"key"`
	Change   Change            `json:"event"`
	Severity api.Severity      `json:"severity"`
	Quiet    bool              `json:"quiet,omitempty"` // it is acknowledged or silenced
	Summary  string            `json:"summary"`
	URL      string            `json:"url"`
	Labels   map[string]string `json:"labels"`
	Finding  *api.Finding      `json:"finding"`
	Group    *Group            `json:"group,omitempty"` // if the alert stands for other findings too

	view     view
	replaces []map[string]string // other labels under which the receiver may hold the alert
	wasQuiet bool                // the receiver may hold a silence for it
	// onlyTo, if set, keeps the event from an Alertmanager that has started later than this.
	onlyTo int64
}

// alertName calls unlocated harm a link fault, so that finding the link later does not page again.
func alertName(f *api.Finding) string {
	switch {
	case f.ID == blindID:
		return blind
	case f.Kind == api.Congestion:
		return congestion
	case f.LinkFault(), f.Cause == api.Unlocated, f.Kind == api.Unknown && f.Fault():
		return linkFault
	}
	return hostTrouble
}

// identity returns an alert's labels. Alertmanager takes other labels for another alert,
// so they hold nothing that changes as a finding sharpens.
func identity(id string, v view, extra map[string]string) map[string]string {
	labels := map[string]string{"alertname": v.name(), "finding": id, "severity": string(v.Severity)}
	if v.Recurrence > 0 {
		labels["recurrence"] = strconv.FormatUint(v.Recurrence, 10)
	}
	maps.Copy(labels, extra)
	return labels
}

func (r *receiver) newEvent(key string, change Change, f *api.Finding, v view) Event {
	return Event{
		Key: fmt.Sprintf("%s/%s/%s", f.ID, key, change), Change: change, Severity: v.Severity, Quiet: v.Quiet != "",
		URL:    r.page + "/#/findings/" + url.PathEscape(f.ID),
		Labels: identity(f.ID, v, r.labels), Finding: f, view: v,
	}
}

func (r *receiver) alertEvent(change Change, e *entry, v view) Event {
	event := r.newEvent(fmt.Sprintf("%d/%d", e.Admitted, e.Events+e.Replaced), change, e.finding, v)
	extra := r.labels
	if e.Former != nil {
		extra = e.Former.Extra
		event.Labels = identity(e.finding.ID, v, extra)
	}
	switch event.Group = e.tally(); {
	case event.Group != nil:
		event.Summary = event.Group.summary()
	case e.finding.ID == blindID:
		event.Summary, event.URL = e.finding.Why, r.page
	default:
		event.Summary = summary(e.finding)
	}
	for _, held := range e.held() {
		if before := identity(e.finding.ID, held, extra); !maps.Equal(before, event.Labels) {
			event.replaces = append(event.replaces, before)
		}
		event.wasQuiet = event.wasQuiet || held.Quiet != ""
	}
	return event
}

func (r *receiver) verifiedEvent(v *verification) Event {
	f := v.finding
	event := r.newEvent(strconv.FormatInt(v.At, 10), Verified, f, *v.View)
	event.Summary = verifiedSummary(f)
	return event
}
