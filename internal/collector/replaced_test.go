package collector

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

func TestReportsThatAMergedOneReplacedAreRepeats(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	const own, others = 1, 2
	upload := func(agent string, run, n uint64, replaces ...api.IDRange) error {
		c.agent.SetSecret(agent)
		return c.agent.Upload(t.Context(), []api.Report{{ID: api.ReportID{Run: run, N: n}, Agent: agent, Replaces: replaces}})
	}
	ids := func(run, first, last uint64) api.IDRange {
		return api.IDRange{First: api.ReportID{Run: run, N: first}, Last: last}
	}
	c.eventually("b's run is its own", func() bool {
		c.agent.SetSecret("b")
		c.beat(api.Heartbeat{Name: "b", Run: others})
		return client.StatusOf(upload("a", others, 100)) == http.StatusUnprocessableEntity
	})
	c.must(upload("a", own, 3))
	c.must(upload("a", own, 9, ids(own, 2, 4), ids(own, 6, 7), ids(others, 1, 5)))
	for n := range uint64(10) {
		c.must(upload("a", own, n+1))
	}
	c.must(upload("b", others, 2))
	var saved []uint64
	for _, r := range c.reports() {
		if r.ID.N != 100 {
			saved = append(saved, r.ID.N)
		}
	}
	if want := []uint64{3, 9, 1, 5, 8, 10, 2}; !slices.Equal(saved, want) {
		t.Errorf("saved %v, want %v", saved, want)
	}
	if err := upload("a", own, 11, ids(own, 0, 1)); client.StatusOf(err) != http.StatusBadRequest {
		t.Errorf("a range from 0: %v", err)
	}
}

func TestThePartsOfAMergedReportFitInOneUpload(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	part := func(n uint64, events int) api.Report {
		event := api.HostEvent{Cause: api.Paused, Detail: strings.Repeat("x", 4000)}
		return api.Report{ID: api.ReportID{Run: 1, N: n}, Agent: "a", Host: slices.Repeat([]api.HostEvent{event}, events)}
	}
	var parts []api.Report
	for n := range uint64(24) {
		parts = append(parts, part(n+2, 60))
	}
	parts[23].Replaces = []api.IDRange{{First: api.ReportID{Run: 1, N: 1}, Last: 1}}
	c.eventually("they are taken", func() bool { return c.agent.Upload(t.Context(), parts) == nil })
	c.must(c.agent.Upload(t.Context(), []api.Report{part(1, 1)}))
	if err := c.agent.Upload(t.Context(), []api.Report{part(99, 300)}); client.StatusOf(err) != http.StatusRequestEntityTooLarge {
		t.Errorf("one report of over 1 MiB: %v", err)
	}
	if saved := c.reports(); len(saved) != len(parts) {
		t.Errorf("%d reports are saved, want %d", len(saved), len(parts))
	}
}
