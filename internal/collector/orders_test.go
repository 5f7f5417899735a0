package collector

import (
	"encoding/json"
	"net/http"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

func TestNeitherAnOldFileNorAnEditedOneUndoesALoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	// offersKnown reports whether the nodes' last offers are of the topology in use.
	offersKnown := func(nodes ...*testNode) func() bool {
		return func() bool {
			var saved struct {
				Topology string
				Offers   map[string]struct{ Topology string }
			}
			_, l := c.leader()
			note, _ := l.Note(t.Context(), "collector/settings")
			return json.Unmarshal(note, &saved) == nil && !slices.ContainsFunc(nodes, func(n *testNode) bool { return saved.Offers[n.Address].Topology != saved.Topology })
		}
	}
	c.eventually("all have made their offer", offersKnown(c.nodes...))
	var loaded api.TopologyLoaded
	c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(threeHosts), &loaded))
	if !reflect.DeepEqual(loaded, api.TopologyLoaded{Hosts: 3, Switches: 1, Changed: true}) || c.beat(api.Heartbeat{Name: "c"}).Assignment == nil {
		t.Fatalf("loaded %+v", loaded)
	}

	c.stop(c.nodes...)
	c.start(c.nodes...)
	_, l := c.leader()
	c.must(l.manager.Consider(l.fleet.Offer))
	if s := c.status(); len(s.Agents) != 3 || !strings.Contains(strings.Join(s.Notices, "\n"), "is not the topology in use") {
		t.Fatalf("after a restart with the old files: %+v", s)
	}

	edited, n := strings.ReplaceAll(twoHosts, "b,host", "z,host"), c.nodes[1]
	c.stop(n)
	n.Topology, n.Options.Profile = c.parse(edited), "precise"
	c.start(n)
	c.eventually("the edit is known", func() bool {
		return strings.Contains(strings.Join(c.status().Notices, ""), "planning flags of "+n.Address)
	})
	if s := c.status(); len(s.Agents) != 3 || s.Agents[1].Name != "b" || s.Profile == "precise" {
		t.Errorf("after a restart with an edited file: %+v", s)
	}
}

func TestAFleetWithoutATopologyIsWhoeverChecksIn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, "")
	var names []string
	var last *api.HeartbeatReply
	for _, address := range []string{"198.18.0.2", "198.18.0.4", "198.18.0.2"} {
		last = c.beat(api.Heartbeat{Hostname: "web", Addresses: []netip.Addr{netip.MustParseAddr("fe80::1"), netip.MustParseAddr(address)}})
		names = append(names, last.Name)
	}
	if !slices.Equal(names, []string{"web", "198.18.0.4", "web"}) || len(last.Roster.Racks[0]) != 2 || len(last.Assignment.Sources[0].Shares) != 1 {
		t.Errorf("the agents are %v, and the last reply is %+v", names, last)
	}
}

func TestKeyRotationWaitsForAnAgentThatIsCutOff(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	held := map[string]*api.Assignment{"a": {}, "b": {}}
	checkIn := func(name string) {
		if next := c.beat(api.Heartbeat{Name: name, Assignment: held[name].Version}).Assignment; next != nil {
			held[name] = next
		}
		a, b := held["a"].Keys, held["b"].Keys
		if a != nil && b != nil && (!slices.Contains(a, b[0]) || !slices.Contains(b, a[0])) {
			t.Fatalf("one agent signs with a key that the other lacks: %x and %x", a, b)
		}
	}
	status := func() (s api.KeyStatus) {
		c.must(c.operator.Do(t.Context(), http.MethodGet, api.PathKey, nil, &s))
		return s
	}
	checkIn("a")
	checkIn("b")
	old := held["a"].Keys[0]
	c.must(c.operator.Do(t.Context(), http.MethodPost, api.PathKey, nil, nil))
	c.eventually("b is silent", func() bool { checkIn("a"); return c.status().Agents[1].State == "silent" })
	if s := status(); s.Phase != api.KeyAccepting || !slices.Equal(s.Waiting, []string{"b"}) {
		t.Fatalf("while b is cut off: %+v", s)
	}
	c.eventually("both hold only a new key", func() bool {
		checkIn("a")
		checkIn("b")
		return len(held["a"].Keys) == 1 && len(held["b"].Keys) == 1 && held["b"].Keys[0] != old
	})
	if s := status(); s.Phase != api.KeySteady {
		t.Errorf("at the end: %+v", s)
	}
}

func TestANoisyAgentIsTurnedAwayAlone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, twoHosts)
	for err := error(nil); err == nil; {
		_, err = c.nodes[0].running.gate.Begin("a")
	}
	quiet := reportsOf(2, 1)
	quiet[0].Agent = "b"
	c.must(c.agent.Upload(t.Context(), quiet))
	if err := c.agent.Upload(t.Context(), reportsOf(1, 1)); client.StatusOf(err) != http.StatusTooManyRequests {
		t.Errorf("the noisy agent got %v", err)
	}
}
