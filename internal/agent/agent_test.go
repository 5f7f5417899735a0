package agent

import (
	"context"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/prober"
	"dropsight/internal/agent/uplink"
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
	return nil, hostnet.Reading{}, hostnet.ErrNoAddress
}

// collector returns a client of one that orders probes from an address, and counts the uploads.
func collector(t *testing.T) (dial func() *client.Client, uploads *atomic.Int64) {
	uploads = new(atomic.Int64)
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
	return func() *client.Client { return client.New([]string{node}, fleet.Load(creds.Agent)) }, uploads
}

func TestACopiedFolderReportsNoRestartOfItsOriginal(t *testing.T) {
	dial, uploads := collector(t)
	dir := t.TempDir()
	for range 2 {
		ctx, stop := context.WithCancel(t.Context())
		must.Do(Run(ctx, dir, dial(), stranger{stop: stop}))
		stop()
	}
	if uploads.Load() > 0 {
		t.Error("it reported under the original's name")
	}
}

func TestAnAgentThatLosesItsAddressSaysSoAndWaits(t *testing.T) {
	t.Parallel()
	dial, uploads := collector(t)
	link := must.Get(uplink.Open(t.TempDir(), dial()))
	ctx, stop := context.WithCancel(t.Context())
	var linked sync.WaitGroup
	linked.Go(func() { _ = link.Run(ctx) })
	tries := 0
	a := &agent{uplink: link, reporter: newReporter(link), probed: true, host: stranger{stop: func() {
		if tries++; tries == 6 {
			stop()
		}
	}}}
	if err := a.run(ctx); err != nil || uploads.Load() == 0 {
		t.Errorf("it ended for %v, after %d uploads", err, uploads.Load())
	}
	stop()
	linked.Wait()
}
