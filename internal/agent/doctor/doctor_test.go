package doctor

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/api"
	"dropsight/internal/must"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

var ports = rotation.Ports{First: api.DefaultPort}

func set(name, value string) { must.Do(os.WriteFile("/proc/sys/"+name, []byte(value), 0)) }

// isolate moves the test into a new network namespace. Its thread ends with it.
func isolate(t *testing.T) netns.NsHandle {
	runtime.LockOSThread()
	ns, err := netns.New()
	if err != nil {
		t.Skip("needs root, for network namespaces:", err)
	}
	t.Cleanup(func() { ns.Close() })
	must.Do(netlink.LinkSetUp(must.Get(netlink.LinkByName("lo"))))
	return ns
}

// chain joins a host, two routers and a peer, and leaves the test on the host. address gives the two ends of each link.
func chain(t *testing.T, address func(link, end int) string) {
	nodes := []netns.NsHandle{isolate(t), isolate(t), isolate(t), isolate(t)}
	for link := range 3 {
		must.Do(netns.Set(nodes[link]))
		must.Do(netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "right", MTU: 1500}, PeerName: "left", PeerNamespace: netlink.NsFd(nodes[link+1])}))
	}
	for i, node := range nodes {
		must.Do(netns.Set(node))
		set("net/ipv4/ip_forward", "1")
		set("net/ipv6/conf/all/forwarding", "1")
		for end, name := range []string{"right", "left"} {
			if link := i - end; link >= 0 && link < 3 {
				set("net/ipv6/conf/"+name+"/accept_dad", "0")
				dev := must.Get(netlink.LinkByName(name))
				must.Do(netlink.AddrAdd(dev, must.Get(netlink.ParseAddr(address(link, end)))))
				must.Do(netlink.LinkSetUp(dev))
				route := &netlink.Route{Gw: must.Get(netlink.ParseAddr(address(link, 1-end))).IP}
				if end == 1 {
					_, route.Dst, _ = net.ParseCIDR(address(0, 0))
				}
				if end == 0 || link > 0 {
					must.Do(netlink.RouteAdd(route))
				}
			}
		}
	}
	for _, node := range nodes {
		must.Do(netns.Set(node))
		awaitLinks(t)
	}
	must.Do(netns.Set(nodes[0]))
}

// awaitLinks waits until this node's links forward. The kernel gives them a carrier, and then IPv6 addresses that can be used, from work queues.
// A neighbour solicitation before that is lost, and is repeated only after a second.
func awaitLinks(t *testing.T) {
	for _, link := range must.Get(netlink.LinkList()) {
		for began := time.Now(); link.Type() == "veth"; time.Sleep(time.Millisecond) {
			addrs, err := netlink.AddrList(link, netlink.FAMILY_V6) // a change interrupts it
			if err == nil && slices.ContainsFunc(addrs, func(a netlink.Addr) bool { return a.IP.IsLinkLocalUnicast() }) &&
				!slices.ContainsFunc(addrs, func(a netlink.Addr) bool { return a.Flags&unix.IFA_F_TENTATIVE != 0 }) {
				break
			}
			if time.Since(began) > 30*time.Second {
				t.Fatalf("%s is not up: %v, %v", link.Attrs().Name, addrs, err)
			}
		}
	}
}

func expect(t *testing.T, got Result, verdict Verdict, text string) {
	t.Helper()
	if got.Verdict != verdict || !strings.Contains(got.Detail+" "+got.Fix, text) {
		t.Errorf("got %+v, want %s with %q", got, verdict, text)
	}
}

func TestTracesThroughRouters(t *testing.T) {
	for family, format := range map[string]string{"IPv4": "198.18.%d.%d/24", "IPv6": "fd00:%d::%d/64"} {
		t.Run(family, func(t *testing.T) {
			at := func(link, end int) string { return fmt.Sprintf(format, link, end+1) }
			chain(t, at)
			csv := "device,role,port,address,peer_device,peer_port\n" +
				"web1,host,right," + at(0, 0) + ",tor1,left\ntor1,switch,left," + at(0, 1) + ",web1,right\n" +
				"tor1,switch,right," + at(1, 0) + ",tor2,left\ntor2,switch,left," + at(1, 1) + ",tor1,right\n" +
				"tor2,switch,right," + at(2, 0) + ",web2,left\nweb2,host,left," + at(2, 1) + ",tor2,right\n"
			o := Options{Port: ports.First, Peer: netip.MustParsePrefix(at(2, 1)).Addr(), Topology: must.Get(topology.Parse([]byte(csv)))}
			own := []netip.Addr{netip.MustParsePrefix(at(0, 0)).Addr()}
			if family == "IPv6" { // beside a running agent
				defer must.Get(hostnet.OpenRing(must.Get(hostnet.Interfaces(own)), own, ports, hostnet.RingBytes(0))).Close()
				defer must.Get(hostnet.OpenSockets(must.Get(hostnet.Interfaces(own)), ports)).Close()
			}
			results := map[string]Result{}
			for _, r := range Run(t.Context(), o) {
				if results[r.Check] = r; r.Verdict == Fail {
					t.Errorf("%+v", r)
				}
			}
			expect(t, results["topology"], OK, "web1")
			expect(t, results["traces"], OK, ": tor1 > tor2")
			expect(t, results["routes"], OK, "")
			expect(t, results["offloads"], Warn, "ethtool -K right rx-gro on")
		})
	}
}

