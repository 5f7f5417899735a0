package store

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

func TestQueriesFindAFindingByTheNamesAndAddressesOfAnyTime(t *testing.T) {
	const file = "device,role,port,address,peer_device,peer_port\ntor,switch,up,,spine,dn\nspine,switch,lo,198.19.0.1,,\n" +
		"web1,host,eth0,198.18.0.1,tor,p1\nweb2,host,eth0,198.18.0.2,tor,p2\n"
	parse := func(oldnew ...string) *topology.Topology {
		parsed, err := topology.Parse([]byte(strings.NewReplacer(oldnew...).Replace(file)))
		if err != nil {
			t.Fatal(err)
		}
		return parsed
	}
	first, f := parse(), newFixture(t)
	saved := api.Finding{ID: "f", Kind: api.Loss, State: api.Closed, Link: new(first.API(0)), From: 10, Until: 20}
	saved.HarmedHosts = api.NewAddrSet([]netip.Addr{netip.MustParseAddr("198.18.0.1")})
	first.Identify(&saved)
	f.change(Change{Format: Format6, Findings: []api.Finding{saved}})
	inUse := parse("18.0.1", "18.0.2", "18.0.2", "18.0.1", "spine", "core", ",up", ",p2", ",p2", ",up").After(first).Dated(first, 30, time.Time{})
	for text, want := range map[string]int{"web1": 1, "web2": 0, "core": 1, "spine": 1} {
		if got := f.findings(FindingQuery{Involving: text, Topology: inUse}); len(got) != want {
			t.Errorf("the device %s has %v", text, got)
		}
	}
	for text, want := range map[string]int{
		"web1": 1, "web2": 0, "web1 core": 1, "web1 dn": 0, "cor": 1, "spine:dn": 1, "core:dn": 1, "tor:p2": 1, "tor:up": 0,
	} {
		if got := f.findings(FindingQuery{Search: text, Topology: inUse}); len(got) != want {
			t.Errorf("a search for %q gives %v", text, got)
		}
	}
}
