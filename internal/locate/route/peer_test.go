package route

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// a and b are a pair. x hangs off b alone, and far off c.
const mlag = `device,role,port,address,peer_device,peer_port
a,switch,peer,10.9.0.1,b,peer
b,switch,lo,10.9.0.2,,
c,switch,up,10.9.0.3,s,3
s,switch,1,10.9.0.4,a,up
s,switch,2,,b,up
x,host,eth0,10.0.0.1,b,1
y,host,eth0,10.0.0.2,a,1
far,host,eth0,10.0.1.1,c,1
`

func TestTrafficArrivesOverAPeerLink(t *testing.T) {
	topo, err := topology.Parse([]byte(mlag))
	if err != nil {
		t.Fatal(err)
	}
	f := New(topo)
	peerLink, _ := topo.Find(api.Link{FromDevice: "a", FromPort: "peer", ToDevice: "b", ToPort: "peer"})
	trace := func(switches string) Trace {
		path := &api.Path{Asked: 0b111}
		for name := range strings.FieldsSeq(switches) {
			d, _ := topo.Named(name)
			path.Hops = append(path.Hops, topo.Devices[d].Addrs[0])
		}
		laid, _ := f.Trace(api.Tuple{Src: netip.MustParseAddr("10.0.1.1"), Dst: netip.MustParseAddr("10.0.0.1")}, path)
		return laid
	}
	if direct := trace("c s b"); f.LearnDetour(direct) || direct.Prior.P(peerLink) != 0 {
		t.Fatal("leaves that route to each other were taken for a pair")
	}
	if f.LearnDetour(trace("c s c")) || !f.LearnDetour(trace("c s a")) {
		t.Fatal("only a switch across a peer link is a peer")
	}
	for switches, want := range map[string]struct {
		p     float32
		names string
	}{"c s a": {1, "far c s a b x"}, "c s a b": {1, "far c s a b x"}, "c s b": {0, "far c s b x"}, "c s": {0.5, "far c s  x"}} {
		got := trace(switches)
		if names := strings.Join(f.Names(got.Route), " "); got.Conflict != nil || got.Way.P(peerLink) != want.p || names != want.names {
			t.Errorf("%s: conflict %v, chance %g, names %q", switches, got.Conflict, got.Way.P(peerLink), names)
		}
	}
	w := trace("c s a").Way
	if from, to := f.Sides(nil, nil, []topology.LinkID{peerLink}); !from[w.From] || !to[w.To] || !slices.Contains(f.Next(topo.Links[peerLink].From, w.To), peerLink) {
		t.Errorf("the peer link is not on the way: %v, %v", from, to)
	}
	for range peerLasts + 1 {
		f.LearnDetour(trace("c s b"))
	}
	if p := trace("c s b").Prior.P(peerLink); p != 0 {
		t.Errorf("once traces no longer end at the peer, its chance is %g", p)
	}
}

func TestTrafficForAHostWithAnIdleLegMayCrossThePeerLink(t *testing.T) {
	topo, err := topology.Parse([]byte(mlag + "z,host,eth0,10.0.0.3,a,2\nz,host,eth1,10.0.0.3,b,2\n"))
	if err != nil {
		t.Fatal(err)
	}
	f := New(topo)
	peerLink, _ := topo.Find(api.Link{FromDevice: "a", FromPort: "peer", ToDevice: "b", ToPort: "peer"})
	otherLeg, _ := topo.Find(api.Link{FromDevice: "b", FromPort: "2", ToDevice: "z", ToPort: "eth1"})
	z, _ := topo.Named("z")
	path := &api.Path{Asked: 0b111, Hops: []netip.Addr{netip.MustParseAddr("10.9.0.3"), netip.MustParseAddr("10.9.0.4"), netip.MustParseAddr("10.9.0.1")}}
	overA, _ := f.Trace(api.Tuple{Src: netip.MustParseAddr("10.0.1.1"), Dst: netip.MustParseAddr("10.0.0.3")}, path)
	for _, idle := range [...]bool{true, false} {
		f.SetIdleLeg(z, idle)
		for _, l := range [...]topology.LinkID{peerLink, otherLeg} {
			near := f.NewIndex(0, nil)
			near.Add(overA.Route)
			if crosses := f.Crosses(LinkSite(l), overA.Route) > 0 && len(near.Near(nil, LinkSite(l))) > 0; crosses != idle {
				t.Errorf("with an idle leg %v, it crosses %s: %v", idle, topo.API(l), crosses)
			}
		}
	}
}

// Its traffic is not shared with the uplinks', so a fault on it is no fault of their group.
func TestAPeerLinkIsOnNoSideOfItsSwitches(t *testing.T) {
	topo, err := topology.Parse([]byte(mlag))
	if err != nil {
		t.Fatal(err)
	}
	f := New(topo)
	peerLink, _ := topo.Find(api.Link{FromDevice: "a", FromPort: "peer", ToDevice: "b", ToPort: "peer"})
	a, b := topo.Links[peerLink].From, topo.Links[peerLink].To
	if f.Has(Site{Kind: FromAbove, Device: b}, peerLink) || f.Has(Site{Kind: Downwards, Device: a}, peerLink) {
		t.Error("a side has it")
	}
	if got := f.Around(peerLink); !slices.Equal(got, []Site{{Kind: Switch, Device: a}, {Kind: Switch, Device: b}}) {
		t.Errorf("around it are %v", got)
	}
}
