package route_test

import (
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

func TestASilentHopIsNotTakenForAnIdleSwitch(t *testing.T) {
	topo, err := topology.Parse([]byte(`device,role,port,address,peer_device,peer_port
l1,switch,1,10.9.0.1,busy,1
l1,switch,2,,idle,1
l2,switch,1,10.9.0.2,busy,2
l2,switch,2,,idle,2
busy,switch,lo,10.9.0.3,,
idle,switch,lo,10.9.0.4,,
x,host,eth0,10.0.0.1,l1,3
y,host,eth0,10.0.1.1,l2,3
`))
	if err != nil {
		t.Fatal(err)
	}
	f, addr := route.New(topo), netip.MustParseAddr
	tuple, path := api.Tuple{Src: addr("10.0.0.1"), Dst: addr("10.0.1.1")}, &api.Path{Asked: 7, Hops: []netip.Addr{addr("10.9.0.1"), addr("10.9.0.3"), addr("10.9.0.2")}}
	for range 100 {
		trace, _ := f.Trace(tuple, path)
		f.Learn(trace, path)
		f.Sampled(path)
	}
	unused, _ := f.Named("idle")
	in := f.Links[f.Devices[unused].Out[0]].Reverse
	f.SetWeight(in, 0)
	path.Hops[1] = netip.Addr{}
	if trace, _ := f.Trace(tuple, path); trace.Way.P(in) > 2*route.LeastWeight {
		t.Errorf("%v, which carries nothing, has a chance of %.2f", f.API(in), trace.Way.P(in))
	}
}
