package route

import (
	"net/netip"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

// x and y hang off both a and b, which share a gateway's address and have no peer link.
const twoLeaves = `device,role,port,address,peer_device,peer_port
a,switch,up,10.9.0.1,s,1
b,switch,up,10.9.0.2,s,2
c,switch,up,10.9.0.3,s,3
s,switch,lo,10.9.0.4,,
a,switch,gateway,10.9.0.9,,
b,switch,gateway,10.9.0.9,,
x,host,lo,10.0.0.1,,
x,host,eth0,,a,1
x,host,eth1,,b,1
y,host,lo,10.0.0.2,,
y,host,eth0,,a,2
y,host,eth1,,b,2
far,host,eth0,10.0.1.1,c,1
`

// lay traces from the first of some devices to the last, over the others. A * is silent, and an address stands for itself.
func lay(f *Fabric, devices string) Trace {
	var addrs []netip.Addr
	for name := range strings.FieldsSeq(devices) {
		a, _ := netip.ParseAddr(name)
		if d, ok := f.Named(name); ok {
			a = f.Devices[d].Addrs[0]
		}
		addrs = append(addrs, a)
	}
	n := len(addrs) - 1
	laid, _ := f.Trace(api.Tuple{Src: addrs[0], Dst: addrs[n]}, &api.Path{Asked: 1<<(n-1) - 1, Hops: addrs[1:n]})
	return laid
}

func TestAStandbyLeafTunnelsOverItsUplinks(t *testing.T) {
	for _, shown := range []string{"far c s a b x", "y 10.9.0.9 b x"} {
		f := New(must.Get(topology.Parse([]byte(twoLeaves))))
		uplink, _ := f.Find(api.Link{FromDevice: "a", FromPort: "up", ToDevice: "s", ToPort: "1"})
		if f.LearnDetour(lay(f, "far c s a x")) || f.LearnDetour(lay(f, "far c s * b x")) || !f.LearnDetour(lay(f, shown)) {
			t.Fatalf("%s: only answers from both leaves show a standby", shown)
		}
		for devices, want := range map[string]float32{"far c s a b x": 1, "far c s * b x": 0.5, "far c s a x": 1, "far c s b x": 0, "far c s a y": 0} {
			if got := lay(f, devices); got.Conflict != nil || f.Crosses(LinkSite(uplink), got.Route) != want {
				t.Errorf("%s: conflict %v, chance %g", devices, got.Conflict, f.Crosses(LinkSite(uplink), got.Route))
			}
		}
		if lay(f, "far c s c b x").Conflict == nil {
			t.Error("a standby excused a path that the topology lacks")
		}
		for range handoverLasts + 1 {
			f.LearnDetour(lay(f, "far c s a x"))
		}
		if f.Crosses(LinkSite(uplink), lay(f, "far c s a x").Route) != 0 {
			t.Error("a leaf that delivers again is still taken for a standby")
		}
	}
}
