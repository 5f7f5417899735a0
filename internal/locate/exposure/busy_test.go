package exposure

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

// Leaf a reaches leaf b over two aggs, each of which has two spines.
const twoPlanes = `device,role,port,address,peer_device,peer_port
x,host,0,10.0.0.1,a,h
y,host,0,10.0.0.2,b,h
a,switch,0,,agg0,a
a,switch,1,,agg1,a
b,switch,0,,far0,b
b,switch,1,,far1,b
agg0,switch,0,,s0,a
agg0,switch,1,,s1,a
agg1,switch,0,,s2,a
agg1,switch,1,,s3,a
far0,switch,b,,,
far1,switch,b,,,
s0,switch,b,10.9.0.0,far0,0
s1,switch,b,10.9.0.1,far0,1
s2,switch,b,10.9.0.2,far1,0
s3,switch,b,10.9.0.3,far1,1
`

func TestASpineThatSpendsItsAnswersOnHarmedTrainsKeepsItsShare(t *testing.T) {
	topo, err := topology.Parse([]byte(twoPlanes))
	if err != nil {
		t.Fatal(err)
	}
	m, rng := New(route.New(topo)), rand.New(rand.NewPCG(1, 0))
	askSpine := func(spine int, answered bool, now api.Instant) route.Trace {
		path := &api.Path{Asked: 0b100, Hops: make([]netip.Addr, 3)}
		if answered {
			path.Hops[2] = netip.AddrFrom4([4]byte{10, 9, 0, byte(spine)})
		}
		tuple := api.Tuple{Src: netip.MustParseAddr("10.0.0.1"), Dst: netip.MustParseAddr("10.0.0.2")}
		trace, _ := m.fabric.Trace(tuple, path)
		m.Cross(trace, now, false)
		return trace
	}
	for second := range time.Duration(120) {
		now, harmed := api.Instant(1e9).Add(second*time.Second), second >= 20
		for range 8 {
			spine := rng.IntN(4)
			m.Survey(askSpine(spine, !harmed || spine > 0 || rng.IntN(10) == 0, now), now)
			if harmed {
				askSpine(0, true, now)
			}
		}
		m.Weigh(now)
		for l := range topology.LinkID(len(topo.Links)) {
			if weight := m.fabric.Weight(l); weight != 1 {
				t.Fatalf("after %d s, %v has a weight of %g", second, topo.API(l), weight)
			}
		}
	}
}

func TestASurveyIsJudgedWithoutTheLinksOfOtherHosts(t *testing.T) {
	f := route.New(must.Get(topology.Parse([]byte(`device,role,port,address,peer_device,peer_port
bonded,host,lo,10.0.0.1,,
bonded,host,eth0,,a,1
bonded,host,eth1,,b,1
x,host,eth0,10.0.1.1,a,2
y,host,eth0,10.0.2.1,b,2
a,switch,up,,s,1
b,switch,up,,s,2
s,switch,lo,10.9.0.1,,
`))))
	m := New(f)
	leaf, _ := f.Named("a")
	spine, _ := f.Named("s")
	m.replies[spine].busy, m.replies[spine].ignored = 1, 1
	if !m.skewed(survey{at: 1, prior: f.Prior(1, 2)}, leaf, f.Trunks(leaf)) {
		t.Error("a choice of a spine that is out of answers passes for fair")
	}
}
