package bgp

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

// light is 0.1% loss, for fabrics whose traces cannot follow a five-tuple.
const light = "numgen random mod 1000 < 1"

func TestLayer2AccessSwitch(t *testing.T) {
	sandbox(t, func(s *shell) {
		l := threeTier
		l.access = true
		deploy(newFabric(s, l)).faults(floor, 10*time.Second, lists,
			[2]string{"leaf11", "agg12"}, [2]string{"acc11", "leaf11"}, [2]string{"srv112", "acc11"}, [2]string{"leaf11", "acc11"})
	})
}

// Each port has an address, and a switch answers a trace from the port that it came in by.
func TestNumberedParallelCables(t *testing.T) {
	sandbox(t, func(s *shell) {
		l := twoUplinks
		l.parallel = true
		f := newFabric(s, l)
		for n, leaf := range f.devices("leaf") {
			for i, p := range f.ports[leaf][l.hosts:] {
				const number = "ip addr add 198.19.%d.%d/31 dev %s; sysctl -qw net.ipv4.icmp_errors_use_inbound_ifaddr=1"
				f.run(leaf, number, n, 2*i, p.name)
				f.run(p.peer, number, n, 2*i+1, p.peerPort)
			}
		}
		deploy(f).faults(floor, 10*time.Second, names, [2]string{"leaf11", "agg12"}, [2]string{"agg21", "leaf22"})
	})
}

// To a trace, unnumbered parallel cables are a LAG.
func TestUnnumberedParallelCables(t *testing.T) {
	sandbox(t, func(s *shell) {
		l := twoUplinks
		l.parallel = true
		deploy(newFabric(s, l)).fault("leaf32", "agg31", floor, 10*time.Second, lists)
	})
}

// The topology leaves out the racks' gateways, as it may where they are anycast. Another program holds one of the agent's ports.
func TestUnlistedGatewaysAndATakenPort(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := newFabric(s, twoTier)
		f.importTopology("")
		f.run("", "grep -q ,br0, %s; sed -i /,br0,/d %[1]s", f.path("topology.csv"))
		const ephemeral = "sysctl -qw net.ipv4.ip_local_port_range='%s'"
		f.run("srv122", ephemeral, "28879 28879")
		f.start("holder", "srv122", "bash -c 'exec 3<>/dev/udp/127.0.0.1/9; sleep 999'")
		f.within(5*time.Second, "the port is taken", func() bool { return strings.Contains(f.run("srv122", "ss -Huan"), ":28879") })
		f.run("srv122", ephemeral, "1024 65535")
		install(f).rollOut().faults(floor, 3*time.Second, names, [2]string{"leaf12", "agg11"}, [2]string{"srv142", "leaf14"})
	})
}

// Each host has a NIC and an address under each of two leaves, and no source routing.
func TestTwoRails(t *testing.T) {
	sandbox(t, func(s *shell) {
		deploy(newFabric(s, layout{pods: 2, racks: 2, hosts: 2, aggs: 2, spines: 1, rails: true})).faults(light, 5*time.Second, names,
			[2]string{"srv211", "leaf22"}, [2]string{"srv112", "leaf11"})
	})
}

// Leaves route between racks over one VNI, as in EVPN with symmetric IRB, so the aggs see only the outer packet.
func TestVXLANOverlay(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := newFabric(s, twoTier)
		mac := func(leaf string) string { return "02:00:00:00:00:" + strings.TrimPrefix(leaf, "leaf") }
		for _, leaf := range f.devices("leaf") {
			for _, agg := range f.devices("agg") {
				f.run(leaf, "ip link set %s mtu 9216", f.port(leaf, agg))
				f.run(agg, "ip link set %s mtu 9216", f.port(agg, leaf))
			}
			f.run(leaf, "ip link add vni address %s up type vxlan id 100 local %s dstport 4789 nolearning ttl 64", mac(leaf), f.loopback(leaf))
			for _, other := range f.devices("leaf") {
				if other != leaf {
					f.run(leaf, `bridge fdb add %s dev vni dst %s; ip neigh add %[2]s lladdr %[1]s dev vni
						ip route add %[3]s.0/24 via %[2]s dev vni onlink metric 1`, mac(other), f.loopback(other), subnet(other))
				}
			}
		}
		deploy(f).fault("leaf12", "agg11", "numgen random mod 1000 < 3", 10*time.Second, lists)
	})
}

func TestSpraying(t *testing.T) { testUnstablePaths(t, "numgen random mod 3") }

func TestTTLInTheHash(t *testing.T) {
	testUnstablePaths(t, "jhash ip saddr . ip daddr . udp sport . udp dport . ip ttl mod 3 seed 1")
}

// testUnstablePaths has each leaf choose its uplink by an nftables expression.
func testUnstablePaths(t *testing.T, choice string) {
	sandbox(t, func(s *shell) {
		f := newFabric(s, twoTier)
		for _, leaf := range f.devices("leaf") {
			f.segment(leaf, f.devices("srv")...)
			for i, agg := range f.devices("agg") {
				f.run(leaf, "ip rule add fwmark %d table %[1]d; ip route add 198.18.0.0/15 %s table %[1]d", 10+i, f.via(leaf, agg))
			}
			f.filter(leaf, "ip", "prerouting", fmt.Sprintf("ip daddr != %s.0/24 ip protocol udp meta mark set %s offset 10", subnet(leaf), choice))
		}
		fleet := deploy(f)
		fleet.fault("leaf12", "agg11", light, 10*time.Second, lists)
		if !strings.Contains(fleet.dropsight(0, "status"), "does not keep to one path") {
			f.Error("status does not say that paths are unstable")
		}
	})
}

// Unnumbered ports give their names in each reply.
func TestParallelCablesThatNameThemselves(t *testing.T) {
	const setting = "/proc/sys/net/ipv4/icmp_errors_extension_mask"
	if _, err := os.Stat(setting); err != nil {
		t.Skip("this kernel's replies have no RFC 5837 data")
	}
	sandbox(t, func(s *shell) {
		l := twoTier
		l.parallel = true
		f := newFabric(s, l)
		for d := range f.asn {
			f.run(d, "echo 1 > %s", setting)
		}
		deploy(f).faults(floor, 10*time.Second, names, [2]string{"leaf11", "agg12"}, [2]string{"agg11", "leaf13"})
	})
}
