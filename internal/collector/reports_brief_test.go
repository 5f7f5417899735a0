package collector

import (
	"net/http"
	"testing"

	"dropsight/internal/api"
)

func TestBriefReportsLackOnlyTheirEvidence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	reports := reportsOf(1, 3)
	for i := range reports {
		reports[i].Host = []api.HostEvent{{Cause: api.Overload}}
	}
	c.must(c.agent.Upload(t.Context(), reports))
	var page []api.SavedReport
	c.must(c.viewer.Do(t.Context(), http.MethodGet, api.PathReports+"?brief=true", nil, &page))
	if len(page) != len(reports) {
		t.Fatalf("%d reports are listed", len(page))
	}
	for i, r := range page {
		if r.ID != reports[i].ID || r.Agent != reports[i].Agent || r.Seq != uint64(i+1) || r.Host != nil {
			t.Errorf("report %d is listed as %+v", i, r)
		}
	}
}
