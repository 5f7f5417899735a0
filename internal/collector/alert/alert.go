// Package alert tells Alertmanagers and webhooks about findings.
//
// The collectors' leader runs one sender for each receiver. What a receiver has been told is replicated
// with the findings, so the next leader carries on where the last one stopped.
package alert

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"dropsight/internal/api"
)

// Config says whom to tell. It should be the same on every collector.
type Config struct {
	Alertmanagers []string // base URLs
	Webhooks      []string
	Labels        []string // NAME=VALUE, added to every alert
	PageURL       string   // where links to findings lead
}

// Store is the leader's view of the replicated state. Its methods fail once it has lost the lead.
type Store interface {
	// Changes returns a page of the findings whose Revision is above after, in Revision order.
	Changes(ctx context.Context, after uint64) ([]api.Finding, error)
	// Open returns the open findings, and a Revision that was the newest before they were read.
	Open(ctx context.Context) ([]api.Finding, uint64, error)
	// Finding returns nil if there is none with that id.
	Finding(ctx context.Context, id string) (*api.Finding, error)
	Mutes(ctx context.Context) ([]api.Mute, error)
	Note(ctx context.Context, key string) ([]byte, error)
	SetNote(key string, value []byte) error
}

// Alerter holds a collector's receivers.
type Alerter struct {
	receivers []*receiver
	running   sync.Mutex
}

// receiver is one destination, and how it is to be fed.
type receiver struct {
	name string // safe to show: a URL may hold a secret
	key  string // of its ledger
	send func(context.Context, []Event) error

	page   string
	labels map[string]string
	batch  int                  // events in one send
	hold   func() time.Duration // the least time from firing to resolved
	repeat time.Duration        // how often standing alerts are sent again; 0 for never

	sent, failed, skipped, waiting atomic.Int64
}

// New checks the configuration.
func New(c Config) (*Alerter, error) {
	labels, err := parseLabels(given(c.Labels))
	if err != nil {
		return nil, err
	}
	if _, err := parseURL("the page", c.PageURL); err != nil {
		return nil, err
	}
	a := &Alerter{}
	c.Alertmanagers, c.Webhooks = given(c.Alertmanagers), given(c.Webhooks)
	for i, text := range slices.Concat(c.Alertmanagers, c.Webhooks) {
		r := &receiver{page: strings.TrimRight(c.PageURL, "/"), labels: labels, batch: 1, hold: func() time.Duration { return 0 }}
		isAlertmanager := i < len(c.Alertmanagers)
		if r.name = fmt.Sprint("webhook-", i+1-len(c.Alertmanagers)); isAlertmanager {
			r.name = fmt.Sprint("alertmanager-", i+1)
		}
		u, err := parseURL(r.name, text)
		if err != nil {
			return nil, err
		}
		if r.send = (webhook{u.String()}).send; isAlertmanager {
			am := newAlertmanager(u)
			r.send, r.batch, r.hold, r.repeat = am.send, 500, am.hold, 30*time.Second
		}
		anonymous := *u
		anonymous.User = nil // a new password is the same receiver
		r.key = fmt.Sprintf("alert/%.12x", sha256.Sum256([]byte(anonymous.String())))
		if !slices.ContainsFunc(a.receivers, func(other *receiver) bool { return other.key == r.key }) {
			a.receivers = append(a.receivers, r)
		}
	}
	return a, nil
}

// given drops the blanks that an empty variable or a trailing comma leaves in a list.
func given(list []string) []string {
	return slices.DeleteFunc(slices.Clone(list), func(s string) bool { return strings.TrimSpace(s) == "" })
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
		name, value, _ := strings.Cut(strings.TrimSpace(pair), "=")
		if !valid.MatchString(name) || value == "" {
			return nil, fmt.Errorf("alert label %q is not NAME=VALUE with a name of letters, digits and _", pair)
		}
		if _, own := identity("", critical, nil)[name]; own {
			return nil, fmt.Errorf("alert label %q is set by dropsight", name)
		}
		labels[name] = value
	}
	return labels, nil
}

// Run sends alerts until ctx ends, which it must when the leadership does. No receiver waits for another.
func (a *Alerter) Run(ctx context.Context, store Store) {
	a.running.Lock() // the last leadership may still be winding down
	defer a.running.Unlock()
	var senders sync.WaitGroup
	for _, r := range a.receivers {
		senders.Go(func() { newSender(r, store).run(ctx) })
	}
	senders.Wait()
}

// Stats counts one receiver's events since the process started.
type Stats struct {
	Receiver string
	Sent     int64
	Failed   int64 // requests, each of which is retried
	Skipped  int64 // given up, as too old or too many
	Waiting  int64 // due now, and not yet taken
}

// Stats returns the figures of each receiver.
func (a *Alerter) Stats() []Stats {
	var stats []Stats
	for _, r := range a.receivers {
		stats = append(stats, Stats{r.name, r.sent.Load(), r.failed.Load(), r.skipped.Load(), r.waiting.Load()})
	}
	return stats
}
