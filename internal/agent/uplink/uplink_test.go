package uplink

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/clock"
	"dropsight/internal/creds"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

const fleetAhead = 1000 * time.Hour

// collector is a leader that keeps what it is sent. It asks for heartbeats rarely, so that any it gets had a reason.
type collector struct {
	t      *testing.T
	client *client.Client

	sync.Mutex
	cutOff, loseAcks bool
	nameTaken        bool
	refuse           string // the Detail of a host event
	assignment       api.Assignment
	beats            []api.Heartbeat
	saved            map[api.ReportID]api.Report
}

func newCollector(t *testing.T) *collector {
	t.Parallel()
	fleet := clienttest.NewFleet(t)
	c := &collector{t: t, saved: map[api.ReportID]api.Report{}, refuse: "nothing", assignment: api.Assignment{Version: "a1", Roster: "r1"}}
	c.client = client.New([]string{fleet.Serve(c.serve)}, fleet.Load(creds.Agent))
	return c
}

func (c *collector) serve(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	c.Lock()
	defer c.Unlock()
	var hb api.Heartbeat
	var upload api.Upload
	switch {
	case c.cutOff:
		panic(http.ErrAbortHandler)
	case c.nameTaken:
		w.WriteHeader(http.StatusConflict)
	case r.URL.Path == api.PathHeartbeat && api.Unmarshal(body, &hb) == nil:
		c.beats = append(c.beats, hb)
		data, _ := api.Marshal(api.HeartbeatReply{
			Now: api.Instant(0).Add(clock.Mono() + fleetAhead), Name: "web17", Interval: time.Hour,
			Roster: &api.Roster{Version: "r1"}, Assignment: &c.assignment,
		})
		_, _ = w.Write(data)
	case api.Unmarshal(body, &upload) != nil || slices.ContainsFunc(upload.Reports, func(r api.Report) bool { return r.Host[0].Detail == c.refuse }):
		w.WriteHeader(http.StatusBadRequest)
	default:
		for _, report := range upload.Reports {
			c.saved[report.ID] = report
		}
		if c.loseAcks {
			panic(http.ErrAbortHandler)
		}
	}
}

func (c *collector) set(change func()) {
	c.Lock()
	defer c.Unlock()
	change()
}

func (c *collector) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		var ok bool
		if c.set(func() { ok = done() }); ok {
			return
		}
	}
	c.t.Fatal("gave up waiting for " + what)
}

func (c *collector) lastBeat() api.Heartbeat { return c.beats[len(c.beats)-1] }

// start runs an uplink until it has orders.
func (c *collector) start(dir string) (u *Uplink, stop func()) {
	u, err := Open(dir, c.client)
	if err != nil {
		c.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	ended := make(chan error)
	go func() { ended <- u.Run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			c.t.Error(err)
		}
	})
	c.t.Cleanup(stop)
	c.await("orders", func() bool { return u.Orders() != nil })
	return u, stop
}

func event(detail string) api.Report {
	return api.Report{Host: []api.HostEvent{{Cause: api.Paused, Detail: detail}}}
}

func TestOrdersAndHeartbeats(t *testing.T) {
	c := newCollector(t)
	u, stop := c.start(t.TempDir())
	first := u.Orders()
	if off := u.Instant(0).Sub(0) - fleetAhead; first.Name != "web17" || off.Abs() > 10*time.Second || u.Restarted() {
		t.Errorf("orders %+v, timeline off by %v, restarted %v", first, off, u.Restarted())
	}
	u.Beat(api.Heartbeat{Assignment: "a1", Counters: api.Counters{Sent: 7}, Surveys: make([]api.Survey, 2)}, 0)
	c.await("the heartbeat for a new assignment", func() bool { return c.lastBeat().Assignment == "a1" })

	c.set(func() { c.assignment = api.Assignment{Version: "a2", Roster: "r2"} })
	u.Beat(api.Heartbeat{Counters: api.Counters{Sent: 8}}, 0)
	c.await("another heartbeat", func() bool { return c.lastBeat().Counters.Sent == 8 })
	stop()
	if u.Orders() != first {
		t.Error("the orders changed to the same ones, or to an assignment for another roster")
	}
	surveys := 0
	for _, hb := range c.beats {
		surveys += len(hb.Surveys)
	}
	if last := c.lastBeat(); c.beats[0].Name != "" || c.beats[0].Hostname == "" || !last.Goodbye || last.Name != "web17" || surveys != 2 {
		t.Errorf("heartbeats: %+v", c.beats)
	}
}

func TestWarningsGoOutOnce(t *testing.T) {
	c := newCollector(t)
	u, stop := c.start(t.TempDir())
	u.Beat(api.Heartbeat{Warnings: make([]api.Hit, api.MaxWarnings+3)}, 0)
	c.await("the warnings", func() bool {
		return slices.ContainsFunc(c.beats, func(hb api.Heartbeat) bool { return len(hb.Warnings) > 0 })
	})
	stop()
	warnings := 0
	for _, hb := range c.beats {
		warnings += len(hb.Warnings)
	}
	if warnings != api.MaxWarnings {
		t.Errorf("%d warnings were sent", warnings)
	}
}

