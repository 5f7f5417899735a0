package verify

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

func TestALinkThatFailsForOneFamilyIsNotClean(t *testing.T) {
	csv := string(newTopology(t, usual).CSV())
	for _, row := range regexp.MustCompile(`(?m)^(\w[^,]*,\w+,[^,]+),198\.18\.0\.(\d+),`).FindAllStringSubmatch(csv, -1) {
		csv += row[1] + ",2001:db8::" + row[2] + ",,\n"
	}
	topo, err := topology.Parse([]byte(csv))
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(6) {
		for _, cable := range cables {
			f := newFabric(topo, seed)
			link := f.link(cable)
			if v := f.verify(link); v.Outcome != api.Clean {
				t.Errorf("healthy %s, seed %d: %s", cable, seed, v.Summary)
			}
			f.holed = func(t api.Tuple, at topology.LinkID) bool { return at == link && t.Src.Is6() }
			if v := f.verify(link); v.Outcome == api.Clean || !strings.Contains(v.Summary, "IPv6") {
				t.Errorf("%s, seed %d: %s: %s", cable, seed, v.Outcome, v.Summary)
			}
		}
	}
}

func TestALinkThatHarmsOneListedPairIsNotClean(t *testing.T) {
	topo := newTopology(t, usual)
	address := func(name string) netip.Addr {
		d, _ := topo.Named(name)
		return topo.Devices[d].Addrs[0]
	}
	for seed := range uint64(30) {
		f := newFabric(topo, seed)
		link, src, dst := f.link(cables[1]), address("h0-0-1"), address("h0-1-2")
		f.picks = func(t api.Tuple, at topology.LinkID) bool { return at == link && t.Src == src && t.Dst == dst }
		for len(f.harmed) < 10 { // the first take other ways
			if tuple := (rotation.Ports{First: api.DefaultPort}).Slot(src, dst, f.random.Uint32()).Tuple; slices.Contains(f.path(tuple), link) == (len(f.harmed) >= int(seed%3)*3) {
				f.harmed = append(f.harmed, tuple)
			}
		}
		f.open = []api.Finding{{Kind: api.Loss, Suspects: []api.Link{f.API(link), f.API(f.link("h0-0-1>tor0-0"))}}}
		for _, f.paused = range []string{"", "h0-1-2"} {
			if v := f.verify(link); v.Outcome == api.Clean {
				t.Errorf("seed %d, with %q paused: %s", seed, f.paused, v.Summary)
			}
		}
	}
}

// The dead host's switch answers no traces towards it.
func TestADeadHostIsNotHeldAgainstItsRacksUplink(t *testing.T) {
	topo := newTopology(t, shape{2, 2, 2, 2, 2, 1})
	for _, known := range []bool{false, true} {
		for seed := range uint64(30) {
			f := newFabric(topo, seed)
			up, uplink := f.link("h0-0-1>tor0-0"), f.link(cables[1])
			f.loss[up], f.loss[f.Links[up].Reverse] = 1, 1
			f.unanswered = func(t api.Tuple, d topology.DeviceID) bool {
				return d == f.Links[up].To && t.Dst == f.Devices[f.Links[up].From].Addrs[0]
			}
			if known {
				f.open = []api.Finding{{Kind: api.Loss, Link: new(f.API(up))}}
			}
			if v := f.verify(uplink); v.Outcome == api.Harmed || known && v.Outcome != api.Clean {
				t.Errorf("with a finding: %v, seed %d: %s: %s", known, seed, v.Outcome, v.Summary)
			}
		}
	}
}
