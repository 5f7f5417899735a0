package fleet

import (
	"math"
	"net/http"
	"sync"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/analysis"
	"dropsight/internal/collector/identity"
	"dropsight/internal/collector/peer"
	"dropsight/internal/collector/term"
	"dropsight/internal/collector/term/termtest"
	"dropsight/internal/locate/seam"
	"dropsight/internal/topology"
)

const twoHosts, threeHosts = termtest.TwoHosts, termtest.ThreeHosts

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func parse(t *testing.T, csv string) *topology.Topology {
	parsed, err := topology.Parse([]byte(csv))
	must(t, err)
	return parsed
}

// startManager returns the Manager of a lone node.
func startManager(t *testing.T, csv string) *Manager {
	node, now := termtest.Start(t)
	offer, err := NewOffer(termtest.Address, parse(t, csv), Options{})
	must(t, err)
	return manage(t, &Node{Peers: peer.Client{Node: node, Address: termtest.Address, Log: now.Log}, Offer: offer}, now)
}

// manage starts a Manager with nothing but the store, as a new leader does.
func manage(t *testing.T, n *Node, now *term.Term) *Manager {
	a := &analysis.Analysis{Term: now}
	m := NewManager(n, now, a)
	var duties sync.WaitGroup
	t.Cleanup(duties.Wait)
	duties.Go(m.Govern)
	duties.Go(func() { a.Run(m.Scope) })
	return m
}

// checkIn returns the status with which a heartbeat is refused, or 0.
func (m *Manager) checkIn(t *testing.T, hb api.Heartbeat) int {
	body, err := api.Marshal(hb)
	must(t, err)
	return m.Answer(t.Context(), &Beat{Body: body, At: m.Timeline.Now()}).Status
}

func TestANewLeaderKnowsWhoHoldsAName(t *testing.T) {
	t.Parallel()
	first := startManager(t, twoHosts)
	first.checkIn(t, api.Heartbeat{Name: "a", Run: 1})
	termtest.Eventually(t, "the claim is saved", func() bool {
		return identity.ParseClaim(first.savedNote(hostNote(claimNote, api.FirstID("a")))).Run == 1
	})
	m := manage(t, first.Node, first.Term)
	m.registry.forgive(math.MaxInt64 / 2) // however slow this test runs
	impostor, restarted := m.checkIn(t, api.Heartbeat{Name: "a", Run: 2}), m.checkIn(t, api.Heartbeat{Name: "a", Run: 3, Previous: 1})
	if impostor != http.StatusConflict || restarted != 0 {
		t.Errorf("an impostor got %d, and the restarted agent %d", impostor, restarted)
	}
}

func TestTheFabricShowsMeasuredRatesAndUnwatchedLinks(t *testing.T) {
	o, err := newOrders(settings{topology: parse(t, twoHosts), Keys: newKeyring()}, &orders{})
	if err != nil {
		t.Fatal(err)
	}
	found := analysis.Overview{Coverage: seam.Coverage{Rates: []float64{0, 500, 500, 500}}}
	rate, unwatched := measure(o, &found, 1)
	if count, notices := noteUnwatched(o, &found, nil); count != 1 || len(notices) != 1 || rate != 500 || unwatched {
		t.Errorf("%d are unwatched: %q; another has the rate %g", count, notices, rate)
	}
}

func TestARevocationThatALoadHasOvertakenIsRefused(t *testing.T) {
	t.Parallel()
	m := startManager(t, twoHosts)
	must(t, m.awaitOrders())
	before := m.orders.Load()
	m.load(t, threeHosts)
	if _, err := m.revoke(t.Context(), before, api.RevokeRequest{Revocations: []api.Revocation{{Host: "a"}}}); err == nil {
		t.Error("it went by the names of the old topology")
	}
}