func TestEthernetAddressesOutliveARestart(t *testing.T) {
	c, dir := newCollector(t), t.TempDir()
	u, stop := c.start(dir)
	u.SetMACs("02:00:00:00:00:01")
	stop()
	if next, _ := c.start(dir); next.MACs() != "02:00:00:00:00:01" {
		t.Errorf("it has %q", next.MACs())
	}
}

func TestRestartWhileCutOff(t *testing.T) {
	c, dir := newCollector(t), t.TempDir()
	u, stop := c.start(dir)
	c.set(func() { c.loseAcks = true })
	u.Submit(event("saved, but never acknowledged"))
	c.await("the report", func() bool { return len(c.saved) == 1 })
	c.set(func() { c.cutOff = true })
	u.Submit(event("submitted as the agent stops"))
	stop()

	next, _ := c.start(dir)
	if !next.Restarted() || next.Instant(time.Hour) != u.Instant(time.Hour) || next.Orders().Assignment.Version != "a1" {
		t.Errorf("restarted %v, orders %+v", next.Restarted(), next.Orders())
	}
	next.Submit(event("from the second run"))
	c.set(func() { c.cutOff, c.loseAcks = false, false })
	c.await("delivery", func() bool { return len(c.saved) == 3 && next.spool.Len() == 0 })
	for _, r := range c.saved {
		if r.Agent != "web17" || r.At.Sub(0) < fleetAhead || r.Wall.IsZero() || r.Boot != clock.Boot() {
			t.Errorf("report %+v", r)
		}
	}
}

func TestRefusedReportNeitherBlocksNorVanishes(t *testing.T) {
	c, dir := newCollector(t), t.TempDir()
	c.refuse = "c"
	u, stop := c.start(dir)
	for _, detail := range "abcdefg" {
		u.Submit(event(string(detail)))
	}
	c.await("the good reports", func() bool { return len(c.saved) == 6 && u.spool.Len() == 1 })
	stop()

	c.set(func() { c.refuse = "upgraded" })
	u, _ = c.start(dir)
	c.await("the refused report", func() bool { return len(c.saved) == 7 && u.spool.Len() == 0 })
}

func TestFailedDiskIsSaidAndDeliveryGoesOn(t *testing.T) {
	c, dir := newCollector(t), t.TempDir()
	if err := os.Mkdir(filepath.Join(dir, "spool.tmp"), 0o700); err != nil { // the log cannot be written under this name
		t.Fatal(err)
	}
	u, _ := c.start(dir)
	u.Submit(event("evidence"))
	c.await("the evidence and the complaint", func() bool {
		causes := map[api.Cause]bool{}
		for _, r := range c.saved {
			causes[r.Host[0].Cause] = true
		}
		return causes[api.Paused] && causes[api.DiskFull] && c.lastBeat().DiskFull && u.spool.Len() == 0
	})
}

func TestADamagedSpoolIsSaid(t *testing.T) {
	c, dir := newCollector(t), t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "spool"), []byte("not what was written"), 0o600); err != nil {
		t.Fatal(err)
	}
	u, _ := c.start(dir)
	u.Submit(event("restarted"))
	c.await("the complaint", func() bool {
		for _, r := range c.saved {
			if r.Host[0].Cause == api.SpoolDamaged {
				return true
			}
		}
		return false
	})
}

func TestTalliesNeverRestOnALostHeartbeat(t *testing.T) {
	c := newCollector(t)
	u, _ := c.start(t.TempDir())
	c.await("the heartbeat for a new leader", func() bool { return len(c.beats) > 1 })
	c.set(func() { c.cutOff = true })
	_, before := u.Delivered()
	u.Submit(event("waits"))
	u.Beat(api.Heartbeat{Warnings: make([]api.Hit, 1)}, before)
	var saved, after time.Duration
	c.await("its failure", func() bool { saved, after = u.Delivered(); return after > before })
	if saved != 0 {
		t.Error("a report counts as saved")
	}
	c.set(func() { c.cutOff = false })
	u.Beat(api.Heartbeat{Assignment: "stale", Tallies: make([]api.Tally, 1)}, before)
	c.await("the next", func() bool { return c.lastBeat().Assignment == "stale" })
	c.await("the report", func() bool { saved, after = u.Delivered(); return saved > 0 })
	u.Beat(api.Heartbeat{Assignment: "fresh", Tallies: make([]api.Tally, 1)}, after)
	c.await("the last", func() bool { return c.lastBeat().Assignment == "fresh" })
	c.set(func() {
		if i := slices.IndexFunc(c.beats, func(hb api.Heartbeat) bool { return len(hb.Tallies) > 0 }); i < 0 || c.beats[i].Assignment != "fresh" {
			t.Errorf("heartbeat %d of %+v is the first with tallies", i, c.beats)
		}
	})
}
