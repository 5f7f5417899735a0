package uplink

import (
	"io"
	"net/http"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
	"dropsight/internal/client/clienttest"
	"dropsight/internal/creds"
)

func TestAnAgentTakesChangesAndAsksForTheWholeIfTheyDoNotFit(t *testing.T) {
	t.Parallel()
	fleet, c := clienttest.NewFleet(t), &collector{t: t}
	c.client = client.New([]string{fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		var hb api.Heartbeat
		if body, _ := io.ReadAll(r.Body); api.Unmarshal(body, &hb) != nil {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		reply := api.HeartbeatReply{Name: "web17", Interval: 10 * time.Millisecond}
		switch {
		case hb.Roster == "" && hb.TakesChanges:
			reply.RosterChange = &api.RosterChange{Version: "r1"}
			reply.AssignmentChange = (&api.Assignment{Version: "a1", Roster: "r1"}).Change(nil)
		case hb.Roster == "r1" && hb.TakesChanges:
			reply.RosterChange = &api.RosterChange{Of: "r0", Version: "r2", Runs: []api.AddressRun{{Count: 1}}}
		case hb.Roster == "r1":
			reply.Roster, reply.Assignment = &api.Roster{Version: "r2"}, &api.Assignment{Version: "a2", Roster: "r2"}
		}
		data, _ := api.Marshal(&reply)
		_, _ = w.Write(data)
	})}, fleet.Load(creds.Agent))
	u, _ := c.start(t.TempDir())
	c.await("the whole orders", func() bool { return u.Orders().Assignment.Version == "a2" })
}
