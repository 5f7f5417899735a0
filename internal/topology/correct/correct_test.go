package correct

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/discover"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/topology"
)

func TestEachErrorIsOneDifference(t *testing.T) {
	for name, c := range map[string]struct {
		file                      func(*fabric) *topology.Topology
		loopback, ingress, egress string // the last two are as the one before if they are empty
	}{
		"a host under another leaf": {
			file: func(f *fabric) *topology.Topology {
				return f.with(moveFarEnd(f.link("host-0-0-0-1", "tor-0-0-0"), "tor-0-2-1", "p9"))
			},
			loopback: "host-0-0-0-1 is under tor-0-0-0, not under tor-0-2-1:p9",
		},
		"a missing cable to a spine": {
			file:     func(f *fabric) *topology.Topology { return f.without(f.link("agg-0-1-0", "spine-0-0-1")) },
			loopback: "the cable between agg-0-1-0 and spine-0-0-1 is missing from the file",
		},
		"two missing cables of one plane": {
			file: func(f *fabric) *topology.Topology {
				lacksOne := newFabric(f.without(f.link("agg-0-1-0", "spine-0-0-1")), "")
				return lacksOne.without(f.link("agg-0-2-0", "spine-0-0-0"))
			},
			loopback: "the cable between agg-0-1-0 and spine-0-0-1 is missing from the file\n" +
				"the cable between agg-0-2-0 and spine-0-0-0 is missing from the file",
		},
		"a missing uplink of a leaf": {
			file:     func(f *fabric) *topology.Topology { return f.without(f.link("tor-0-1-0", "agg-0-1-1")) },
			loopback: "the cable between tor-0-1-0 and agg-0-1-1 is missing from the file",
		},
		"cables swapped between planes": {
			file: func(f *fabric) *topology.Topology {
				return f.with(swap(f.link("agg-0-1-0", "spine-0-0-1"), f.link("agg-0-1-1", "spine-0-1-0"))...)
			},
			loopback: "two cables are swapped: agg-0-1-0 leads to spine-0-0-1, not to spine-0-1-0:swp2, " +
				"and agg-0-1-1 leads to spine-0-1-0, not to spine-0-0-1:swp2",
			ingress: "two cables are swapped: agg-0-1-0:swp3 leads to spine-0-0-1:swp2, not to spine-0-1-0:swp2, " +
				"and agg-0-1-1:swp2 leads to spine-0-1-0:swp2, not to spine-0-0-1:swp2",
			egress: "two cables are swapped: agg-0-1-0 leads to spine-0-0-1:swp2, not to spine-0-1-0:swp2, " +
				"and agg-0-1-1 leads to spine-0-1-0:swp2, not to spine-0-0-1:swp2",
		},
		"cables swapped at one switch": {
			file: func(f *fabric) *topology.Topology {
				return f.with(swap(f.link("tor-0-1-0", "agg-0-1-0"), f.link("tor-0-1-1", "agg-0-1-0"))...)
			},
			ingress: "two cables are swapped: tor-0-1-0:swp4 leads to agg-0-1-0:swp1, not to agg-0-1-0:swp4, " +
				"and tor-0-1-1:swp4 leads to agg-0-1-0:swp4, not to agg-0-1-0:swp1",
		},
		"an invented shortcut": {
			file: func(f *fabric) *topology.Topology {
				cable := api.Link{FromDevice: "tor-0-0-0", FromPort: "p9", ToDevice: "agg-0-1-0", ToPort: "p8"}
				return f.with(edit{plug: []api.Link{cable}})
			},
			loopback: "the cable between tor-0-0-0:p9 and agg-0-1-0:p8 is not there, or routes never take it",
		},
	} {
		want := ""
		for i, reply := range replyAddresses {
			if own := [...]string{c.loopback, c.ingress, c.egress}[i]; own != "" {
				want = own
			}
			f := threeTiers(t, reply)
			file := c.file(f)
			observed := f.survey(file, 30)
			fit := Fit(file, file, observed)
			if got := texts(file, fit.Topology); got != want || fit.Since != 0 {
				t.Errorf("%s, %s: since %d\n got %s\nwant %s", name, reply, fit.Since, got, want)
			}
			if strangers := gather(file, fit.Topology, observed).strangers; len(strangers) > 0 {
				t.Errorf("%s, %s: %d addresses have no switch", name, reply, len(strangers))
			}
			for _, later := range []discover.Observations{{}, observed, f.survey(fit.Topology, 30)} {
				if again := Fit(file, fit.Topology, later).Topology; again != fit.Topology {
					t.Errorf("%s, %s: the correction does not last:\n%s", name, reply, texts(file, again))
				}
			}
		}
	}
}

