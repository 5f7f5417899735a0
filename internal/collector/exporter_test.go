package collector

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"dropsight/internal/collector/alert"
)

func TestABusyLeadersScrapeHasTheFleetsFigures(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	node, l := c.leader()
	c.load()
	l.repairs.Lock() // as another reader does while it catches up
	time.AfterFunc(scrapeWait+200*time.Millisecond, l.repairs.Unlock)
	reply := httptest.NewRecorder()
	newExporter(node.running, new(alert.Alerter)).ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	for _, want := range []string{"\ndropsight_leader 1", "\ndropsight_stored_bytes"} {
		if !strings.Contains(reply.Body.String(), want) {
			t.Errorf("the scrape lacks %q", want)
		}
	}
}
