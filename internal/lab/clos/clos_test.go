package clos

import (
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"dropsight/internal/topology"
)

func parse[T any](t *testing.T, text string) (v T) {
	t.Helper()
	decoder := yaml.NewDecoder(strings.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(&v); err != nil {
		t.Fatal(err)
	}
	return v
}

func build(t *testing.T, s Spec) *Clos {
	t.Helper()
	c, err := New(s)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestTessaloop(t *testing.T) {
	c := build(t, Tessaloop())
	var tiers [Core + 1]int
	for _, d := range c.Devices {
		tiers[d.Tier]++
	}
	if want := [...]int{4000, 208, 48, 64, 0}; tiers != want {
		t.Errorf("devices by tier: %v, want %v", tiers, want)
	}
	first := c.Agents[0]
	if got := []int{c.Paths(first, c.Agents[1]), c.Paths(first, c.Agents[50]), c.Paths(first, c.Agents[3999])}; !slices.Equal(got, []int{0, 16, 64}) {
		t.Errorf("paths in a rack, a pod and the fleet: %v", got)
	}
}

// The product must read the same links and addresses from the file as the lab has.
func TestTheProductReadsTheFile(t *testing.T) {
	large := Spec{ECMP: 16, AggUplinks: 4, Hosts: slices.Repeat([][][]int{slices.Repeat([][]int{slices.Repeat([]int{20}, 100)}, 4)}, 5)}
	for name, s := range map[string]Spec{
		"one rack":  {Hosts: [][][]int{{{3}}}},
		"clusters":  {Hosts: [][][]int{{{2, 0}, {1}}, {{1}}}, Family: "dual", Services: 3},
		"redundant": {Hosts: [][][]int{{{2, 1}, {1}}}, Family: "ipv6", Parallel: 2, Bond: 2, DualHomed: true},
		"40,000":    large,
	} {
		t.Run(name, func(t *testing.T) {
			c := build(t, s)
			read, err := topology.Parse(c.CSV())
			if err != nil {
				t.Fatal(err)
			}
			if got, want := len(read.Links), len(c.Links)-2*s.Services; got != want {
				t.Errorf("the file has %d links, want %d", got, want)
			}
			for id, l := range c.Links {
				if back, ok := c.Find(c.API(id)); !ok || back != id {
					t.Fatalf("Find(%s) = %d, %v", c.API(id), back, ok)
				}
				if _, ok := read.Find(c.API(id)); ok == c.Serves(id) {
					t.Fatalf("%s: in the file is %v", c.API(id), ok)
				}
				for _, a := range slices.Concat(l.Addrs, c.Devices[l.From].Addrs) {
					own, _ := c.Owner(a)
					theirs, ok := read.Owner(a)
					if own != l.From || !c.Serves(id) && (!ok || read.Devices[theirs].Name != c.Devices[own].Name) {
						t.Fatalf("%s is not known as %s's", a, c.Devices[l.From].Name)
					}
				}
			}
		})
	}
}

func TestBadSpecs(t *testing.T) {
	for text, want := range map[string]string{
		"{ecmp: 4}":                      "2 or more",
		"{hosts: [[[2, 2]]], agents: 5}": "adds up to 4",
		"{hosts: [[[2], []]]}":           "hosts[0][1] has no rack",
		"{hosts: [[[2, -1]]]}":           "hosts[0][0][1] is -1",
		"{hosts: [[[40000, 1]]]}":        "40000 at most",
		"{hosts: [[[2, 2]]], ecmp: -2}":  "ecmp is -2",
		"{hosts: [[[1]], [[1]]], ecmp: 256, agg_uplinks: 256, spine_uplinks: 256}": "the limit is",
	} {
		if _, err := New(parse[Spec](t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: error %v, want %q", text, err, want)
		}
	}
}

func TestSelectors(t *testing.T) {
	c := build(t, parse[Spec](t, "{hosts: [[[3, 2], [1, 0]], [[2]]], ecmp: 4, agg_uplinks: 2, spine_uplinks: 3}"))
	for text, want := range map[string]string{
		"{tier: host, pod: 0, rack: 1, host: 1, direction: down}":                    "tor-0-0-1:swp2 -> host-0-0-1-1:eth0",
		"{tier: tor-up, pod: 1, rack: 0, uplink: 3, direction: up}":                  "tor-0-1-0:swp5 -> agg-0-1-3:swp1",
		"{tier: agg-up, pod: 0, agg: 2, uplink: 1, direction: up}":                   "agg-0-0-2:swp3 -> spine-0-2-1:swp1",
		"{tier: spine-up, cluster: 1, plane: 3, spine: 1, uplink: 2, direction: up}": "spine-1-3-1:swp4 -> core-3-1-2:swp2",
		"{tier: tor-up, pod: 1, rack: 0, direction: up}":                             "it matches 4 ports",
		"{tier: tor-up, pod: 1, rack: 0, uplink: [0, 4]}":                            "uplink 4 is out of range: it runs from 0 to 3",
		"{tier: agg-up, rack: 0}":                                                    "rack does not go with",
		"{tier: leaf}":                                                               `tier is "leaf"`,
		"{direction: sideways}":                                                      `direction is "sideways"`,
		"{tier: host, pod: []}":                                                      "empty list",
	} {
		link, err := c.SelectPort(parse[PortSelector](t, text))
		got := link.String()
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", text, got, want)
		}
	}
	for text, want := range map[string]int{
		"{}":                                    len(c.Links),
		"{tier: [host, tor-up], direction: up}": 8 + 5*4,
		"{tier: tor-up, cluster: 0, uplink: [0, 2]}": 4 * 2 * 2,
	} {
		if links, err := c.SelectPorts(parse[PortSelector](t, text)); len(links) != want {
			t.Errorf("%s: %d links and error %v, want %d", text, len(links), err, want)
		}
	}
	got, err := c.SelectAgents(parse[AgentSelector](t, "{pod: 0, rack: 0, host: [1, 2]}"))
	if want := []string{"host-0-0-0-1", "host-0-0-0-2", "host-1-0-0-1"}; !slices.Equal(got, want) {
		t.Errorf("agents %v and error %v, want %v", got, err, want)
	}
	if _, err := build(t, Spec{Hosts: [][][]int{{{1, 1}}}}).SelectPorts(PortSelector{Tier: List[string]{"agg-up"}}); err == nil || !strings.Contains(err.Error(), "one pod") {
		t.Errorf("agg-up in a single pod: error %v", err)
	}
}
