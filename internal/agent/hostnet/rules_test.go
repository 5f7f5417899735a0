package hostnet

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"dropsight/internal/agent/wire"
	"dropsight/internal/must"
)

func TestRulesByPortOrClass(t *testing.T) {
	for _, f := range []struct{ ip, addr, gateway, peer string }{{"ip", "198.18.0.2/24", "198.18.0.1", "198.19.0.1"}, {"ip -6", "fd00::2/64 nodad", "fd00::1", "fd01::1"}} {
		for rule, wrong := range map[string]bool{
			"dport 28680-28690 blackhole": true, "sport 29000 prohibit": true, "ipproto udp unreachable": true, "tos 0x10 blackhole": true,
			"dport 53 blackhole": false, "ipproto tcp blackhole": false, "tos 0x08 blackhole": false, "dport 28672 table main": false,
		} {
			t.Run(f.ip+" "+rule, func(t *testing.T) {
				isolate(t)
				sh(t, fmt.Sprintf(`ip link add eth0 up type veth peer swp0; ip link set swp0 up; ip addr add %s dev eth0
					%s route add default via %s; %[2]s rule add %[4]s`, f.addr, f.ip, f.gateway, rule))
				src := netip.MustParsePrefix(strings.Fields(f.addr)[0]).Addr()
				m, _, err := OpenMonitor([]netip.Addr{src})
				must.Get(0, err)
				defer m.Close()
				m.SetTraffic(Traffic{Peers: map[netip.Addr][]netip.Addr{src: {netip.MustParseAddr(f.peer)}}, Port: ports.First, Classes: []int{0, 4}})
				if got := must.Get(m.Read(false, nil, nil)).Wrong; len(got) > 0 != wrong {
					t.Errorf("wrong: %v", got)
				}
			})
		}
	}
}

func TestARuleThatLeadsToASilentGateway(t *testing.T) {
	isolate(t)
	sh(t, oneNIC+`; ip neigh add 198.18.0.1 lladdr 2:0:0:0:0:1 dev eth0; ip neigh add 198.18.0.99 nud incomplete dev eth0
		ip route add default via 198.18.0.99 table 7; ip rule add sport 29000-29100 table 7`)
	m, _, err := OpenMonitor([]netip.Addr{own})
	must.Get(0, err)
	defer m.Close()
	m.SetTraffic(Traffic{Peers: map[netip.Addr][]netip.Addr{own: {netip.MustParseAddr("198.19.0.1")}}, Port: ports.First})
	if got := must.Get(m.Read(false, nil, nil)).Gateway; !strings.Contains(got, "198.18.0.99") {
		t.Errorf("gateway: %q", got)
	}
}

func TestANetmaskThatIsTooShortForOnePeerAmongMany(t *testing.T) {
	isolate(t)
	sh(t, oneNIC+"; ip neigh add 198.18.0.1 lladdr 2:0:0:0:0:1 dev eth0; ip neigh add 198.18.0.200 nud incomplete dev eth0")
	far, beyond := netip.MustParseAddr("198.19.0.1"), netip.MustParseAddr("198.18.0.200")
	m, first, err := OpenMonitor([]netip.Addr{own})
	must.Get(0, err)
	defer m.Close()
	m.SetTraffic(Traffic{Peers: map[netip.Addr][]netip.Addr{own: {far, beyond}}})
	ring := must.Get(OpenRing(first.Layout, []netip.Addr{own}, ports, RingBytes(0)))
	defer ring.Close()
	fd := must.Get(packetSocket())
	defer unix.Close(fd)
	to := &unix.SockaddrLinklayer{Protocol: htons(unix.ETH_P_IP), Ifindex: must.Get(netlink.LinkByName("swp0")).Attrs().Index, Halen: 6}
	copy(to.Addr[:], must.Get(netlink.LinkByName("eth0")).Attrs().HardwareAddr)
	for _, src := range []netip.Addr{far, far, beyond, far} {
		out := wire.Outgoing{Tuple: ports.Slot(src, own, 0).Tuple, TTL: wire.TTL - 3, Payload: make([]byte, 64), Segment: 64}
		for packet := range out.Packets(new([]byte)) {
			must.Get(0, unix.Sendto(fd, packet, 0, to))
		}
	}
	for seen, began := 0, time.Now(); seen < 4 && time.Since(began) < 5*time.Second; {
		time.Sleep(4 * RingLag)
		ring.Receive(func([]byte, int64, bool) { seen++ })
	}
	if got := must.Get(m.Read(false, ring.Sightings(), nil)).Gateway; !strings.Contains(got, "beyond a router") {
		t.Errorf("gateway: %q", got)
	}
}

func TestAnIdleLeg(t *testing.T) {
	isolate(t)
	sh(t, `ip link add br0 up type bridge; ip addr add 198.18.0.2/24 dev br0
		for i in 0 1; do ip link add eth$i up master br0 type veth peer swp$i; ip link set swp$i up; done`)
	read := watch(t, own)
	for _, want := range []bool{false, true} {
		for began := time.Now(); read().IdleLeg != want; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 5*time.Second {
				t.Fatalf("want %v", want)
			}
		}
		sh(t, "ip link set swp1 down")
	}
	if !idle(&netlink.LinkAttrs{RawFlags: unix.IFF_UP | unix.IFF_RUNNING | unix.IFF_LOWER_UP, Slave: &netlink.BondSlave{State: netlink.BondStateBackup}}) {
		t.Error("a bond's backup is idle")
	}
}
