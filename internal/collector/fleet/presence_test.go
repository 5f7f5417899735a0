package fleet

import (
	"maps"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/term/termtest"
)

func TestAbsenceMustLast(t *testing.T) {
	s := settings{topology: parse(t, threeHosts+"d,host,eth0,198.18.0.8,tor,swp4\ntor,switch,swp4,198.18.0.9,,\n"), Keys: newKeyring()}
	f, o := newRegistry(0), &orders{}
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
		if must(t, err); !maps.Equal(s.Hosts, want) {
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

func TestBackgroundRisesAtOnceAndFallsLate(t *testing.T) {
	var water peakHold
	high := water.follow(0, 1e-5, time.Second)
	if high < 1e-5/2 || water.follow(high, 0, time.Minute) != high || water.follow(high, 0, 11*time.Minute) >= high {
		t.Errorf("planned for %g", high)
	}
}

func TestAHeartbeatOfAFormerRunIsIgnoredForAMoment(t *testing.T) {
	f := newRegistry(0)
	for i, step := range []struct {
		run   uint64
		at    time.Duration
		heard bool
	}{{1, time.Minute, true}, {2, time.Minute, true}, {1, time.Minute + staleAfter, false}, {1, 2 * time.Minute, true}} {
		if f.note("a", &api.Heartbeat{Run: step.run}, true, false, step.at) != step.heard {
			t.Errorf("heartbeat %d: want heard to be %v", i, step.heard)
		}
	}
}

func TestAHostThatItsPeersHearReturnsToThePlan(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	m.checkIn(t, api.Heartbeat{Name: "b"})
	planned := func() bool { return m.Scope().Running("b") }
	termtest.Eventually(t, "b is in the plan", planned)
	o := m.orders.Load()
	m.registry.each(o, func(_ string, a *agent) {
		if a != nil {
			a.heard, m.registry.since = a.heard-time.Minute, a.heard-time.Minute
		}
	})
	termtest.Eventually(t, "b has left the plan", func() bool { m.checkIn(t, api.Heartbeat{Name: "a"}); return !planned() })
	b, _ := o.named("b")
	termtest.Eventually(t, "b is back", func() bool {
		m.checkIn(t, api.Heartbeat{Name: "a", Heard: o.topology.Probed(b)})
		return planned()
	})
}

func TestTheNextLeaderKnowsOfAGoodbye(t *testing.T) {
	s := settings{topology: parse(t, threeHosts), Keys: newKeyring(), Hosts: map[string]presence{"a": present, "b": present, "c": present}}
	o, err := newOrders(s, &orders{})
	must(t, err)
	first, next := newRegistry(0), newRegistry(time.Second)
	first.note("b", &api.Heartbeat{Goodbye: true}, true, false, 0)
	o.Leaving = first.leaving(o, first.presences(o, nil, 0))
	next.note("a", &api.Heartbeat{}, true, false, time.Minute)
	if state, later := next.state(o, "b", 10*time.Second), next.presences(o, nil, time.Minute)["b"]; state != "stopped" || later != stopped {
		t.Errorf("it is %s, and later %s", state, later)
	}
	if next.note("b", &api.Heartbeat{Run: 1}, true, false, time.Minute); len(next.leaving(o, o.Hosts)) > 0 {
		t.Error("it is still leaving after its return")
	}
}
