package alert

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"dropsight/internal/api"
)

// lead runs an alerter as a leader would, and returns once it has read the store.
func lead(t *testing.T, c Config, store *memory) (stop func()) {
	c.PageURL = "http://127.0.0.1:8460/"
	a, err := New(c)
	check(t, err)
	for _, r := range a.current.Load().receivers {
		r.repeat = min(r.repeat, time.Second)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { a.Run(ctx, store) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	eventually(t, "the ledgers", func() bool {
		store.mu.Lock()
		defer store.mu.Unlock()
		return len(store.notes) == len(a.Stats())+1
	})
	return stop
}

func state(want string) func(activeAlert) bool {
	return func(a activeAlert) bool { return a.Status.State == want }
}

func TestAlertmanagerPagesOnce(t *testing.T) {
	t.Parallel()
	am, store := startAlertmanager(t), newMemory()
	config := Config{Alertmanagers: []string{am.url + "/api/v2/alerts"}, Labels: []string{"site=ams"}}
	stop := lead(t, config, store)

	store.put("a", shortlist, func(f *api.Finding) { f.Started = time.Now().Add(30 * time.Second) }) // a collector whose clock is ahead
	page := am.notified("a", "firing")[0]
	if a := page.Alerts[0]; page.Receiver != "pager" || a.Labels["site"] != "ams" || a.GeneratorURL != "http://127.0.0.1:8460/#/findings/a" {
		t.Errorf("paged with %+v", page)
	}
	stop()
	store.put("a", isolated)
	lead(t, config, store)
	am.waitFor("a", "a link", func(a activeAlert) bool {
		return a.Annotations["from_port"] == "swp2" && strings.Contains(a.Annotations["summary"], "tor3:swp2 -> agg-swp2:swp9: 0.03%")
	})

	store.silence("tor3")
	am.waitFor("a", "silenced", state("suppressed"))
	store.silence()
	am.waitFor("a", "active again", state("active"))
	store.put("a", taken)
	am.waitFor("a", "acknowledged", func(a activeAlert) bool {
		return a.Status.State == "suppressed" && a.Annotations["acknowledged"] == "ines: draining"
	})
	if early := am.sent.matching(func(n notification) bool { return n.Status == "resolved" }); len(early) > 0 {
		t.Errorf("an open fault was resolved: %+v", early)
	}
	store.put("a", closed)
	am.notified("a", "resolved")
	if pages := am.notified("a", "firing"); len(pages) != 1 {
		t.Errorf("%d pages", len(pages))
	}
}

// This Alertmanager pages the instant that it gets an alert, and loses its silences when it restarts.
func TestQuietAlertSurvivesARestart(t *testing.T) {
	t.Parallel()
	am, store := startAlertmanager(t, "group_wait: 1s", "group_wait: 0s"), newMemory()
	lead(t, Config{Alertmanagers: []string{am.url}}, store)
	ids := strings.Fields("a b c d e f g h")
	for _, id := range ids {
		store.put(id)
	}
	for _, id := range ids {
		am.notified(id, "firing")
	}
	store.silence("tor3")
	am.waitFor("h", "silenced", state("suppressed"))
	am.restart()
	for _, id := range ids {
		am.waitFor(id, "back", state("suppressed"))
	}
	store.put("later", paused) // whatever was going to page has done so by the time this does
	am.notified("later", "firing")
	for _, id := range ids {
		if pages := am.notified(id, "firing"); len(pages) != 1 {
			t.Errorf("%d pages for %s", len(pages), id)
		}
	}
}

func TestAlertmanagerPagesForAFaultThatComesBack(t *testing.T) {
	t.Parallel()
	am, store := startAlertmanager(t), newMemory()
	lead(t, Config{Alertmanagers: []string{am.url}}, store)
	store.put("a")
	am.notified("a", "firing")
	store.put("a", taken)
	am.waitFor("a", "acknowledged", state("suppressed"))
	store.put("a", reopened) // too soon for Alertmanager to have seen it end
	eventually(t, "a second page", func() bool { return len(am.notified("a", "firing")) == 2 })
	am.waitFor("a", "active", state("active"))
}

func TestAlertmanagerHearsOfABriefFinding(t *testing.T) {
	t.Parallel()
	am, store := startAlertmanager(t), newMemory()
	lead(t, Config{Alertmanagers: []string{am.url}}, store)
	store.put("brief", closed)
	am.notified("brief", "firing")
	am.notified("brief", "resolved")
}

func TestAlertmanagerEscalationAndRestart(t *testing.T) {
	t.Parallel()
	am, store := startAlertmanager(t), newMemory()
	lead(t, Config{Alertmanagers: []string{am.url}}, store)
	store.put("a", paused)
	if n := am.notified("a", "firing")[0]; n.Receiver != "tickets" || n.Alerts[0].Labels["severity"] != "warning" {
		t.Errorf("host trouble came as %+v", n)
	}
	isCritical := func(a activeAlert) bool { return a.Labels["severity"] == "critical" }
	store.put("a", isolated)
	am.waitFor("a", "critical", isCritical)
	am.restart()
	am.waitFor("a", "back", isCritical)
}
