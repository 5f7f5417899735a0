package collector

import (
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/client"
)

func TestAnEditedTopologyWinsAndAnOldOneDoesNot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, twoHosts)
	offersKnown := func(csv string, nodes ...*testNode) func() bool {
		return func() bool {
			_, l := c.leader()
			return !slices.ContainsFunc(nodes, func(n *testNode) bool {
				return l.orders.Load().Offers[n.Address].Topology != digest(c.parse(csv).CSV())
			})
		}
	}
	c.eventually("all have made their offer", offersKnown(twoHosts, c.nodes...))
	var loaded api.TopologyLoaded
	c.must(c.operator.Do(t.Context(), http.MethodPut, api.PathTopology, []byte(threeHosts), &loaded))
	if loaded != (api.TopologyLoaded{Hosts: 3, Switches: 1, Changed: true}) || c.beat(api.Heartbeat{Name: "c"}).Assignment == nil {
		t.Fatalf("loaded %+v", loaded)
	}

	c.stop(c.nodes...)
	c.start(c.nodes...)
	_, l := c.leader()
	c.must(l.consider(l.offer))
	if s := c.status(); len(s.Agents) != 3 || !strings.Contains(strings.Join(s.Notices, "\n"), "is not the topology in use") {
		t.Fatalf("after a restart with the old files: %+v", s)
	}

	edited, n := strings.ReplaceAll(twoHosts, "b,host", "z,host"), c.nodes[1]
	c.stop(n)
	n.Topology, n.Options.Profile = c.parse(edited), "precise"
	c.start(n)
	c.eventually("the edit is known", offersKnown(edited, n))
	if s := c.status(); len(s.Agents) != 2 || s.Agents[1].Name != "z" || s.Profile != "precise" {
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

func TestAbsenceMustLast(t *testing.T) {
	c := &cluster{TB: t}
	s := settings{topology: c.parse(threeHosts + "d,host,eth0,198.18.0.8,tor,swp4\ntor,switch,swp4,198.18.0.9,,\n"), Keys: newKeyring()}
	f, o := newFleet(0), &orders{}
	var cutOff map[string]bool
	// at has some agents check in, and returns the orders that follow.
	at := func(now time.Duration, want map[string]presence, beating ...string) *orders {
		t.Helper()
		for _, name := range beating {
			f.note(name, &api.Heartbeat{}, true, false, now)
		}
		var err error
		if o, err = newOrders(s, o); err == nil {
			s.Hosts = f.presences(o, cutOff, now)
			o, err = newOrders(s, o)
		}
		if c.must(err); !maps.Equal(s.Hosts, want) {
			t.Fatalf("at %v: %v, want %v", now, s.Hosts, want)
		}
		return o
	}
	type hosts = map[string]presence
	first := at(10*time.Minute, hosts{})
	at(11*time.Minute, hosts{"a": present, "b": present}, "a", "b")
	if o := at(11*time.Minute+50*time.Second, hosts{"a": present, "b": present, "c": present}, "a", "b", "c"); o.version(0, true) != first.version(0, true) {
		t.Error("the plan changed while the fleet was starting")
	}
	if o := at(13*time.Minute, hosts{"a": present, "b": present, "c": silent, "d": missing}, "a", "b"); len(o.inputs.Absent) != 2 || len(o.assignment(0, true).Absent) != 1 {
		t.Errorf("the plan does without %v, and peers skip %v", o.inputs.Absent, o.assignment(0, true).Absent)
	}
	at(15*time.Minute, hosts{"a": present, "b": present, "c": silent, "d": missing})
	f.note("b", &api.Heartbeat{Goodbye: true}, true, false, 15*time.Minute)
	at(15*time.Minute+time.Second, hosts{"a": present, "b": present, "c": silent, "d": present}, "a", "b", "d")
	at(4*time.Hour, hosts{"a": present, "b": stopped, "c": gone, "d": present}, "a", "d")

	cutOff = map[string]bool{"c": true, "d": true}
	before := at(4*time.Hour+time.Second, hosts{"a": present, "b": stopped, "c": present, "d": present}, "a")
	if o := at(8*time.Hour, hosts{"a": present, "b": stopped, "c": present, "d": present}, "a"); o.plan != before.plan {
		t.Error("the plan changed although peers still hear the hosts that are cut off")
	}
	delete(cutOff, "d")
	at(8*time.Hour+time.Second, hosts{"a": present, "b": stopped, "c": present, "d": silent}, "a")

	// The whole fleet falls silent within one heartbeat.
	cutOff = nil
	all := hosts{"a": present, "b": present, "c": present, "d": present}
	f.note("b", &api.Heartbeat{Run: 1}, true, false, 9*time.Hour)
	at(9*time.Hour, all, "a", "c", "d")
	at(9*time.Hour+time.Second/2, all, "a", "c", "d")
	at(9*time.Hour+absentAfterSilence, all)
}

func TestAHostThatItsPeersHearReturnsToThePlan(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, threeHosts)
	c.beat(api.Heartbeat{Name: "b"})
	_, l := c.leader()
	planned := func() bool { return l.orders.Load().Hosts["b"] == present }
	c.eventually("b is in the plan", planned)
	l.fleet.each(l.orders.Load(), func(_ string, a *agent) {
		if a != nil {
			a.heard, l.fleet.since = a.heard-time.Minute, a.heard-time.Minute
		}
	})
	c.eventually("b has left the plan", func() bool { c.beat(api.Heartbeat{Name: "a"}); return !planned() })
	b, _ := l.orders.Load().named("b")
	c.eventually("b is back", func() bool {
		c.beat(api.Heartbeat{Name: "a", Heard: l.orders.Load().topology.Probed(b)})
		return planned()
	})
}

func TestBackgroundRisesAtOnceAndFallsLate(t *testing.T) {
	var water peakHold
	high := water.follow(0, 1e-5, time.Second)
	if high < 1e-5/2 || water.follow(high, 0, time.Minute) != high || water.follow(high, 0, 11*time.Minute) >= high {
		t.Errorf("planned for %g", high)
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
