package collector

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"dropsight/internal/collector/httpapi"
	"dropsight/internal/creds"
)

func TestAPanicInADutyOrAHandlerIsANotice(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, twoHosts)
	var starts atomic.Int32
	c.nodes[0].extend = func(running *Collector) {
		running.OnLead(func(context.Context, *Leader) {
			if starts.Add(1) == 1 {
				panic("in a duty")
			}
		})
		running.HandleLeader("GET /torn", creds.Viewer, func(*Leader, http.ResponseWriter, *http.Request) error {
			panic("in a handler")
		})
	}
	c.start(c.nodes...)
	c.eventually("the duty starts again", func() bool { return starts.Load() >= 2 })
	if status, _, reply := c.request(creds.Viewer, c.nodes[0], http.MethodGet, "/torn", nil); status != 500 {
		t.Errorf("got %d, %s", status, reply)
	}
	if notices := strings.Join(c.status().Notices, "\n"); strings.Count(notices, "through a bug") != 2 {
		t.Errorf("the notices are: %s", notices)
	}
}

func TestAHeartbeatInJSONCannotGrowWithoutBound(t *testing.T) {
	t.Parallel()
	body := `{"warnings": [{}` + strings.Repeat(",{}", 100_000) + `]}`
	if grown, err := heartbeatFromJSON([]byte(body)); httpapi.StatusOf(err) != http.StatusRequestEntityTooLarge {
		t.Errorf("%d bytes became %d: %v", len(body), len(grown), err)
	}
}
