package route

import (
	"fmt"
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

func TestAChassisThatAnswersSeveralTTLsFitsTheTopology(t *testing.T) {
	f := New(must.Get(topology.Parse([]byte(`device,role,port,address,peer_device,peer_port
a,host,eth0,198.18.0.1,left,p1
b,host,eth0,198.18.0.2,right,p1
left,switch,up,198.19.0.1,chassis,p1
right,switch,up,198.19.0.2,chassis,p2
chassis,switch,lo,198.19.0.3,,
`))))
	addr := netip.MustParseAddr
	chassis := addr("198.19.0.3")
	path := &api.Path{Asked: 0b111, Hops: []netip.Addr{addr("198.19.0.1"), chassis, chassis}}
	var failure error
	if trace, _ := f.Trace(api.Tuple{Src: addr("198.18.0.1"), Dst: addr("198.18.0.2")}, path); trace.Conflict != nil {
		failure = fmt.Errorf("hop %d contradicts the topology", trace.Conflict.Hop)
	}
	known.Expect(t, "chassis", "hop 2 contradicts", failure)
}