func TestARightFileHasNoDifference(t *testing.T) {
	replace := func(f *fabric, prefix string, with func(netip.Addr) netip.Addr) {
		f.alter = func(hops []netip.Addr) []netip.Addr {
			for i, a := range hops {
				if f.answersAs(a, prefix) {
					hops[i] = with(a)
				}
			}
			return hops
		}
	}
	unlisted := func(a netip.Addr) netip.Addr {
		return netip.AddrFrom4([4]byte{203, 0, a.As4()[2], a.As4()[3]})
	}
	hide := func(f *fabric, prefix string) {
		f.alter = func(hops []netip.Addr) []netip.Addr {
			return slices.DeleteFunc(hops, func(a netip.Addr) bool { return f.answersAs(a, prefix) })
		}
	}
	for name, prepare := range map[string]func(*fabric){
		"a quiet fabric":       func(*fabric) {},
		"spraying":             func(f *fabric) { f.spray = 1 },
		"frequent flowlets":    func(f *fabric) { f.spray = 0.1 },
		"some route changes":   func(f *fabric) { f.spray = 0.005 },
		"silent switches":      func(f *fabric) { replace(f, "agg", func(netip.Addr) netip.Addr { return netip.Addr{} }) },
		"a spine's other port": func(f *fabric) { replace(f, "spine-0-0-1", unlisted) },
		"a pod's other ports":  func(f *fabric) { replace(f, "agg-0-1", unlisted) },
		"a leaf's other ports": func(f *fabric) { replace(f, "tor-0-1-0", unlisted) },
		"layer-2 leaves":       func(f *fabric) { hide(f, "tor") },
		"a hidden spine":       func(f *fabric) { hide(f, "spine-0-0-1") },
		"a tunnel for some": func(f *fabric) {
			f.alter = func(hops []netip.Addr) []netip.Addr {
				return [][]netip.Addr{hops, {hops[0], hops[len(hops)-1]}}[f.IntN(2)]
			}
		},
		"a chassis": func(f *fabric) {
			f.alter = func(hops []netip.Addr) []netip.Addr { return slices.Insert(hops, len(hops)/2, hops[len(hops)/2]) }
		},
		"a rate limit": func(f *fabric) {
			f.alter = func(hops []netip.Addr) []netip.Addr { hops[f.IntN(len(hops))] = netip.Addr{}; return hops }
		},
		"drained cables": func(f *fabric) {
			drained := []api.Link{f.link("tor-0-0-0", "agg-0-0-0"), f.link("agg-0-1-1", "spine-0-1-0")}
			f.avoids = func(l *topology.Link) bool { return hasCable(drained, f.API(l.Reverse)) }
		},
		"a drained spine": func(f *fabric) {
			f.avoids = func(l *topology.Link) bool { return f.Devices[l.To].Name == "spine-0-0-0" }
		},
	} {
		for _, reply := range replyAddresses {
			f := threeTiers(t, reply)
			prepare(f)
			for range 20 { // few traces mislead more easily than many
				if fit := Fit(f.Topology, f.Topology, f.survey(f.Topology, 3)); fit.Topology != f.Topology {
					t.Errorf("%s, %s: %s", name, reply, texts(f.Topology, fit.Topology))
					break
				}
			}
		}
	}
}

