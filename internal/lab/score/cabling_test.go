package score

import (
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

// In this file, two hosts are in each other's racks.
const swappedHosts = `name: swapped
purpose: Test.
duration: 5
topology: {hosts: [[[2, 2]]], ecmp: 2}
stale_topology: {swapped: [{tier: host, rack: 0, host: 0}, {tier: host, rack: 1, host: 0}]}
`

func hostLink(host, leaf, port string) api.Link {
	return api.Link{FromDevice: host, FromPort: "eth0", ToDevice: leaf, ToPort: port}
}

func TestOnlyAnUnknownPortStandsForTheRealOne(t *testing.T) {
	c := cablingOf(must.Get(scenario.Parse([]byte(swappedHosts))))
	for link, wanted := range map[api.Link]bool{
		hostLink("host-0-0-0-0", "tor-0-0-0", topology.UnknownPort("host-0-0-0-0")): true,
		hostLink("host-0-0-0-0", "tor-0-0-0", "swp2"):                               false,
		hostLink("host-0-0-0-0", "tor-0-0-1", "swp1"):                               false,
	} {
		if got := *c.translate(api.Finding{Link: &link}).Link; c.isReal(got) != wanted {
			t.Errorf("%s is taken for %s", link, got)
		}
	}
}

func TestEveryErrorThatShowsMustBeOneDifference(t *testing.T) {
	seen := func(host, leaf string) api.Difference {
		return api.Difference{Seen: []api.Link{hostLink(host, leaf, topology.UnknownPort(host))}}
	}
	first, second := seen("host-0-0-0-0", "tor-0-0-0"), seen("host-0-0-1-0", "tor-0-0-1")
	denied := api.Difference{Listed: []api.Link{hostLink("host-0-0-0-1", "tor-0-0-0", "swp2")}}
	for _, c := range []struct {
		differences []api.Difference
		want        string
	}{
		{[]api.Difference{first, second}, ""},
		{[]api.Difference{first}, "says so 0 times"},
		{[]api.Difference{first, first, second}, "says so 2 times"},
		{[]api.Difference{first, second, seen("host-0-0-0-1", "tor-0-0-1")}, "is wrong"},
		{[]api.Difference{first, second, denied}, "is wrong"},
	} {
		j := newJudge(&Run{Scenario: must.Get(scenario.Parse([]byte(swappedHosts))), Differences: c.differences})
		j.checkDifferences()
		if got := strings.Join(j.score.Failures, "\n"); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%+v: %q, want %q", c.differences, got, c.want)
		}
	}
}
