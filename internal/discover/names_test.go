package discover

import (
	"maps"
	"net/netip"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// hearLLDP has every host hear its leaves.
func (f *fabric) hearLLDP() {
	f.fleet.Neighbours = map[netip.Addr][]Neighbour{}
	for a := range f.fleet.Running {
		for _, l := range f.truth.Uplinks(a) {
			link := f.truth.API(l)
			f.fleet.Neighbours[a] = append(f.fleet.Neighbours[a], Neighbour{link.FromPort, link.ToDevice, link.ToPort})
		}
	}
}

// nameInDNS gives each switch's loopback its name, and each port's address a name below that.
func (f *fabric) nameInDNS(domain string) {
	f.fleet.DNS = map[netip.Addr]string{}
	for _, a := range Unnamed(f.fleet.Topology) {
		d, _ := f.truth.Owner(a)
		f.fleet.DNS[a] = f.truth.Devices[d].Name + domain
		if l, onPort := f.truth.PortLink(a); onPort {
			f.fleet.DNS[a] = f.truth.Links[l].FromPort + "." + f.fleet.DNS[a]
		}
	}
}

func TestSwitchesGoByAnAddressOfTheirOwnUntilTheyHaveAName(t *testing.T) {
	eachSeed(t, threeTier, func(f *fabric) {
		f.start("").discovers(time.Minute)
		for id, d := range f.fleet.Topology.Devices {
			a, _ := netip.ParseAddr(d.Name)
			if owner, ok := f.fleet.Topology.Owner(a); !d.Host && (!ok || int(owner) != id) {
				f.Errorf("a switch with %v is called %s", d.Addrs, d.Name)
			}
		}
	})
}

func TestNamesComeFromLLDPAndDNSAndAnswersAndOutlastAFailover(t *testing.T) {
	eachSeed(t, threeTier, func(f *fabric) {
		f.telling = true
		f.start("").discovers(time.Minute)
		first := f.fleet.Topology
		f.hearLLDP()
		f.nameInDNS("")
		f.run(time.Minute, nil)
		f.fleet.Neighbours, f.fleet.DNS = nil, nil
		f.failOver()
		f.run(time.Minute, nil)
		for l := range f.truth.Links {
			if _, found := f.fleet.Topology.Find(f.truth.API(topology.LinkID(l))); !found {
				f.Fatalf("it lacks %v:\n%s", f.truth.API(topology.LinkID(l)), f.fleet.Topology.CSV())
			}
		}
		if len(f.loads) != 2 {
			f.Errorf("%d loads", len(f.loads))
		}
		f.keepsIDs(first, f.fleet.Topology.After(first))
	})
}

func TestNamesThatComeOneByOneShareTheirLoads(t *testing.T) {
	f := newFabric(t, threeTier, loopback, 1).start("")
	f.discovers(time.Minute)
	f.hearLLDP()
	all := f.fleet.Neighbours
	f.fleet.Neighbours = map[netip.Addr][]Neighbour{}
	for a, heard := range all {
		f.fleet.Neighbours = maps.Clone(f.fleet.Neighbours)
		f.fleet.Neighbours[a] = heard
		f.run(RoundEvery, nil)
	}
	f.run(time.Minute, nil)
	if len(f.loads) > 4 || strings.Contains(string(f.fleet.Topology.CSV()), "unknown-host") {
		t.Errorf("%d loads give\n%s", len(f.loads), f.fleet.Topology.CSV())
	}
}

func (f *fabric) keepsIDs(before, after *topology.Topology) {
	f.Helper()
	for l := range topology.LinkID(len(before.Links)) {
		is, stays := after.LinkByStable(before.StableLink(l))
		if !stays {
			f.Fatalf("%v has lost its id", before.API(l))
		}
		was, now := before.Devices[before.Links[l].To], after.Devices[after.Links[is].To]
		if !strings.Contains(" "+joined(now.Addrs, netip.Addr.String)+together, was.Addrs[0].String()+together) {
			f.Fatalf("%v has become %v", before.API(l), after.API(is))
		}
	}
}

func TestAFileThatIsLoadedLaterKeepsEveryLinksID(t *testing.T) {
	for _, parallel := range []int{1, 2} {
		spec := threeTier
		spec.Parallel = parallel
		f := newFabric(t, spec, ingress, 1).start("")
		f.discovers(time.Minute)
		f.keepsIDs(f.fleet.Topology, f.truth.After(f.fleet.Topology))
	}
	f := newFabric(t, threeTier, loopback, 1).start("")
	f.discovers(time.Minute)
	f.keepsIDs(f.fleet.Topology, f.truth.After(f.fleet.Topology))
}

func TestANameThatIsUnfitOrNotOneSwitchsOwnIsNotTaken(t *testing.T) {
	for _, name := range []string{"localhost", "=cmd()", "host-0-0-0-0", Unplaced, "two words"} {
		f := newFabric(t, twoTier, loopback, 1).start("")
		f.discovers(time.Minute)
		f.fleet.DNS, f.fleet.Neighbours = map[netip.Addr]string{}, map[netip.Addr][]Neighbour{}
		for _, a := range Unnamed(f.fleet.Topology) {
			if f.fleet.DNS[a] = name; name != "localhost" {
				break
			}
		}
		for a := range f.fleet.Running {
			f.fleet.Neighbours[a] = []Neighbour{{"eth0", name, "swp1"}}
		}
		if f.run(time.Minute, nil); len(f.loads) != 1 {
			t.Errorf("%q gives\n%s", name, f.fleet.Topology.CSV())
		}
	}
}

func TestNeighboursAreAHostsOwnAndExpire(t *testing.T) {
	own, other := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	var l Log
	l.AddNeighbours([]netip.Addr{own}, []api.Neighbour{{Addr: own, Switch: "a"}, {Addr: other, Switch: "b"}}, 0)
	before := l.Observations().Neighbours
	l.Expire(api.Instant(time.Minute))
	if len(before) != 1 || before[own][0].Switch != "a" || len(l.Observations().Neighbours) != 0 {
		t.Errorf("it has %v, and then %v", before, l.Observations().Neighbours)
	}
}
