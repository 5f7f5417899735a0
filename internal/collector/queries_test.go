package collector

import (
	"net/http"
	"strings"
	"testing"

	"dropsight/internal/collector/alert"
	"dropsight/internal/creds"
)

func TestEveryRouteRefusesAParameterThatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, twoHosts)
	alerts, err := alert.New(alert.Config{PageURL: "https://dropsight"})
	c.must(err)
	c.nodes[0].extend = OnCall(alerts)
	c.start(c.nodes...)
	c.status()
	for method, paths := range map[string]string{
		http.MethodGet:    "loss fabric status pause overview coverage latency silences reports findings findings/x topology revocations key backup",
		http.MethodPost:   "pause verify silences revocations key findings/x/ack",
		http.MethodPut:    "topology members/h:1",
		http.MethodDelete: "members/h:1",
	} {
		for path := range strings.FieldsSeq(paths) {
			status, _, body := c.request(creds.Operator, c.nodes[0], method, "/v1/"+path+"?devices=a", []byte("{}"))
			if status != http.StatusBadRequest || !strings.Contains(body, "unknown parameter") {
				t.Errorf("%s %s: %d %.100s", method, path, status, body)
			}
		}
	}
	for path, want := range map[string]int{"loss?since=2020-01-01T22:00:00Z": 400, "loss?": 200, "coverage?device=tor&port=swp1": 200, "latency?rack=tor": 200} {
		if status, _, body := c.request(creds.Viewer, c.nodes[0], http.MethodGet, "/v1/"+path, nil); status != want {
			t.Errorf("%s: %d %.100s", path, status, body)
		}
	}
}
