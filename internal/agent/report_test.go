package agent

import (
	"net/http"
	"testing"
	"time"

	"dropsight/internal/agent/uplink"
	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
	"dropsight/internal/must"
)

// lossy is a probe loop that always has a loss to report.
type lossy struct {
	Source
	taken int
}

func (*lossy) Found() *api.Report     { return &api.Report{Hits: []api.Hit{{Kind: api.Loss}}} }
func (l *lossy) Evidence() api.Report { l.taken++; return api.Report{} }
func (*lossy) Shedding() bool         { return false }

func TestOverloadedCollectorsGetFewerReports(t *testing.T) {
	fleet := clienttest.NewFleet(t)
	node := fleet.Serve(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) })
	c := client.New([]string{node}, fleet.Load(creds.Agent))
	r := newReporter(must.Get(uplink.Open(t.TempDir(), c)))
	now := time.Hour
	reportsIn := func(length time.Duration) int {
		source := &lossy{}
		for end := now + length; now < end; now += 20 * time.Millisecond {
			r.reportIfDue(source, now)
		}
		return source.taken
	}
	r.reported = now
	if n := reportsIn(20 * time.Second); n < 19 {
		t.Errorf("%d reports in 20 s without an overload", n)
	}
	for range 3 {
		_, _ = c.Heartbeat(t.Context(), &api.Heartbeat{}) // it is refused
	}
	if n := reportsIn(20 * time.Second); n != 4 {
		t.Errorf("%d reports in 20 s of overload, want one every 5 s", n)
	}
}
