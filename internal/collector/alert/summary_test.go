package alert

import (
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestNamesAndSummaries(t *testing.T) {
	const link = "tor3:swp1 -> agg-swp1:swp9"
	hole := func(f *api.Finding) { f.LossRate, f.Unreachable = 1, []api.Reach{{From: "tor3", To: "web9"}} }
	drained := func(f *api.Finding) { f.State, f.Ending, f.Severity = api.Closed, api.Drained, api.Warning }
	for _, test := range []struct {
		change   func(*api.Finding)
		name     string
		severity api.Severity
		summary  string
	}{
		{grown, linkFault, api.Critical, "loss on " + link + ": 0.03% lost"},
		{congested, congestion, api.Warning, "congestion on " + link + ": 0.03% lost"},
		{unlocated, linkFault, api.Critical, "between 192.0.2.1 and 192.0.2.2: unlocated, 0.03% lost (no port is isolated)"},
		{paused, hostTrouble, api.Warning, "web17: paused (no link is blamed)"},
		{bySize, linkFault, api.Critical, "loss on " + link + ": 0.03% lost, by packet size; it hits packets of 1401-1500 bytes"},
		{hole, linkFault, api.Critical, "loss on " + link + ": 100% lost, black hole from tor3 to web9"},
		{drained, linkFault, api.Warning, "loss on " + link + ": 0.03% lost; routes moved off the link, which is no sign of a repair"},
	} {
		r := newRig(t)
		r.put("a", test.change)
		check(t, r.round())
		if e := r.heard[0]; e.Labels["alertname"] != test.name || e.Severity != test.severity || e.Summary != test.summary {
			t.Errorf("got %v and %q, want %+v", e.Labels, e.Summary, test)
		}
	}
}

func TestVerifiedSummaryGivesTheLatestTest(t *testing.T) {
	store := newMemory()
	store.put("a", tested(api.Harmed), tested(api.Clean))
	if got := verifiedSummary(new(store.findings["a"])); got != "tor3:swp1 -> agg-swp1:swp9 is clean (so many lost)" {
		t.Error(got)
	}
}

func TestNoticeWhenReceiversHaveGone(t *testing.T) {
	store := newMemory()
	for i, step := range []struct {
		config Config
		notice bool
	}{{Config{}, false}, {Config{Webhooks: []string{"http://127.0.0.1:1"}}, false}, {Config{}, true}, {Config{Off: true}, false}, {Config{}, false}} {
		step.config.PageURL = "http://127.0.0.1:8460"
		a, err := New(step.config)
		check(t, err)
		check(t, a.enrol(t.Context(), store, a.current.Load().receivers))
		if notices := a.Notices(); len(notices) > 0 != step.notice {
			t.Errorf("step %d: %q", i, notices)
		}
	}
}

func TestNoCleanTestOutlivesLaterHarm(t *testing.T) {
	store := newMemory()
	store.put("a", tested(api.Harmed), tested(api.Clean), closed, func(f *api.Finding) { f.Ending = api.Drained })
	if got := summary(new(store.findings["a"])); !strings.HasSuffix(got, "; a test since was clean") {
		t.Error(got)
	}
	store.put("a", reopened, func(f *api.Finding) { f.LastSeen = f.LastSeen.Add(time.Minute) })
	if got := verifiedSummary(new(store.findings["a"])); !strings.HasSuffix(got, "has been harmed since") {
		t.Error(got)
	}
}
