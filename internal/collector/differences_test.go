package collector

import (
	"bytes"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
)

// wrongRack has the host a under right, although its traces will begin at left.
const wrongRack = `device,role,port,address,peer_device,peer_port
a,host,eth0,198.18.0.2,right,swp9
b,host,eth0,198.18.0.4,right,swp1
c,host,eth0,198.18.0.6,left,swp2
left,switch,lo,198.19.0.1,,
right,switch,lo,198.19.0.2,,
top,switch,lo,198.19.0.3,,
left,switch,up,,top,swp1
right,switch,up,,top,swp2
`

// traceFromLeft has a and b send traces to each other, with a under left.
func (c *cluster) traceFromLeft() {
	left, right := netip.MustParseAddr("198.19.0.1"), netip.MustParseAddr("198.19.0.2")
	top := netip.MustParseAddr("198.19.0.3")
	send := func(run uint64, from, to netip.Addr, hops ...netip.Addr) {
		survey := api.Survey{Tuple: api.Tuple{Src: from, Dst: to}, Path: api.Path{Asked: 0b111, Hops: hops}}
		c.beat(api.Heartbeat{Addresses: []netip.Addr{from}, Run: run, Surveys: slices.Repeat([]api.Survey{survey}, 4)})
	}
	send(1, addrA, addrB, left, top, right)
	send(2, addrB, addrA, right, top, left)
}

func (c *cluster) topologyDiff(method string) (diff api.TopologyDiff) {
	c.Helper()
	c.must(c.operator.Do(c.Context(), method, api.PathTopologyDiff, nil, &diff))
	return diff
}

// checkHostA checks where the file and the topology in use have that host, and that any difference is told once.
func (c *cluster) checkHostA(when, listed, inUse string) {
	c.Helper()
	var file bytes.Buffer
	c.must(c.viewer.Do(c.Context(), http.MethodGet, api.PathTopology, nil, &file))
	_, l := c.leader()
	const row = "a,host,eth0,198.18.0.2,"
	used := string(l.manager.Scope().Topology.CSV())
	if !strings.Contains(file.String(), row+listed) || !strings.Contains(used, row+inUse) {
		c.Errorf("%s, the file is\n%s\nand in use is\n%s", when, &file, used)
	}
	want := 0
	if listed != inUse {
		want = 1
	}
	notices := strings.Count(strings.Join(c.status().Notices, "\n"), "a is under left, not under right:swp9")
	if diff := c.topologyDiff(http.MethodGet); len(diff.Differences) != want || notices != want {
		c.Errorf("%s, there are %d notices of %+v", when, notices, diff)
	}
}

func startWithWrongRack(t *testing.T, nodes int) *cluster {
	c := startCluster(t, nodes, wrongRack)
	c.eventually("the cabling is compared", func() bool {
		return c.viewer.Do(t.Context(), http.MethodGet, api.PathTopologyDiff, nil, nil) == nil
	})
	c.checkHostA("before any trace", "right,swp9", "right,swp9")
	c.traceFromLeft()
	c.eventually("there is a difference", func() bool { return len(c.topologyDiff(http.MethodGet).Differences) > 0 })
	return c
}

func TestTracesOverruleTheFileUntilTheirCorrectionIsApplied(t *testing.T) {
	t.Parallel()
	c := startWithWrongRack(t, 3)
	c.checkHostA("after the traces", "right,swp9", "left,unknown-a")
	c.eventually("a finding says so", func() bool {
		return slices.ContainsFunc(c.findings(), func(f api.Finding) bool {
			return f.Cause == api.StaleTopology && f.State == api.Open && strings.Contains(f.Why, "a is under left")
		})
	})
	if notices := strings.Join(c.status().Notices, "\n"); strings.Contains(notices, "--topology") {
		t.Errorf("the nodes' files are the one that was loaded: %s", notices)
	}
	c.failOver()
	c.checkHostA("after a failover", "right,swp9", "left,unknown-a")
	if diff := c.topologyDiff(http.MethodPost); !diff.Applied || len(diff.Differences) != 1 {
		t.Errorf("applying gave %+v", diff)
	}
	c.failOver()
	c.checkHostA("once it is applied", "left,unknown-a", "left,unknown-a")
}

func TestALoadKeepsTheCorrectionsOfTheErrorsThatItRepeats(t *testing.T) {
	t.Parallel()
	c := startWithWrongRack(t, 1)
	load := func(changes bool, oldnew ...string) {
		t.Helper()
		var loaded api.TopologyLoaded
		file := strings.NewReplacer(oldnew...).Replace(wrongRack)
		c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(file), &loaded))
		if loaded.Changed != changes {
			t.Errorf("a load with %q gave %+v", oldnew, loaded)
		}
	}
	load(false)
	c.checkHostA("after a load of the same file", "right,swp9", "left,unknown-a")
	load(true, "left,swp2", "left,swp3")
	c.checkHostA("after a load with the same error", "right,swp9", "left,unknown-a")
	load(true, "right,swp9", "left,swp1")
	c.checkHostA("after a load of a right file", "left,swp1", "left,swp1")
}
