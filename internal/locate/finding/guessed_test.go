package finding

import (
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

func TestALeafsAnswersDoNotNameACableIntoASpine(t *testing.T) {
	f := route.New(must.Get(topology.Parse([]byte(`device,role,port,address,peer_device,peer_port
s1,switch,1,10.9.1.1,l1,1
s1,switch,2,10.9.1.2,l1,2
l1,switch,3,10.9.3.1,s2,1
l2,switch,1,10.9.4.1,s1,3
l2,switch,2,,s2,2
s2,switch,lo,10.9.2.9,,
x,host,eth0,10.0.0.1,l1,5
y,host,eth0,10.0.1.1,l2,5
`))))
	ip := netip.MustParseAddr
	path := &api.Path{Asked: 6, Hops: []netip.Addr{{}, ip("10.9.1.1"), ip("10.9.4.1")}}
	for range 40 {
		trace, _ := f.Trace(api.Tuple{Src: ip("10.0.0.1"), Dst: ip("10.0.1.1")}, path)
		f.Learn(trace, path)
	}
	down, _ := f.PortLink(ip("10.9.1.1"))
	up := f.Links[down].Reverse
	named := place{form: oneLink, sites: []route.Site{route.LinkSite(up)}, links: []topology.LinkID{up}}
	if p := withGuessedCables(f, named); p.form != shortlist || len(p.links) != 2 {
		t.Errorf("before harm has followed the spine's answers: %+v", p)
	}
	f.SettleGuess(f.Links[up].To, true)
	if p := withGuessedCables(f, named); p.form != oneLink {
		t.Errorf("after that: %+v", p)
	}
}
