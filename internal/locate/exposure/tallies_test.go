package exposure

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

func TestAnEndListenedOnlyForAsLongAsItVouches(t *testing.T) {
	m := steadyFleet(t)
	tell(m, 1, second(14), interval.Of(second(0), second(10)), interval.Of(second(11), second(13.8)))
	for from, want := range map[float64][2]bool{5: {true, true}, 9.5: {false, true}, 13.5: {false, false}} {
		if listened, known := m.Listened(1, interval.Of(second(from), second(from+1))); [2]bool{listened, known} != want {
			t.Errorf("from %g s: listened %t, known %t", from, listened, known)
		}
	}
}

func TestAHeartbeatTakesBackTimeThatItsHostNoLongerVouchesFor(t *testing.T) {
	m := steadyFleet(t)
	tell(m, 1, second(11), interval.Of(second(0), second(8)))
	if listened, _ := m.Listened(1, interval.Of(second(8.5), second(9.5))); listened {
		t.Error("it still counts as a listener")
	}
}

// Nobody can ask it about its losses, so they are never reported.
func TestTheTrainsOfAHostThatHearsNothingClearNoLink(t *testing.T) {
	m := steadyFleet(t)
	for id := range route.EndID(len(m.ends)) {
		tell(m, id, second(20), interval.Of(second(0), second(10)), interval.Of(second(10), second(10+9.8*float64(min(id, 1)))))
	}
	deaf, sent := &m.fabric.Ends[0], api.Span{From: second(10), Until: second(19.8), Trains: 3000, Probes: 300_000}
	m.Heartbeat(deaf.Host, &api.Heartbeat{Tallies: []api.Tally{{Addr: deaf.Addr, Sent: []api.Span{sent}, Heard: []api.Span{{From: sent.From, Until: sent.Until}}}}}, second(20))
	during := interval.Of(second(12), second(14))
	if own, _ := m.ConfirmedRange(route.LinkSite(deaf.Up[0]), during); own > 0 {
		t.Errorf("%.0f trains on its link count as clean", own)
	}
	if mate, _ := m.ConfirmedRange(route.LinkSite(m.fabric.Ends[1].Up[0]), during); mate == 0 {
		t.Error("none on its rack-mate's do")
	}
}
