package scenario

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"dropsight/internal/api"
)

const (
	fleet = "topology: {hosts: [[[8, 8], [8, 6]], [[8, 2]]], ecmp: 16, agg_uplinks: 2, spine_uplinks: 2}\nduration: 40\n"
	port  = "port: {tier: tor-up, pod: 1, rack: 0, uplink: 7, direction: up}"
)

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func events(lines ...string) string { return "events:\n  - " + strings.Join(lines, "\n  - ") + "\n" }

func TestEveryDocumentedFieldIsTaken(t *testing.T) {
	text := fleet + "name: n\npurpose: p\nseed: 7\ncollectors: 5\nprofile: precise\nfabric: fast\nhash: crc\n" +
		"reply_address: loopback\nfamily: ipv6\ncontrol: in-band\n" + events(
		"{id: a, at: 10, for: 2, do: drop, rate: 0.5, burst: {on_ms: 5, off_ms: 50}, min_bytes: 1000, tuple_share: 0.1, "+port+"}",
		"{do: delay, ms: 5, jitter_ms: 1, ports: {tier: host, cluster: 1, pod: 0, rack: [0, 1], direction: down}}",
		"{do: reorder, rate: 0.1, hold_ms: 5, port: {tier: agg-up, pod: 0, agg: 1, uplink: 1, direction: down}}",
		"{do: duplicate, rate: 0.1, port: {tier: spine-up, cluster: 1, plane: 3, spine: 1, uplink: 0, direction: up}}",
		"{do: flip, count: 1, offset: -1, bit: 7, mode: stuck0, checksum: recomputed, "+port+"}",
		"{do: flip, rate: 1, offsets: [2, 8], bit: 0, mode: neutral_pair, checksum: untouched, "+port+"}",
		"{do: flip, rate: 1, field: udp_dst, bit: 15, mode: invert, "+port+"}",
		"{do: link_down, converge_ms: 500, rehash: resilient, ports: {tier: tor-up, cluster: 0, pod: 0, rack: 0, uplink: 0}}",
		"{do: agent_kill, for: 1, empty_disk: true, agents: {cluster: 0, pod: 0}}",
		"{do: agent_pause, for: 1, agent: {pod: 0, rack: 0, host: 3}}",
		"{do: clock_skew, offset_s: -30, drift_ppm: 50, agents: {}}",
		"{do: clock_jump, by_s: 5, agents: all}",
		"{do: overload, pps: 20000, share: 0.5, agents: [{cluster: 1, rack: 1}, {cluster: 1, host: 0}]}",
		"{do: partition, lose: acks, agents: {cluster: 1}}",
		"{do: collector_kill, node: 4}", "{do: collector_pause, node: leader}", "{do: collector_wipe, node: follower}",
		"{do: collector_rollback, node: 0}", "{do: collector_partition, node: all}", "{do: collector_power_loss, node: all}")
	// As an editor on Windows saves it.
	s := parse(t, "\ufeff"+strings.ReplaceAll(text, "\n", "\r\n"))
	var targets []int
	for _, e := range s.Events {
		targets = append(targets, len(e.Links)+len(e.Hosts))
	}
	if want := []int{1, 10, 1, 1, 1, 1, 1, 2, 16, 1, 40, 40, 3, 10, 0, 0, 0, 0, 0, 0}; !reflect.DeepEqual(targets, want) {
		t.Errorf("the events hit %v; want %v", targets, want)
	}
	if l := s.Events[0].Links[0]; l.FromDevice != "tor-0-1-0" || l.ToDevice != "agg-0-1-7" {
		t.Errorf("the first port is %s", l)
	}
	if len(s.Clos.Services) != 5 || !s.Events[10].BeforeStart {
		t.Errorf("%d in-band collectors; skewed before the start: %t", len(s.Clos.Services), s.Events[10].BeforeStart)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                           "empty",
		"duration: 5":                "hosts must add up",
		fleet + "colectors: 3":       `line 3: unknown field "colectors"`,
		fleet + "collectors: many":   "line 3",
		fleet + "collectors: -1":     "collectors is -1",
		fleet + "profile: fast":      `profile is "fast"`,
		fleet + "hash: md5":          `hash is "md5"`,
		fleet + "silent_switches: x": `no switch "x"`,
		fleet + "---\nname: b":       "more than one",
		fleet + "stale_topology: {}": "needs swapped",
		fleet + events("null"):       "empty entry",

		fleet + events("{do: explode}"):                                                `line 4: event "e1": do is "explode"`,
		fleet + events("{do: drop, rate: 0.1}"):                                        "exactly one of port",
		fleet + events("{do: drop, "+port+"}"):                                         "needs a rate",
		fleet + events("{do: drop, rate: 3, "+port+"}"):                                "rate is 3",
		fleet + events("{do: drop, rate: 1, ms: 5, "+port+"}"):                         "ms does not go with drop",
		fleet + events("{do: drop, rate: 1, at: .nan, "+port+"}"):                      "at is NaN",
		fleet + events("{do: drop, rate: 1, at: 50, "+port+"}"):                        "duration is 40",
		fleet + events("{do: drop, rate: 1, ports: {racks: 1}}"):                       `unknown field "racks"`,
		fleet + events("{do: drop, rate: 1, port: {tier: host}}"):                      "use ports",
		fleet + events("{do: drop, rate: 1, switch: host-0-0-0-0}"):                    "no switch",
		fleet + events("{do: agent_pause, agents: {pod: 9}}"):                          "pod 9 is out of range",
		fleet + events("{do: agent_pause, agents: []}"):                                "matches nothing",
		fleet + events("{do: agent_pause, pick: 41}"):                                  "only 40 agents",
		fleet + events("{do: agent_pause, repeat: {every: 1}}"):                        "times is 0",
		fleet + events("{do: agent_pause, pick: 9, repeat: {every: 1, times: 99999}}"): "add up to more",
		fleet + events("{do: clock_jump}"):                                             "needs by_s",
		fleet + events("{do: collector_kill, node: 3}"):                                "node is 3",
		fleet + events("{do: collector_kill}"):                                         "index, leader",
		fleet + events("{id: a, do: partition}", "{id: a, do: partition, lose: acks}"): `line 5: event "a": another event`,
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v; want %q", strings.TrimPrefix(text, fleet), err, want)
		}
	}
}

