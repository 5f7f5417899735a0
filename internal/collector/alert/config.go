package alert

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// Config says whom to tell. Collectors pass it to each other as JSON.
type Config struct {
	Alertmanagers []string `json:"alertmanagers"` // base URLs
	Webhooks      []string `json:"webhooks"`
	Labels        []string `json:"labels"`   // NAME=VALUE, added to every alert
	PageURL       string   `json:"page_url"` // where links to findings lead
	Off           bool     `json:"-"`        // tell nobody, whatever other collectors do
}

// receiver is one destination, and how it is to be fed.
type receiver struct {
	name   string // safe to show: a URL may hold a secret
	key    string // of its ledger
	origin string // the root of its server
	url    url.URL
	// send may run several times at once, but never for the same finding.
	send func(context.Context, []Event) error
	// tidy, if set, runs beside the sender and ends strays, and the alerts that a restore forgot. Other receivers get a Restored event.
	tidy func(context.Context, *receiver, Store)
	// rejectsSilences, if set, reports whether a quiet alert has lately been left without its silence.
	rejectsSilences func() bool

	page          string
	labels        map[string]string
	batch         int                  // events in one send
	parallel      int                  // sends under way in each lane, while the receiver answers at once
	most          int                  // and while it does not
	hold          func() time.Duration // the least time from firing to resolved, or 0 if the receiver does not say
	assumedHold   time.Duration        // if it never has
	repeat        time.Duration        // how often standing alerts are sent again; 0 for never
	verifications bool                 // it takes Verified events

	cluster   []*receiver // all Alertmanagers, if it is one
	elsewhere resolvedElsewhere
	holding   atomic.Pointer[map[string]heldAlert] // by finding
	started   atomic.Int64                         // when its process did, in Unix milliseconds on its own clock; 0 unless the latest read said

	deniedAt     atomic.Pointer[time.Duration] // when it last turned this node away, unless it has taken an event since
	failingSince atomic.Pointer[time.Duration] // as in its ledger, but on clock.Mono; nil while no event is due

	sent, failed, skipped, waiting atomic.Int64
	overdue                        atomic.Int64 // waiting events that have failed again and again
	unrepeated                     atomic.Int64 // standing alerts whose repeat has failed
}

// trimmed drops the blanks that an empty variable or a trailing comma leaves in a list.
func (c Config) trimmed() Config {
	for _, list := range []*[]string{&c.Alertmanagers, &c.Webhooks, &c.Labels} {
		var given []string
		for _, s := range *list {
			if s = strings.TrimSpace(s); s != "" {
				given = append(given, s)
			}
		}
		*list = given
	}
	return c
}

func (c Config) sends() bool { return len(c.Alertmanagers)+len(c.Webhooks) > 0 }

func (c Config) receivers() (receivers []*receiver, err error) {
	if c.Off && c.sends() {
		return nil, errors.New("--no-alerts cannot go with --alertmanager or --webhook")
	}
	labels, err := parseLabels(c.Labels)
	if err != nil {
		return nil, err
	}
	if _, err := parseURL("the page", c.PageURL); err != nil {
		return nil, err
	}
	var cluster []*receiver
	for i, text := range slices.Concat(c.Alertmanagers, c.Webhooks) {
		isAlertmanager := i < len(c.Alertmanagers)
		name := fmt.Sprint("webhook-", i+1-len(c.Alertmanagers))
		if isAlertmanager {
			name = fmt.Sprint("alertmanager-", i+1)
		}
		u, err := parseURL(name, text)
		if err != nil {
			return nil, err
		}
		r := webhookReceiver(u)
		if isAlertmanager {
			r = alertmanagerReceiver(u)
		}
		anonymous := *u
		anonymous.User = nil // a new password is the same receiver
		r.name, r.key = name, fmt.Sprintf("alert/%.12x", sha256.Sum256([]byte(anonymous.String())))
		r.origin, r.url = originOf(u), *u
		r.page, r.labels = strings.TrimRight(c.PageURL, "/"), labels
		if !slices.ContainsFunc(receivers, func(other *receiver) bool { return other.key == r.key }) {
			if receivers = append(receivers, r); isAlertmanager {
				cluster = append(cluster, r)
			}
		}
	}
	for _, r := range cluster {
		r.cluster = cluster
	}
	return receivers, nil
}

func parseURL(of, text string) (*url.URL, error) {
	u, err := url.Parse(strings.TrimSpace(text))
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("the URL of %s must start with http:// or https:// and a host", of)
	}
	return u, nil
}

func parseLabels(pairs []string) (map[string]string, error) {
	valid := regexp.MustCompile(`^[a-zA-Z][a-zA-Z0-9_]*$`)
	labels := map[string]string{}
	for _, pair := range pairs {
		name, value, _ := strings.Cut(pair, "=")
		if !valid.MatchString(name) || value == "" {
			return nil, fmt.Errorf("alert label %q is not NAME=VALUE with a name of letters, digits and _", pair)
		}
		if _, own := identity("", view{Recurrence: 1}, nil)[name]; own {
			return nil, fmt.Errorf("alert label %q is set by dropsight", name)
		}
		labels[name] = value
	}
	return labels, nil
}
