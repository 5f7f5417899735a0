package collector

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/collector/records"
	"dropsight/internal/creds"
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

func TestAPageOfReportsIsBoundedAsSent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	const uploads, each = 4, 100
	for run := range uint64(uploads) {
		reports := reportsOf(run+1, each)
		for i := range reports { // JSON takes six bytes for each of these
			reports[i].Host = slices.Repeat([]api.HostEvent{{Cause: api.Overload, Detail: strings.Repeat("<", 200)}}, 15)
		}
		c.must(c.agent.Upload(t.Context(), reports))
	}
	_, _, page := c.request(creds.Viewer, c.nodes[0], http.MethodGet, api.PathReports, nil)
	if all := len(c.reports()); len(page) > records.ReportBytes+2 || len(page) < records.ReportBytes/2 || all != uploads*each {
		t.Errorf("the first page has %d bytes, and all have %d reports", len(page), all)
	}
}
