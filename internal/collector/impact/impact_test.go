package impact

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/topology"
)

func newClos(t testing.TB, clusters, pods, racks, hosts, ecmp int) *topology.Topology {
	pod := slices.Repeat([][]int{slices.Repeat([]int{hosts}, racks)}, pods)
	return clostest.Topology(t, clos.Spec{Hosts: slices.Repeat([][][]int{pod}, clusters), ECMP: ecmp, AggUplinks: 4})
}

func link(t *topology.Topology, from, to string) topology.LinkID {
	d, _ := t.Named(from)
	isTo := func(l topology.LinkID) bool { return t.API(l).ToDevice == to }
	return t.Devices[d].Out[slices.IndexFunc(t.Devices[d].Out, isTo)]
}

func oneOf(links ...topology.LinkID) func(topology.LinkID) bool {
	return func(l topology.LinkID) bool { return slices.Contains(links, l) }
}

// unevenCSV has a host on two switches, one with an address on each, parallel cables, and a host in another VRF.
const unevenCSV = `device,role,port,address,peer_device,peer_port,vrf
a,host,eth0,,t1,p1,
a,host,eth1,,t2,p1,
a,host,bond0,192.0.2.1,,,
b,host,eth0,192.0.2.2,t1,p2,
c,host,eth0,192.0.2.3,t3,p1,
c,host,eth1,192.0.2.4,t2,p2,
d,host,eth0,192.0.2.5,t3,p2,
e,host,eth0,192.0.2.6,t3,p3,red
f,host,eth0,192.0.2.7,t1,p3,red
t1,switch,u1,,s1,d1,
t1,switch,u2,,s1,d2,
t1,switch,u3,,s2,d1,
t2,switch,u1,,s2,d2,
t3,switch,u1,,s1,d3,
t3,switch,u2,,s2,d3,
s1,switch,lo,198.51.100.1,,,
s2,switch,lo,198.51.100.2,,,
`

// pairByPair adds up the planner's own paths, which share no code with Shares.
func pairByPair(t *topology.Topology, l topology.LinkID) (sent, received map[string]pairs) {
	sent, received = map[string]pairs{}, map[string]pairs{}
	for _, src := range t.Devices {
		for _, dst := range t.Devices {
			for i := range len(src.Addrs) * len(dst.Addrs) {
				stages := t.Stages(src.Addrs[i/len(dst.Addrs)], dst.Addrs[i%len(dst.Addrs)])
				if stages == nil {
					continue
				}
				share := 0.0
				for _, c := range slices.Concat(stages...) {
					if c.Link == l {
						share = c.Share
					}
				}
				sent[src.Name] = pairs{sent[src.Name].all + 1, sent[src.Name].crossing + share}
				received[dst.Name] = pairs{received[dst.Name].all + 1, received[dst.Name].crossing + share}
			}
		}
	}
	return sent, received
}

func TestSharesAgreeWithEveryPairsPaths(t *testing.T) {
	uneven, err := topology.Parse([]byte(unevenCSV))
	if err != nil {
		t.Fatal(err)
	}
	for _, fabric := range []*topology.Topology{uneven, newClos(t, 2, 2, 2, 2, 2)} {
		for l := range topology.LinkID(len(fabric.Links)) {
			got := map[string]api.HostShare{}
			for _, s := range Shares(fabric, []topology.LinkID{l}, oneOf()) {
				got[s.Host] = s
			}
			sent, received := pairByPair(fabric, l)
			for host, out := range sent {
				in, s := received[host], got[host]
				if math.Abs(s.Sent-out.crossing/out.all)+math.Abs(s.Received-in.crossing/in.all) > 1e-6 {
					t.Errorf("%s: %s has %+v, but sends %v and receives %v", fabric.API(l), host, s, out, in)
				}
			}
		}
	}
}

func TestADrainedSiblingRaisesTheShares(t *testing.T) {
	fabric := newClos(t, 1, 1, 2, 1, 4)
	asked, sibling := link(fabric, "tor-0-0-0", "agg-0-0-0"), link(fabric, "tor-0-0-0", "agg-0-0-1")
	shares := Shares(fabric, []topology.LinkID{asked}, oneOf(asked, sibling))
	if len(shares) != 2 || math.Abs(shares[0].Sent-1.0/3) > 1e-6 || shares[0].Received != 0 {
		t.Errorf("%+v", shares)
	}
}

func TestWhatADrainWouldLeave(t *testing.T) {
	fabric := newClos(t, 1, 1, 4, 1, 4)
	up := func(agg int) topology.LinkID { return link(fabric, "tor-0-0-0", fmt.Sprint("agg-0-0-", agg)) }
	back := func(agg int) topology.LinkID { return fabric.Links[up(agg)].Reverse }
	named := func(l topology.LinkID) api.Finding { return api.Finding{Link: new(fabric.API(l))} }
	for _, c := range []struct {
		finding         api.Finding
		unfit, untraced []topology.LinkID
		want            string
	}{
		{named(up(0)), nil, nil, "safe: a drain would leave tor-0-0-0 with 3 healthy uplinks of 4"},
		{named(back(0)), []topology.LinkID{up(1), back(2)}, nil, "unsafe: a drain would leave tor-0-0-0 with 1 healthy uplink of 4"},
		{named(up(0)), []topology.LinkID{link(fabric, "tor-0-0-3", "agg-0-0-0")}, nil, "unsafe: a drain would leave agg-0-0-0 with 2"},
		{named(up(0)), nil, []topology.LinkID{back(3)}, "unknown: a drain would leave tor-0-0-0 with 3 healthy uplinks of 4, but"},
		{named(link(fabric, "tor-0-0-1", "host-0-0-1-0")), nil, nil, "unsafe: a drain would leave host-0-0-1-0 with 0"},
		{api.Finding{Suspects: []api.Link{fabric.API(up(0)), fabric.API(up(1))}}, nil, nil, "unknown: the finding lists"},
		{api.Finding{Link: &api.Link{FromDevice: "gone"}}, nil, nil, "unknown: the topology lacks"},
		{api.Finding{Device: "agg-0-0-1"}, nil, nil, "safe: "},
		{api.Finding{Device: "agg-0-0-1"}, []topology.LinkID{up(0)}, nil, "unsafe: a drain would leave tor-0-0-0 with 2"},
		{api.Finding{Device: "tor-0-0-1"}, nil, nil, "unsafe: a drain would leave host-0-0-1-0 with 0"},
	} {
		d := allTraced(fabric).with(Untraced, c.untraced...).with(Suspected, c.unfit...).DrainOf(&c.finding)
		if got := fmt.Sprintf("%s: %s", d.Safety, d.Summary); !strings.HasPrefix(got, c.want) {
			t.Errorf("got  %s\nwant %s", got, c.want)
		}
	}
}

func BenchmarkShares(b *testing.B) {
	for _, clusters := range []int{1, 10} {
		fabric := newClos(b, clusters, 3, 70, 19, 16)
		b.Run(fmt.Sprint("hosts=", clusters*3990), func(b *testing.B) {
			for b.Loop() {
				Shares(fabric, []topology.LinkID{link(fabric, "tor-0-0-0", "agg-0-0-0")}, oneOf())
			}
		})
	}
}
