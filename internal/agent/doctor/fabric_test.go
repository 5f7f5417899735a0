package doctor

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"dropsight/internal/must"
	"dropsight/internal/topology"
)

// The test fabric: web - acc - tor1 - agg1a|agg1b - spinea|spineb - agg2a|agg2b - tor2 - db.
var testSwitches = strings.Fields("acc tor1 agg1a agg1b spinea spineb agg2a agg2b tor2 spare")

func testFabric() *topology.Topology {
	csv := "device,role,port,address,peer_device,peer_port\nweb,host,eth0,198.18.0.2,acc,web\ndb,host,eth0,198.18.1.2,tor2,db\n" +
		"tor1,switch,vlan,198.18.9.1,,\ntor2,switch,vlan,198.18.9.1,,\n"
	for i, name := range testSwitches {
		csv += fmt.Sprintf("%s,switch,lo,198.19.0.%d,,\n", name, i+1)
	}
	for cable := range strings.FieldsSeq("acc-tor1 tor1-agg1a tor1-agg1b agg1a-spinea agg1b-spineb spinea-agg2a spineb-agg2b agg2a-tor2 agg2b-tor2 spare-spinea") {
		a, b, _ := strings.Cut(cable, "-")
		csv += fmt.Sprintf("%s,switch,%s,,%s,%s\n", a, b, b, a)
	}
	return must.Get(topology.Parse([]byte(csv)))
}

func answers(text string) (addrs []netip.Addr) {
	for i, name := range testSwitches {
		text = strings.ReplaceAll(text, name, fmt.Sprint("198.19.0.", i+1))
	}
	for word := range strings.FieldsSeq(text) {
		addr, _ := netip.ParseAddr(word) // * is no answer
		addrs = append(addrs, addr)
	}
	return addrs
}

func TestKindsOfFabric(t *testing.T) {
	const routed, steady = "acc tor1 agg1a spinea agg2a tor2", "agg1a agg1a agg1a"
	for name, c := range map[string]struct {
		path, burst, spaced string
		cutShort            bool
		check               string
		verdict             Verdict
		text                string
	}{
		"routed":                {path: routed, check: "traces", verdict: OK, text: "acc > tor1 > agg1a > spinea > agg2a > tor2"},
		"a silent switch":       {path: "acc tor1 * spinea agg2a tor2", check: "traces", verdict: Warn, text: "tor1 > * > spinea"},
		"a silent last switch":  {path: "acc tor1 agg1a spinea agg2a", cutShort: true, check: "traces", verdict: Warn, text: "agg2a > *"},
		"no answers":            {cutShort: true, check: "traces", verdict: Warn, text: "no switch answered"},
		"an unknown address":    {path: "acc tor1 198.19.7.7 spinea agg2a tor2", check: "traces", verdict: Fail, text: "add 198.19.7.7"},
		"a switch out of place": {path: "acc tor1 spare spinea agg2a tor2", check: "traces", verdict: Fail, text: "with spare in that place"},
		"layer 2 first":         {path: "tor1 agg1a spinea agg2a tor2", check: "layer 2", verdict: OK, text: "at acc:"},
		"layer 2 last":          {path: "acc tor1 agg1a spinea agg2a", check: "layer 2", verdict: OK, text: "at tor2:"},
		"an overlay":            {path: "acc tor1 tor2", check: "overlay", verdict: Warn, text: "agg1a, agg1b, agg2a, agg2b and 2 more"},
		"a bridged overlay":     {check: "overlay", verdict: Warn, text: "VXLAN"},
		"listed anycast":        {path: "198.18.9.1 agg1a spinea agg2a 198.18.9.1", check: "gateway", verdict: OK, text: "anycast address of 2"},
		"unlisted anycast":      {path: "198.18.0.1 agg1a spinea agg2a tor2", check: "gateway", verdict: OK, text: "198.18.0.1 is not in the topology"},
		"stable":                {path: routed, burst: steady, spaced: steady, check: "hashing", verdict: OK, text: "keeps to one path"},
		"spraying":              {path: routed, burst: "agg1a agg1b agg1a", check: "hashing", verdict: Warn, text: "per-packet spraying: "},
		"flowlets":              {path: routed, burst: steady, spaced: "agg1a agg1b", check: "hashing", verdict: Warn, text: "flowlets"},
		"TTL in the hash":       {path: "acc tor1 agg1a spineb agg2a tor2", burst: steady, check: "hashing", verdict: Warn, text: "TTL is in the hash"},
	} {
		t.Run(name, func(t *testing.T) {
			found := &traces{
				src: netip.MustParseAddr("198.18.0.2"), peer: netip.MustParseAddr("198.18.1.2"),
				paths: [][]netip.Addr{answers(c.path)}, complete: !c.cutShort,
			}
			if c.burst != "" {
				found.repeats = []repeats{{3, answers(c.burst), answers(c.spaced), nil}}
			}
			var got Result
			for _, r := range judgeTraces(found, testFabric()) {
				if r.Check == c.check {
					got = r
				} else if r.Verdict != OK {
					t.Errorf("also %+v", r)
				}
			}
			expect(t, got, c.verdict, c.text)
			for _, r := range judgeTraces(found, nil) {
				if r.Verdict == Fail {
					t.Errorf("without a topology: %+v", r)
				}
			}
		})
	}
}

func TestSlowRepliesAreAWarning(t *testing.T) {
	found := &traces{paths: [][]netip.Addr{answers("acc tor1")}, slowest: 203 * time.Millisecond}
	results := judgeTraces(found, nil)
	expect(t, results[len(results)-1], Warn, "took 200ms")
}