func TestAHostThatMovesAndReturns(t *testing.T) {
	f := threeTiers(t, "loopback")
	file := f.Topology
	f.survey(file, 10)
	moved := api.Instant(len(f.traces))
	f.Topology = f.with(moveFarEnd(f.link("host-0-0-0-1", "tor-0-0-0"), "tor-0-0-1", "p9"))
	fit := Fit(file, file, f.survey(file, 10))
	if got := texts(file, fit.Topology); !strings.Contains(got, "under tor-0-0-1, not") || fit.Since < moved/2 || fit.Since > moved {
		t.Errorf("it moved at %d. Since %d: %s", moved, fit.Since, got)
	}
	f.Topology = file
	if got := texts(file, Fit(file, fit.Topology, f.survey(file, 10)).Topology); got != "" {
		t.Errorf("after its return: %s", got)
	}
}

func TestCablesThatAreSwappedBetweenPlanesLater(t *testing.T) {
	f := threeTiers(t, "loopback")
	file := f.Topology
	f.survey(file, 40)
	f.Topology = f.with(swap(f.link("agg-0-1-0", "spine-0-0-1"), f.link("agg-0-1-1", "spine-0-1-0"))...)
	fit := Fit(file, file, f.survey(file, 20))
	if all := Differences(file, fit.Topology); len(all) != 1 || all[0].Kind != api.CablesSwapped || fit.Since == 0 {
		t.Errorf("since %d: %s", fit.Since, texts(file, fit.Topology))
	}
}

func TestAMissingUplinkShowsAlthoughLeavesAreSeldomAsked(t *testing.T) {
	f := threeTiers(t, "loopback")
	file := f.without(f.link("tor-0-1-0", "agg-0-1-1"))
	observed, asked := f.survey(file, 10), map[netip.Addr]bool{}
	for i := range observed.Traces {
		trace := &observed.Traces[i]
		trace.Hops[len(trace.Hops)-1] = netip.Addr{}
		if asked[trace.Tuple.Src] || f.answersAs(trace.Hops[min(1, len(trace.Hops)-1)], "agg-0-1-1") {
			trace.Hops[0], trace.Asked = netip.Addr{}, trace.Asked&^1
		}
		asked[trace.Tuple.Src] = asked[trace.Tuple.Src] || trace.Hops[0].IsValid()
	}
	if got := texts(file, Fit(file, file, observed).Topology); !strings.Contains(got, "tor-0-1-0 and agg-0-1-1") {
		t.Errorf("the differences are %q", got)
	}
}

func TestAHostIsMovedBesideADrainedSwitch(t *testing.T) {
	f := threeTiers(t, "loopback")
	f.avoids = func(l *topology.Link) bool { return f.Devices[l.To].Name == "agg-0-0-1" }
	file := f.with(moveFarEnd(f.link("host-0-0-0-1", "tor-0-0-0"), "tor-0-0-1", "p9"))
	if got := texts(file, Fit(file, file, f.survey(file, 10)).Topology); !strings.Contains(got, "under tor-0-0-0, not") {
		t.Errorf("the differences are %q", got)
	}
}

func TestOthersTracesPlaceAHostWhoseGatewayNamesNoSwitch(t *testing.T) {
	f := threeTiers(t, "loopback")
	f.alter = func(hops []netip.Addr) []netip.Addr { hops[0] = netip.MustParseAddr("203.0.113.1"); return hops }
	file := f.with(moveFarEnd(f.link("host-0-0-0-1", "tor-0-0-0"), "tor-0-0-1", "p9"))
	got := texts(file, Fit(file, file, f.survey(file, 30)).Topology)
	if got != "host-0-0-0-1 is under tor-0-0-0, not under tor-0-0-1:p9" {
		t.Error(got)
	}
}

