package route_test

import (
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Two leaves, each with two cables to each of two spines.
const doubleCabled = `device,role,port,address,peer_device,peer_port
s1,switch,1,10.9.1.1,l1,1
s1,switch,2,10.9.1.2,l1,2
s1,switch,3,10.9.1.3,l2,1
s1,switch,4,10.9.1.4,l2,2
s2,switch,1,10.9.2.1,l1,3
s2,switch,2,10.9.2.2,l1,4
s2,switch,3,10.9.2.3,l2,3
s2,switch,4,10.9.2.4,l2,4
l1,switch,lo,10.9.3.1,,
l2,switch,1,10.9.4.1,s1,3
l2,switch,lo,10.9.4.9,,
x,host,eth0,10.0.0.1,l1,5
y,host,eth0,10.0.1.1,l2,5
`

func TestAParallelCableHasNoTwinsOnceAnswersShowIt(t *testing.T) {
	for answer, twins := range map[string]int{"10.9.4.1": 1, "10.9.4.9": 4} {
		topo, err := topology.Parse([]byte(doubleCabled))
		if err != nil {
			t.Fatal(err)
		}
		f, addr := route.New(topo), netip.MustParseAddr
		path := &api.Path{Asked: 7, Hops: []netip.Addr{addr("10.9.3.1"), addr("10.9.1.1"), addr(answer)}}
		for range 40 {
			trace, _ := f.Trace(api.Tuple{Src: addr("10.0.0.1"), Dst: addr("10.0.1.1")}, path)
			f.Learn(trace, path)
		}
		if up, _ := f.PortLink(addr("10.9.1.1")); len(f.Twins(f.Links[up].Reverse)) != twins {
			t.Errorf("answers from %s leave the twins %v", answer, f.Twins(f.Links[up].Reverse))
		}
	}
}
