package route

import (
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

// x and y are in different subnets of acc, which does not route.
const access = `device,role,port,address,peer_device,peer_port
acc,switch,up,10.9.0.1,gw,1
gw,switch,lo,10.9.0.2,,
x,host,eth0,10.0.0.2,acc,1
y,host,eth0,10.0.1.2,acc,2
far,host,eth0,10.0.2.2,gw,2
`

func TestTrafficBetweenSubnetsGoesByTheGateway(t *testing.T) {
	for _, gateway := range []string{"10.9.0.2", "10.0.0.1"} { // listed, and not
		f := New(must.Get(topology.Parse([]byte(access))))
		up, _ := f.Find(api.Link{FromDevice: "acc", FromPort: "up", ToDevice: "gw", ToPort: "1"})
		trace := func(answer string) Trace {
			path := &api.Path{Asked: 1, Hops: []netip.Addr{netip.MustParseAddr(answer)}}
			laid, _ := f.Trace(api.Tuple{Src: netip.MustParseAddr("10.0.0.2"), Dst: netip.MustParseAddr("10.0.1.2")}, path)
			if f.LearnDetour(laid); laid.Conflict != nil {
				t.Fatalf("%s contradicts the topology", answer)
			}
			f.Learn(laid, path)
			return laid
		}
		if before, after := trace(gateway).Way, trace(gateway).Way; before.P(up) != 0 || after.P(up) == 0 || after.P(f.Links[up].Reverse) == 0 {
			t.Errorf("%s: from %v to %v", gateway, before.Links, after.Links)
		}
		trace("10.9.0.1")
		if trace("10.9.0.1"); len(trace("10.9.0.1").Way.Links) > 0 {
			t.Errorf("%s: a switch that answers routes for its own rack", gateway)
		}
	}
}
