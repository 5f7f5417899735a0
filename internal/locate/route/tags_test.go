package route

import (
	"net/netip"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

func TestAReplyMayNameItsPortWithItsSwitch(t *testing.T) {
	f := New(must.Get(topology.Parse([]byte(`device,role,port,address,peer_device,peer_port
a,host,eth0,198.18.0.1,left,p1
b,host,eth0,198.18.0.2,right,p1
left,switch,up1,198.19.0.1,top,p1
left,switch,up2,,top,p2
right,switch,up,198.19.0.2,top,p3
top,switch,lo,198.19.0.3,,
`))))
	addr := netip.MustParseAddr
	second, _ := f.Find(api.Link{FromDevice: "left", FromPort: "up2", ToDevice: "top", ToPort: "p2"})
	for name, want := range map[string]float32{"p2": 1, "p2@top": 1, "p1@top": 0, "p2@left": 0.5} {
		path := &api.Path{Asked: 0b11, Hops: []netip.Addr{addr("198.19.0.1"), {}}}
		path.Answer(1, addr("198.19.0.3"), api.TagOf(name))
		trace, _ := f.Trace(api.Tuple{Src: addr("198.18.0.1"), Dst: addr("198.18.0.2")}, path)
		if got := f.Crosses(LinkSite(second), trace.Route); got != want {
			t.Errorf("a reply from %s gives the second cable a chance of %g, want %g", name, got, want)
		}
	}
}
