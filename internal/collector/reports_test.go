package collector

import (
	"net/http"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

func TestReportsOfAHostByNameOrAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	c.must(c.agent.Upload(t.Context(), reportsOf(1, 2)))
	for agent, want := range map[string]struct{ reports, refusal int }{"a": {2, 0}, "198.18.0.2": {2, 0}, "b": {0, 0}, "misspelt": {0, http.StatusNotFound}} {
		var page []api.SavedReport
		err := c.viewer.Do(t.Context(), http.MethodGet, api.PathReports+"?agent="+agent, nil, &page)
		if len(page) != want.reports || client.StatusOf(err) != want.refusal {
			t.Errorf("%s: %d reports, %v", agent, len(page), err)
		}
	}
}
