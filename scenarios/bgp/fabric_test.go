package bgp

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

const management = "198.19.255.1"

// layout is the shape of a Clos. Leaf 12 is the second of pod 1, has the subnet 198.18.12.0/24, and serves srv121 and up.
type layout struct {
	pods, racks, hosts, aggs, spines int // each within the one before, but aggs within a pod and spines for each of its aggs

	seed     int  // of every switch's ECMP hash; 0 gives each its own
	parallel bool // two cables from each leaf to each of its aggs
	access   bool // rack 11 hangs off acc11, a layer-2 switch below leaf11
	rails    bool // each host has a second NIC, on the pod's next leaf
}

var (
	threeTier  = layout{pods: 3, racks: 2, hosts: 3, aggs: 3, spines: 2}
	twoUplinks = layout{pods: 3, racks: 2, hosts: 3, aggs: 2, spines: 2}
	twoTier    = layout{pods: 1, racks: 4, hosts: 3, aggs: 3}
)

// port is one end of a cable. A host's has an address in the subnet of leaf.
type port struct{ name, peer, peerPort, address, leaf string }

// fabric is a running network of namespaces, with BGP unnumbered between its switches and a bridged subnet in each rack.
type fabric struct {
	*shell
	layout
	ports     map[string][]port
	asn       map[string]int // of the switches that route
	daemons   map[string]*exec.Cmd
	segmented map[port]int // how many faults need single packets to arrive by it
	congested test         // lists a port that has been given a queue
}

func newFabric(s *shell, l layout) *fabric {
	f := &fabric{s, l, map[string][]port{}, map[string]int{}, map[string]*exec.Cmd{}, map[port]int{}, nothing}
	for p := 1; p <= l.pods; p++ {
		for r := 1; r <= l.racks; r++ {
			f.addRack(p, r)
		}
		for a := 1; a <= l.aggs; a++ {
			agg := fmt.Sprint("agg", p*10+a)
			f.asn[agg] = 65000 + p
			for s := 1; s <= l.spines; s++ {
				spine := fmt.Sprint("spine", a*10+s)
				f.asn[spine] = 65000
				f.addCable(agg, spine, "", "")
			}
		}
	}
	f.build()
	return f
}

func (f *fabric) addRack(p, r int) {
	leaf := fmt.Sprint("leaf", p*10+r)
	f.asn[leaf] = 65100 + p*10 + r
	edge := leaf
	if f.access && leaf == "leaf11" {
		edge = "acc11"
		f.addCable(edge, leaf, "", "")
	}
	for h := 1; h <= f.hosts; h++ {
		host := fmt.Sprint("srv", p*100+r*10+h)
		f.addCable(host, edge, fmt.Sprint(subnet(leaf), ".", 10+h), leaf)
		if next := fmt.Sprint("leaf", p*10+r%f.racks+1); f.rails {
			f.addCable(host, next, fmt.Sprint(subnet(next), ".", 100+h), next)
		}
	}
	for a := 1; a <= f.aggs; a++ {
		f.addCable(leaf, fmt.Sprint("agg", p*10+a), "", "")
		if f.parallel {
			f.addCable(leaf, fmt.Sprint("agg", p*10+a), "", "")
		}
	}
}

func (f *fabric) addCable(a, b, address, leaf string) {
	near, far := fmt.Sprint("swp", len(f.ports[a])+1), fmt.Sprint("swp", len(f.ports[b])+1)
	if address != "" {
		near = fmt.Sprint("eth", len(f.ports[a]))
	}
	f.ports[a] = append(f.ports[a], port{near, b, far, address, leaf})
	f.ports[b] = append(f.ports[b], port{name: far, peer: a, peerPort: near})
}

func subnet(leaf string) string { return "198.18." + strings.TrimPrefix(leaf, "leaf") }

// devices returns those whose names begin with prefix.
func (f *fabric) devices(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.ports)), func(d string) bool { return !strings.HasPrefix(d, prefix) })
}

// port returns a's port on its last cable to b.
func (f *fabric) port(a, b string) (name string) {
	for _, p := range f.ports[a] {
		if p.peer == b {
			name = p.name
		}
	}
	return name
}

func (f *fabric) address(host string) string { return f.ports[host][0].address }

func (f *fabric) loopback(d string) string {
	return fmt.Sprint("198.19.200.", slices.Index(f.devices(""), d)+1)
}

// via returns the next hop from switch a to its neighbour b, as ip route takes it.
func (f *fabric) via(a, b string) string {
	local, _, _ := strings.Cut(strings.Fields(f.run(b, "ip -6 -o addr show dev %s scope link", f.port(b, a)))[3], "/")
	return fmt.Sprintf("via inet6 %s dev %s", local, f.port(a, b))
}

