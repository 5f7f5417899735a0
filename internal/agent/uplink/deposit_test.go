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
	"dropsight/internal/must"
)

func TestADepositOutlivesARestartAndIsSentWholeOnlyOnRequest(t *testing.T) {
	t.Parallel()
	replies, shown := make(chan api.HeartbeatReply, 1), make(chan *api.Deposit, 1)
	fleet, dir := clienttest.NewFleet(t), t.TempDir()
	address := fleet.Serve(func(w http.ResponseWriter, r *http.Request) {
		var hb api.Heartbeat
		if err := api.Unmarshal(must.Get(io.ReadAll(r.Body)), &hb); err != nil {
			t.Error(err)
		}
		shown <- hb.Deposit
		_, _ = w.Write(must.Get(api.Marshal(<-replies)))
	})
	start := func() *heart {
		return newHeart(must.Get(Open(dir, client.New([]string{address}, fleet.Load(creds.Agent)))))
	}
	exchange := func(h *heart, reply api.HeartbeatReply) *api.Deposit {
		reply.Name, reply.Now = "web17", api.Instant(0).Add(time.Hour)
		reply.Roster, reply.Assignment = &api.Roster{Version: "r1"}, &api.Assignment{Version: "a1", Roster: "r1"}
		replies <- reply
		must.Get(h.beat(t.Context()))
		return <-shown
	}
	first := start()
	exchange(first, api.HeartbeatReply{Deposit: &api.Deposit{Revision: 7, Sealed: []byte("sealed")}})
	if err := first.saveState(); err != nil {
		t.Fatal(err)
	}
	first.spool.Close()
	second := start()
	defer second.spool.Close()
	if d := exchange(second, api.HeartbeatReply{WantsDeposit: true}); d == nil || d.Revision != 7 || d.Sealed != nil {
		t.Errorf("unasked, it shows %+v", d)
	}
	if d := exchange(second, api.HeartbeatReply{}); d == nil || string(d.Sealed) != "sealed" {
		t.Errorf("asked, it shows %+v", d)
	}
}
