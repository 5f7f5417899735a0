package fleet

import (
	"net/http"
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/creds"
)

func TestOnlyAnAgentThatHasAStoppedHostsAddressCanTakeItsPlace(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	// Each machine has its own management address, secret and run.
	beat := func(machine byte, hb api.Heartbeat) (status int, reply api.HeartbeatReply) {
		hb.Run, hb.Challenger = uint64(machine), true
		body, err := api.Marshal(hb)
		must(t, err)
		from := netip.AddrFrom4([4]byte{192, 0, 2, machine})
		a := m.Answer(t.Context(), &Beat{Body: body, At: m.Timeline.Now(), Source: from, Holder: creds.Holder{Secret: hb.Run}})
		if a.Status == 0 {
			must(t, api.Unmarshal(a.Reply, &reply))
		}
		return a.Status, reply
	}
	peers := map[byte]string{2: "b", 3: "c"}
	for machine, name := range peers {
		beat(machine, api.Heartbeat{Name: name})
	}
	beat(1, api.Heartbeat{Name: "a", Goodbye: true})
	var proofs []string
	for machine, name := range peers {
		if status, _ := beat(9, api.Heartbeat{Name: "a", Proofs: append(proofs, "a guess")}); status != http.StatusConflict {
			t.Fatalf("with %d tokens it gets %d", len(proofs), status)
		}
		_, reply := beat(machine, api.Heartbeat{Name: name})
		if len(reply.Challenges) != 1 || reply.Challenges[0].To != netip.MustParseAddr("198.18.0.2") {
			t.Fatalf("%s is to send %+v", name, reply.Challenges)
		}
		proofs = append(proofs, reply.Challenges[0].Token)
	}
	if status, _ := beat(9, api.Heartbeat{Name: "a", Proofs: proofs}); status != 0 {
		t.Errorf("with both tokens it gets %d", status)
	}
}