func (f *fabric) build() {
	f.run("", "ip link add mgmt type bridge; ip addr add %s/24 dev mgmt; ip link set mgmt up", management)
	for _, d := range f.devices("") {
		f.run("", "ip netns add %s", d)
		f.run(d, "ip link set lo up; sysctl -qew net.ipv6.conf.default.accept_dad=0 net.bridge.bridge-nf-call-iptables=0")
		for _, p := range f.ports[d] {
			if p.peer < d {
				f.run("", "ip -n %s link add %s type veth peer name %s netns %s", d, p.name, p.peerPort, p.peer)
			}
		}
	}
	for i, d := range f.devices("") {
		for n, p := range f.ports[d] {
			f.run(d, "ip link set %s address 02:00:00:01:%02x:%02x up", p.name, i, n) // FRR orders next hops by address
		}
		if strings.HasPrefix(d, "srv") {
			f.buildHost(d, i)
		} else {
			f.buildSwitch(d)
		}
		f.start("lldpd-"+d, d, "unshare --uts sh -c 'hostname %s; exec lldpd -d -u /run/lldpd/%[1]s -O /dev/null'", d)
	}
	for d := range f.asn {
		f.startFRR(d)
	}
	f.converge()
}

func (f *fabric) buildHost(host string, n int) {
	f.run("", "ip link add m%d type veth peer name mgmt0 netns %s; ip link set m%[1]d master mgmt up", n, host)
	f.run(host, "ip addr add 198.19.255.%d/24 dev mgmt0; ip link set mgmt0 up", n+2)
	for i, p := range f.ports[host] {
		f.run(host, "ip addr add %s/24 dev %s; ip route add 198.18.0.0/15 via %s.1 metric %d", p.address, p.name, subnet(p.leaf), 100+i)
	}
}

func (f *fabric) buildSwitch(d string) {
	f.run(d, `ip addr add %s/32 dev lo; sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 \
		net.ipv4.fib_multipath_hash_policy=3 net.ipv4.fib_multipath_hash_fields=55 net.ipv4.fib_multipath_hash_seed=%d
		ip link add br0 type bridge`, f.loopback(d), cmp.Or(f.seed, 1+rand.IntN(1<<30)))
	for _, p := range f.ports[d] {
		if f.asn[d] == 0 || f.asn[p.peer] == 0 {
			f.run(d, "ip link set %s master br0; ip link set br0 up", p.name)
		}
	}
	if strings.HasPrefix(d, "leaf") {
		f.run(d, "ip addr add %s.1/24 dev br0", subnet(d))
	}
}

func (f *fabric) startFRR(d string) {
	conf := fmt.Sprintf(`route-map DRAIN permit 10
 set as-path prepend %[1]d %[1]d %[1]d
router bgp %[1]d
 bgp router-id %[2]s
 bgp bestpath as-path multipath-relax
 address-family ipv4 unicast
  redistribute connected
 exit-address-family
 neighbor FABRIC peer-group
 neighbor FABRIC remote-as external
 neighbor FABRIC timers connect 2
`, f.asn[d], f.loopback(d))
	for _, p := range f.ports[d] {
		if f.asn[p.peer] != 0 {
			conf += fmt.Sprintf(" neighbor %s interface peer-group FABRIC\n", p.name)
		}
	}
	dir := "/run/frr/" + d
	f.write(dir+"/bgpd.conf", conf)
	f.write(dir+"/zebra.conf", "no zebra nexthop kernel enable\n") // FRR 8.4 does not put a link back into a kernel nexthop group
	f.run("", "chown -R frr:frr %s; rm -f %[1]s/zserv.api", dir)
	for _, daemon := range []string{"zebra", "bgpd"} {
		f.daemons[daemon+d] = f.start(daemon+"-"+d, d, "/usr/lib/frr/%s -N %s -F datacenter -P 0 -f %s/%[1]s.conf", daemon, d, dir)
		f.within(5*time.Second, "zebra listens", func() bool {
			_, err := os.Stat(dir + "/zserv.api")
			return err == nil
		})
	}
}

func (f *fabric) stopFRR(d string) {
	for _, daemon := range []string{"bgpd", "zebra"} {
		f.must(f.daemons[daemon+d].Process.Signal(syscall.SIGTERM))
		_ = f.daemons[daemon+d].Wait() // its status says only how it was stopped
	}
}

// converge waits until every switch has all its paths to every rack.
func (f *fabric) converge() {
	f.Helper()
	for d := range f.asn {
		for _, leaf := range f.devices("leaf") {
			paths := 1
			switch {
			case d == leaf:
				continue
			case strings.HasPrefix(d, "leaf"):
				paths = f.aggs
			case strings.HasPrefix(d, "agg") && d[len("agg")] != leaf[len("leaf")]:
				paths = f.spines
			}
			f.within(time.Minute, d+" has its routes to "+leaf, func() bool {
				return strings.Count(f.run("", "ip -n %s route show %s.0/24 proto bgp", d, subnet(leaf)), "via ") >= paths
			})
		}
	}
}