func TestRepeatAndStagger(t *testing.T) {
	s := parse(t, fleet+events(
		"{id: a, at: 1, for: 5, do: drop, rate: 1, repeat: {every: 20, times: 3}, "+port+"}",
		"{id: b, at: 2, for: 1, do: agent_stop, stagger: 3, agents: {cluster: 1, rack: 1}}"))
	type when struct {
		id string
		at Seconds
	}
	var got []when
	for _, a := range s.Timeline {
		got = append(got, when{a.ID + strings.Join(a.Hosts, ""), a.At})
	}
	if want := []when{{"a#1", 1}, {"b#1host-1-0-1-0", 2}, {"b#2host-1-0-1-1", 5}, {"a#2", 21}, {"a#3", 41}}; !reflect.DeepEqual(got, want) || s.Duration != 46 {
		t.Errorf("the timeline is %v and lasts %v s; want %v and 46", got, s.Duration, want)
	}
}

func TestPicks(t *testing.T) {
	text := fleet + events(
		"{for: 2, do: drop, rate: 0.0003, ports: all, pick: 4, jitter: 2, repeat: {every: 2, times: 40}}",
		"{for: 3, do: agent_kill, pick: 2, repeat: {every: 3, times: 27}}")
	s := parse(t, text)
	if !reflect.DeepEqual(s.Timeline, parse(t, text).Timeline) || reflect.DeepEqual(s.Timeline, parse(t, text+"seed: 1").Timeline) {
		t.Error("the timeline does not follow from the seed")
	}
	used, suits, d := map[api.Link]bool{}, map[int]int{}, newDraw(s, 0)
	for _, a := range s.Timeline {
		if a.Target() != Ports {
			continue
		}
		l := a.Links[0]
		used[s.Twins()[l][0]] = true
		suits[d.tierAndDirection(l)]++
		for _, kill := range s.Timeline {
			if len(kill.Hosts) > 0 && (kill.Hosts[0] == l.FromDevice || kill.Hosts[0] == l.ToDevice) && kill.At < a.Until() && a.At < kill.Until() {
				t.Errorf("%s is picked while its host is dead", l)
			}
		}
	}
	if len(used) != 160 || len(suits) != 8 {
		t.Errorf("%d ports that can be told apart, in %d tiers and directions; want 160 in 8", len(used), len(suits))
	}
	for suit, n := range suits {
		if n < 18 {
			t.Errorf("tier and direction %d got only %d faults", suit, n)
		}
	}
}

func TestStaleTopology(t *testing.T) {
	s := parse(t, fleet+`stale_topology:
  swapped: [{tier: host, pod: 0, rack: 0, host: 0}, {tier: host, pod: 1, rack: 1, host: 2}]
  unlisted: {tier: tor-up, cluster: 1, rack: 0, uplink: 3}`)
	for _, want := range []string{",tor-0-1-1,swp3\nhost-0-0-0-1,", ",host-0-1-1-2,eth0\ntor-0-0-0,switch,swp2,"} {
		if !bytes.Contains(s.TopologyFile, []byte(want)) {
			t.Errorf("the file lacks %q", want)
		}
	}
	if lost := bytes.Count(s.Clos.CSV(), []byte("\n")) - bytes.Count(s.TopologyFile, []byte("\n")); lost != 2 {
		t.Errorf("%d rows are missing; want 2", lost)
	}
}