func TestLLDPNamesAHostsPort(t *testing.T) {
	f := threeTiers(t, "loopback")
	own, mate := f.link("host-0-0-0-1", "tor-0-0-0"), f.link("host-0-0-0-2", "tor-0-0-0")
	traces := f.survey(f.Topology, 2).Traces
	heard := func(leaf, port string) discover.Observations {
		neighbour := discover.Neighbour{Interface: own.FromPort, Switch: leaf, Port: port}
		neighbours := map[netip.Addr][]discover.Neighbour{f.ports[nearEnd(own)]: {neighbour}}
		return discover.Observations{Neighbours: neighbours, Traces: traces}
	}
	untraced := discover.Observations{Neighbours: heard("tor-0-0-1", "p1").Neighbours}
	for _, c := range []struct {
		file     *topology.Topology
		observed discover.Observations
		want     string
	}{
		{f.Topology, heard("tor-0-0-0.example.com", own.ToPort), ""},
		{f.Topology, heard("tor-0-0-0", "an alias"), ""},
		{f.Topology, heard("tor-0-0-1", "p1"), ""}, // its switch has taken another's name
		{f.Topology, untraced, ""},
		{
			f.with(moveFarEnd(own, "tor-0-0-0", topology.UnknownPort("x"))), heard("tor-0-0-0", "p7"),
			"host-0-0-0-1 is under tor-0-0-0:p7, a port that the file has as unknown",
		},
		{f.Topology, heard("management", "p1"), ""},
		{
			f.with(moveFarEnd(own, "tor-0-0-1", "p9")), heard("tor-0-0-0", "p7"),
			"host-0-0-0-1 is under tor-0-0-0:p7, not under tor-0-0-1:p9",
		},
		{
			f.with(swap(own, mate)...), heard("tor-0-0-0", own.ToPort),
			"host-0-0-0-1 is under tor-0-0-0:swp2, not under tor-0-0-0:swp3\n" +
				"host-0-0-0-2 is under tor-0-0-0, not under tor-0-0-0:swp2",
		},
	} {
		if got := texts(c.file, Fit(c.file, c.file, c.observed).Topology); got != c.want {
			t.Errorf("%v:\n got %s\nwant %s", c.observed.Neighbours, got, c.want)
		}
	}
}

func TestANewFileKeepsOnlyTheCorrectionsThatItNeeds(t *testing.T) {
	f := threeTiers(t, "ingress")
	right, host := f.Topology, f.link("host-0-0-0-1", "tor-0-0-0")
	lacksCable := f.without(f.link("agg-0-1-0", "spine-0-0-1"))
	f.Topology = lacksCable
	file := f.with(moveFarEnd(host, "tor-0-0-1", "p9"))
	f.Topology = right
	observed := f.survey(file, 30)
	corrected := Fit(file, file, observed).Topology
	if Carry(file, corrected, right) != right {
		t.Error("a right file was corrected")
	}
	carried := Carry(file, corrected, lacksCable)
	got, strangers := texts(lacksCable, carried), gather(lacksCable, carried, observed).strangers
	if got != "the cable between agg-0-1-0 and spine-0-0-1 is missing from the file" || len(strangers) > 0 {
		t.Errorf("%d addresses have no switch, and: %s", len(strangers), got)
	}
}

func BenchmarkFitARightFileOf4000Hosts(b *testing.B) {
	pod := slices.Repeat([]int{25}, 16)
	spec := clos.Spec{Hosts: [][][]int{slices.Repeat([][]int{pod}, 10)}, ECMP: 8, AggUplinks: 8}
	f := newFabric(clostest.Topology(b, spec), "ingress")
	observed := f.survey(f.Topology, 32)
	for b.Loop() {
		Fit(f.Topology, f.Topology, observed)
	}
}
