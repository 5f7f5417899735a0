package agent

import (
	"context"
	"errors"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/prober"
	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
	"dropsight/internal/must"
)

// stranger is a host that has none of the addresses in its orders. Its agent stops once it has found that.
type stranger struct {
	prober.Linux
	stop func()
}

func (h stranger) OpenMonitor([]netip.Addr) (prober.Monitor, hostnet.Reading, error) {
	h.stop()
	return nil, hostnet.Reading{}, errors.New("no interface has the address")
}

func TestACopiedFolderReportsNoRestartOfItsOriginal(t *testing.T) {
	var uploads atomic.Int64
	fleet := clienttest.NewFleet(t)
	node := fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case api.PathHeartbeat:
			_, _ = w.Write(must.Get(api.Marshal(api.HeartbeatReply{Name: "original", Roster: &api.Roster{}, Assignment: &api.Assignment{
				Keys: []api.ProbeKey{{1}}, Tick: time.Second, Train: 1, Visit: 1, Sources: []api.Source{{Addr: netip.MustParseAddr("198.18.0.2")}},
			}})))
		case api.PathReports:
			uploads.Add(1)
		default:
			w.WriteHeader(http.StatusNotFound)
		}
	})
	dir := t.TempDir()
	for range 2 {
		ctx, stop := context.WithCancel(t.Context())
		must.Do(Run(ctx, dir, client.New([]string{node}, fleet.Load(creds.Agent)), stranger{stop: stop}))
		stop()
	}
	if uploads.Load() > 0 {
		t.Error("it reported under the original's name")
	}
}
