package fleet

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/peer"
	"dropsight/internal/collector/term/termtest"
)

func TestNoFileUndoesALoad(t *testing.T) {
	t.Parallel()
	m := startManager(t, twoHosts)
	version := func(host string) string { return strings.ReplaceAll(twoHosts, "b,host", host+",host") }
	m.load(t, version("loaded"))
	for _, host := range []string{"b", "edited", "loaded", "b"} {
		offer, err := NewOffer(termtest.Address, parse(t, version(host)), Options{})
		must(t, err)
		must(t, m.Consider(offer))
		o := m.orders.Load()
		notices := strings.Join(o.disagreements([]string{termtest.Address}), "")
		if o.nameOf(o.hosts[1]) != "loaded" || strings.Contains(notices, "topology load") != (host != "loaded") {
			t.Errorf("a restart with the file of %s gave the notices %q, and\n%s", host, notices, o.topology.CSV())
		}
	}
}

func (m *Manager) load(t *testing.T, csv string) {
	t.Helper()
	must(t, m.ServeLoadTopology(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, api.PathTopology, strings.NewReader(csv))))
}

func TestAFileGivesAGroupItsFirstTopology(t *testing.T) {
	t.Parallel()
	node, now := termtest.Start(t)
	n := &Node{Peers: peer.Client{Node: node, Address: termtest.Address, Log: now.Log}}
	m := manage(t, n, now)
	offer, err := NewOffer("n2", parse(t, twoHosts), Options{})
	must(t, err)
	body, err := json.Marshal(n.ForLeader(offer))
	must(t, err)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(body))
	must(t, m.ServeOffer(httptest.NewRecorder(), request))
	n.Refresh()
	if m.orders.Load().Topology != offer.File || n.ForLeader(offer).CSV != nil {
		t.Error("the file is not in use, or is still sent whole")
	}
}

func TestAnUpgradeKeepsFlagsThatOnlyOneNodeWasGiven(t *testing.T) {
	t.Parallel()
	m := startManager(t, twoHosts)
	must(t, m.amend(func(s *settings) { s.Options.MaxMbit = 10 }))
	must(t, m.Consider(m.Offer))
	if got := m.orders.Load().Options; got.MaxMbit != 10 {
		t.Errorf("a restart with unchanged flags gave %+v", got)
	}
}

func TestTheFlagsOfRemovedNodesGiveWay(t *testing.T) {
	t.Parallel()
	m := startManager(t, twoHosts)
	must(t, m.amend(func(s *settings) {
		s.Options.MaxMbit = 10
		s.Offers["removed"] = s.Options.record()
	}))
	must(t, m.Consider(m.Offer))
	if got := m.orders.Load().Options; got.MaxMbit != 0 {
		t.Errorf("no member has the flags in use, %+v", got)
	}
}