func TestPortConflicts(t *testing.T) {
	isolate(t)
	defer must.Get(net.ListenUDP("udp", &net.UDPAddr{Port: int(ports.Sinks().At(3))})).Close()
	got, _ := checkPorts(ports)
	expect(t, got, Warn, "28675")

	expect(t, checkEphemeral(ports), OK, "")
	set("net/ipv4/ip_local_port_range", "1024 65535")
	set("net/ipv4/ip_local_reserved_ports", "8080")
	expect(t, checkEphemeral(ports), Warn, "=8080,"+portRange(ports))
	set("net/ipv4/ip_local_reserved_ports", "8080,"+portRange(ports))
	expect(t, checkEphemeral(ports), OK, "")
}

func TestShippedRuleKeepsProbesOutOfConntrack(t *testing.T) {
	const rules = notrackRules
	if !strings.Contains(string(must.Get(os.ReadFile(rules))), portRange(ports)) {
		t.Errorf("%s does not cover %s", rules, portRange(ports))
	}
	isolate(t)
	if out, err := exec.Command("nft", statefulRule).CombinedOutput(); err != nil {
		t.Skipf("needs nft and conntrack: %v: %s", err, out)
	}
	expect(t, checkConntrack(ports), Fail, "dropsight-notrack")
	for range 2 {
		must.Get(exec.Command("nft", "-f", rules).Output())
	}
	expect(t, checkConntrack(ports), OK, "not tracked")
}

func TestRailsAndAMissingAddress(t *testing.T) {
	csv := "device,role,port,address,peer_device,peer_port\nrail0,switch,up,,rail1,up\nrail1,switch,up,,rail0,up\n"
	for rail := range 2 {
		csv += fmt.Sprintf("web,host,eth%[1]d,198.18.%[1]d.2,rail%[1]d,a\ndb,host,eth%[1]d,198.18.%[1]d.200,rail%[1]d,b\n", rail)
	}
	o := Options{Port: ports.First, Topology: must.Get(topology.Parse([]byte(csv)))}
	isolate(t)
	for _, step := range []struct {
		change, check string
		verdict       Verdict
		text          string
	}{
		{"for i in 0 1; do ip link add eth$i up type veth peer swp$i; ip link set swp$i up; done; ip addr add 198.18.0.2/24 dev eth0", "interfaces", Fail, "198.18.1.2, so only the others"},
		{"ip addr add 198.18.1.2/25 dev eth1", "routes", Fail, "no route from"},
		{"ip route add 198.18.1.0/24 via 198.18.1.1", "routes", OK, "routed apart"},
	} {
		must.Get(exec.Command("sh", "-ec", step.change).Output())
		results := map[string]Result{}
		for _, r := range checkInterfaces(o) {
			results[r.Check] = r
		}
		expect(t, results[step.check], step.verdict, step.text)
	}
}

func TestTracesBesideAnAgentAndAProbe(t *testing.T) {
	chain(t, func(link, end int) string { return fmt.Sprintf("198.18.%d.%d/24", link, end+1) })
	own := []netip.Addr{netip.MustParseAddr("198.18.0.1")}
	layout := must.Get(hostnet.Interfaces(own))
	for _, held := range []rotation.Ports{ports, {First: ports.First - api.PortSpan}} {
		t.Cleanup(must.Get(hostnet.OpenRing(layout, own, held, hostnet.RingBytes(0))).Close)
		t.Cleanup(must.Get(hostnet.OpenSockets(layout, held)).Close)
	}
	results := checkTraces(t.Context(), Options{Port: ports.First, Peer: netip.MustParseAddr("198.18.2.2")}, true)
	expect(t, results[0], OK, "198.18.0.2 > 198.18.1.2")
}
