package topology

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

// Two switches, joined by two cables, and hosts that are attached in every way.
const cabling = heading + `a,switch,1,,b,1
a,switch,2,,b,2
b,switch,lo,10.9.0.2,,
far,switch,lo,10.9.0.3,,
one,host,eth0,10.0.0.1,a,3
one,host,mgmt,9.0.0.1,,
one,host,eth0,fd00::1,a,3
two,host,eth0,10.0.0.2,b,3
bonded,host,bond0,10.0.0.3,,
bonded,host,eth0,9.0.0.3,a,4
bonded,host,eth1,,b,4
split,host,eth0,10.0.0.4,a,5
split,host,eth1,10.0.1.4,b,5
split,host,eth2,,far,1
beyond,host,eth0,10.0.0.5,far,2
left,host,eth0,10.0.0.6,right,eth0
right,host,eth0,10.0.0.7,,
`

func TestStages(t *testing.T) {
	topo := parse(t, cabling)
	for pair, want := range map[string]string{
		"10.0.0.1 10.0.0.2": "one:eth0=1 | a:1=0.5 a:2=0.5 | b:3=1",
		"10.0.0.2 10.0.0.3": "two:eth0=1 | b:4=1",
		"10.0.0.2 9.0.0.3":  "two:eth0=1 | b:1=0.5 b:2=0.5 | a:4=1",
		"10.0.0.3 10.0.1.4": "bonded:eth1=1 | b:5=1",
		"10.0.0.6 10.0.0.7": "left:eth0=1",
		"10.0.0.1 10.0.0.5": "", // only through a host
		"10.0.0.4 10.0.1.4": "", // the same host
		"10.0.0.1 10.9.0.2": "", // a switch
		"10.0.0.1 10.8.8.8": "",
	} {
		src, dst, _ := strings.Cut(pair, " ")
		var words []string
		for i, stage := range topo.Stages(netip.MustParseAddr(src), netip.MustParseAddr(dst)) {
			if i > 0 {
				words = append(words, "|")
			}
			for _, c := range stage {
				link := topo.API(c.Link)
				words = append(words, fmt.Sprintf("%s:%s=%g", link.FromDevice, link.FromPort, c.Share))
			}
		}
		if got := strings.Join(words, " "); got != want {
			t.Errorf("%s: got %q, want %q", pair, got, want)
		}
	}
}

func TestProbed(t *testing.T) {
	topo := parse(t, cabling)
	for host, want := range map[string]string{"one": "[10.0.0.1 fd00::1]", "bonded": "[10.0.0.3]", "split": "[10.0.0.4 10.0.1.4]", "b": "[]"} {
		d, _ := topo.Named(host)
		if got := fmt.Sprint(topo.Probed(d)); got != want {
			t.Errorf("%s probes from %s, want %s", host, got, want)
		}
	}
}

// An MLAG pair with an anycast gateway and a shared VTEP, and a layer-2 access switch without addresses.
func TestMLAGAndLayer2(t *testing.T) {
	topo := parse(t, heading+`a,switch,peer1,,b,peer1
a,switch,peer2,,b,peer2
a,switch,up,,spine,1
b,switch,up,,spine,2
a,switch,vlan9,10.0.0.254/24,,
b,switch,vlan9,10.0.0.254/24,,
a,switch,lo,10.9.9.9,,
b,switch,lo,10.9.9.9,,
spine,switch,3,,access,up
access,switch,1,,far,eth0
far,host,eth0,10.1.0.1,,
web,host,eth0,10.0.0.1,a,1
web,host,eth1,10.0.0.1,b,1
web,host,eth2,,access,2
web,host,eth2.7,10.1.0.2,,
`)
	web, _ := topo.Named("web")
	if got := fmt.Sprint(topo.Probed(web)); got != "[10.0.0.1 10.1.0.2]" {
		t.Errorf("web probes from %s", got)
	}
	for src, want := range map[string]string{"10.0.0.1": "[2 2 1 1]", "10.1.0.2": "[1 1]"} {
		var widths []int
		for _, stage := range topo.Stages(netip.MustParseAddr(src), netip.MustParseAddr("10.1.0.1")) {
			widths = append(widths, len(stage))
		}
		if fmt.Sprint(widths) != want {
			t.Errorf("the stages from %s have %v links, want %s", src, widths, want)
		}
	}
}

// Twins must agree with a list of every path.
func TestTwins(t *testing.T) {
	inSeries := 0
	for seed := range uint64(500) {
		topo := randomTopology(t, rand.New(rand.NewPCG(seed, 0)))
		crossedBy := pathsByLink(topo)
		for l := range LinkID(len(topo.Links)) {
			var want []LinkID
			for m := range LinkID(len(topo.Links)) {
				if m == l || len(crossedBy[l]) > 0 && slices.Equal(crossedBy[l], crossedBy[m]) {
					want = append(want, m)
				}
			}
			if got := topo.Twins(l); !slices.Equal(got, want) {
				t.Fatalf("seed %d: the twins of link %d are %v, want %v in\n%s", seed, l, got, want, topo.CSV())
			}
			if len(want) > len(topo.Parallel(l)) {
				inSeries++
			}
		}
	}
	if inSeries < 100 {
		t.Errorf("only %d links had a twin in series", inSeries)
	}
}

func randomTopology(t *testing.T, r *rand.Rand) *Topology {
	text := heading
	switches, cables := 1+r.IntN(7), 0
	cable := func(device, role string, peer int) {
		cables++
		text += fmt.Sprintf("%s,%s,p%d,,s%d,q%[3]d\n", device, role, cables, peer)
	}
	for s := range switches {
		text += fmt.Sprintf("s%d,switch,lo,,,\n", s)
		for range min(s, r.IntN(3)) {
			cable(fmt.Sprint("s", s), RoleSwitch, r.IntN(s))
		}
	}
	for h := range 2 + r.IntN(4) {
		text += fmt.Sprintf("h%d,host,lo,10.0.0.%d,,\n", h, h+1)
		if r.IntN(3) == 0 {
			text += fmt.Sprintf("h%d,host,lo,fd00::%d,,\n", h, h+1)
		}
		for range 1 + r.IntN(4)/3 {
			cable(fmt.Sprint("h", h), RoleHost, r.IntN(switches))
		}
	}
	return parse(t, text)
}

// pathsByLink lists the paths, as a pair of addresses and the devices between them, that cross each link or one parallel to it.
func pathsByLink(t *Topology) [][]string {
	crossedBy := make([][]string, len(t.Links))
	var walk func(pair string, stages [][]Crossing, path []LinkID)
	walk = func(pair string, stages [][]Crossing, path []LinkID) {
		if len(path) == len(stages) {
			for _, l := range path {
				for _, m := range t.Parallel(l) {
					crossedBy[m] = append(crossedBy[m], fmt.Sprint(pair, path))
				}
			}
			return
		}
		for _, c := range stages[len(path)] {
			if t.Parallel(c.Link)[0] == c.Link && (len(path) == 0 || t.Links[c.Link].From == t.Links[path[len(path)-1]].To) {
				walk(pair, stages, append(path, c.Link))
			}
		}
	}
	for _, from := range t.Devices {
		for _, to := range t.Devices {
			for _, src := range from.Addrs {
				for _, dst := range to.Addrs {
					if src.Is4() == dst.Is4() {
						walk(fmt.Sprint(src, dst), t.Stages(src, dst), nil)
					}
				}
			}
		}
	}
	return crossedBy
}
