package alert

import (
	"fmt"
	"maps"
	"net/url"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/render"
)

// Change is what has happened to an alert.
type Change string

// The changes. Only Firing calls for a page.
const (
	Firing       Change = "firing"
	Updated      Change = "updated" // it names another place, or its silence has ended
	Acknowledged Change = "acknowledged"
	Silenced     Change = "silenced"
	Resolved     Change = "resolved"
)

const (
	critical = "critical"
	warning  = "warning"
)

// Event is one change to one alert. It is also a webhook's body.
type Event struct {
	// Key is the same whenever the event is sent again, by any collector.
	Key      string            `json:"key"`
	Change   Change            `json:"event"`
	Severity string            `json:"severity"`
	Summary  string            `json:"summary"`
	URL      string            `json:"url"`
	Labels   map[string]string `json:"labels"`
	Finding  *api.Finding      `json:"finding"`

	view     view
	replaces map[string]string // the labels that it had under another severity
}

func severity(f *api.Finding) string {
	if f.LinkFault() {
		return critical
	}
	return warning
}

// identity returns an alert's labels. Alertmanager takes other labels for another alert,
// so they hold nothing that changes as a finding sharpens.
func identity(id, severity string, extra map[string]string) map[string]string {
	labels := map[string]string{"alertname": "DropsightHostTrouble", "finding": id, "severity": severity}
	if severity == critical {
		labels["alertname"] = "DropsightLinkFault"
	}
	maps.Copy(labels, extra)
	return labels
}

func (r *receiver) event(change Change, e *entry, now view) Event {
	f := e.finding
	event := Event{
		Key:    fmt.Sprintf("%s/%d/%d/%s", f.ID, e.Admitted, e.Events, change),
		Change: change, Severity: now.Severity, Summary: summary(f),
		URL:    r.page + "/#/findings/" + url.PathEscape(f.ID),
		Labels: identity(f.ID, now.Severity, r.labels), Finding: f, view: now,
	}
	if e.Events > 0 && e.Told.Severity != now.Severity {
		event.replaces = identity(f.ID, e.Told.Severity, r.labels)
	}
	return event
}

func someLinks(links []api.Link, most int) string {
	var names []string
	for _, l := range links[:min(len(links), most)] {
		names = append(names, l.String())
	}
	if len(links) > most {
		names = append(names, "...")
	}
	return strings.Join(names, ", ")
}

// summary is enough to act on without opening the page.
func summary(f *api.Finding) string {
	if !f.LinkFault() {
		return fmt.Sprintf("%s: %s (no link is blamed)", render.Where(f), render.What(f))
	}
	return fmt.Sprintf("%s on %s: %s", f.Kind, render.Where(f), render.What(f))
}
