package hostnet

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"

	"dropsight/internal/agent/wire"
	"dropsight/internal/must"
)

// addressing is a host on eth0, whose cable ends at swp0.
type addressing struct {
	length                  string
	own, gateway, mate, far netip.Addr
}

func eachFamily(t *testing.T, test func(*testing.T, addressing)) {
	ip := netip.MustParseAddr
	for _, f := range []addressing{
		{"24", own, ip("198.18.0.1"), ip("198.18.0.3"), farPeer},
		{"64 nodad", ip("fd00::2"), ip("fd00::1"), ip("fd00::3"), ip("fd01::1")},
	} {
		t.Run(f.own.String(), func(t *testing.T) {
			isolate(t)
			sh(t, fmt.Sprintf(`ip link set lo up; ip link add eth0 index 9 up type veth peer swp0; ip link set swp0 up
				ip addr add %s/%s dev eth0`, f.own, f.length))
			test(t, f)
		})
	}
}

func monitor(t *testing.T, src netip.Addr, peers ...netip.Addr) (*Monitor, func(...Sighting) Reading) {
	m, _, err := OpenMonitor([]netip.Addr{src})
	must.Do(err)
	t.Cleanup(m.Close)
	m.SetTraffic(Traffic{Peers: map[netip.Addr][]netip.Addr{src: peers}})
	read := func(seen ...Sighting) Reading { return must.Get(m.Read(false, seen, NothingHeld)) }
	read()
	return m, read
}

func TestAPeersOwnEntryCanBeInDoubt(t *testing.T) {
	eachFamily(t, func(t *testing.T, f addressing) {
		sh(t, fmt.Sprintf("ip route add %s dev eth0", f.far))
		_, read := monitor(t, f.own, f.mate, f.far)
		for _, peer := range []netip.Addr{f.mate, f.far} {
			for _, step := range []struct {
				entry   string
				doubted bool
			}{
				{"lladdr 2:0:0:0:0:1 nud reachable", false}, {"nud failed", true},
				{"lladdr 2:0:0:0:0:7 nud permanent", true}, {"lladdr 2:0:0:0:0:1 nud permanent", false},
			} {
				sh(t, fmt.Sprintf("ip neigh replace %s dev eth0 %s", peer, step.entry))
				r := read(Sighting{src: peer, tap: 9, mac: [6]byte{2, 0, 0, 0, 0, 1}})
				if r.Gateway != "" || len(r.Doubts) > 0 != step.doubted || step.doubted && r.Doubts[0].Peers[0] != peer {
					t.Errorf("%s %s: %q, and doubts %v", peer, step.entry, r.Gateway, r.Doubts)
				}
			}
		}
	})
}

// Its verdict would otherwise be given only when the second fails, from the loss that it has itself caused.
func TestAGatewayIsInDoubtAtOnceBesideOneThatAnswers(t *testing.T) {
	eachFamily(t, func(t *testing.T, f addressing) {
		sh(t, fmt.Sprintf(`ip route add %s nexthop via %s nexthop via %s
			for a in %[2]s %[3]s; do ip neigh add $a dev eth0 lladdr 2:0:0:0:0:1 nud reachable; done`, f.far, f.gateway, f.mate))
		_, read := monitor(t, f.own, f.far)
		sh(t, fmt.Sprintf("ip neigh replace %s dev eth0 nud failed", f.gateway))
		if r := read(); r.Gateway != "" || len(r.Doubts) != 1 {
			t.Errorf("%q, and doubts %v", r.Gateway, r.Doubts)
		}
	})
}

func TestARouteThatReturnsUnannouncedIsFound(t *testing.T) {
	eachFamily(t, func(t *testing.T, f addressing) {
		m, read := monitor(t, f.own, f.far)
		m.changes.close()
		m.changes.pending.Store(false)
		if len(read().Wrong) == 0 {
			t.Fatal("it has a route")
		}
		sh(t, fmt.Sprintf("ip route add default via %s", f.gateway))
		eventually(t, "the route", func() bool { return len(read().Wrong) == 0 })
	})
}

func TestARedirectIsFoundOnceAcksAreLate(t *testing.T) {
	isolate(t)
	second := netip.MustParseAddr("198.18.0.9")
	// The message comes from the host itself, so its route has the host as the gateway.
	sh(t, oneNIC+`; ip addr add 198.18.0.1/32 dev eth0; ip neigh add 198.18.0.9 lladdr 2:0:0:0:0:9 nud reachable dev eth0
		sysctl -qw net.ipv4.ip_forward=0 net.ipv4.conf.all.accept_redirects=1 net.ipv4.conf.eth0.shared_media=1`)
	m, read := monitor(t, own, farPeer)
	quoted := ipv4.Header{Version: 4, Len: 20, TotalLen: 28, TTL: 64, Protocol: 1, Src: own.AsSlice(), Dst: farPeer.AsSlice()}
	body := slices.Concat(second.AsSlice(), must.Get(quoted.Marshal()), make([]byte, 8))
	message := icmp.Message{Type: ipv4.ICMPTypeRedirect, Code: 1, Body: &icmp.RawBody{Data: body}}
	conn := must.Get(net.ListenPacket("ip4:icmp", "198.18.0.1"))
	defer conn.Close()
	must.Get(conn.WriteTo(must.Get(message.Marshal(nil)), &net.IPAddr{IP: own.AsSlice()}))
	eventually(t, "the redirect", func() bool { return m.redirect(Pair{own, farPeer}).addr == second })
	sh(t, "ip neigh replace 198.18.0.9 nud failed dev eth0")
	m.Suspect([]Pair{{own, farPeer}})
	eventually(t, "the silent router", func() bool { return read().Gateway != "" })
}

func TestABurstOfOthersRoutesIsNoFlap(t *testing.T) {
	isolate(t)
	sh(t, oneNIC)
	m, read := monitor(t, own, farPeer)
	m.changes.routes.mu.Lock() // the listener falls behind
	sh(t, `for i in $(seq 5000); do echo "route add 10.$((i / 256)).$((i % 256)).0/24 via 198.18.0.1"; done | ip -batch -`)
	m.changes.routes.mu.Unlock()
	eventually(t, "the overflow", func() bool {
		r := read()
		if r.Flapped {
			t.Error("it flapped")
		}
		return r.Unread
	})
}

func TestAContainersInterfaceIsNotUnderARoutedAddress(t *testing.T) {
	eachFamily(t, func(t *testing.T, f addressing) {
		src := f.far.Next()
		sh(t, fmt.Sprintf(`ip addr add %s dev lo nodad 2>/dev/null; ip route add default via %s
			ip link add pod0 up type veth peer in0; ip route add 10.9.0.0/24 via 192.0.2.2 onlink dev pod0`, src, f.gateway))
		_, read := monitor(t, src, f.far)
		if devices := read().Layout.Devices; len(devices) != 1 || devices[0].Name != "eth0" {
			t.Errorf("%+v", devices)
		}
	})
}

func TestEachAddressHasItsOwnMTUAndItsOwnHeldProbes(t *testing.T) {
	isolate(t)
	sh(t, oneNIC+"; ip link add eth1 mtu 1280 up type veth peer swp1; ip link set swp1 up; ip addr add 198.18.1.2/24 dev eth1")
	second := netip.MustParseAddr("198.18.1.2")
	both := []netip.Addr{own, second}
	l := must.Get(Interfaces(both))
	if l.MTUOf(own) != 1500 || l.MTUOf(second) != 1280 {
		t.Errorf("the MTUs are %d and %d", l.MTUOf(own), l.MTUOf(second))
	}
	s := must.Get(OpenSockets(l, ports))
	defer s.Close()
	must.Do(s.Send(wire.Outgoing{Tuple: ports.Slot(second, second.Next(), 0).Tuple, TTL: wire.TTL, Payload: make([]byte, 64)}))
	if held := s.Holding(both, time.Millisecond); !slices.Equal(held, both[1:]) {
		t.Errorf("held: %v", held)
	}
}

func TestANeighbourThatAsksInVainIsNoticed(t *testing.T) {
	eachFamily(t, func(t *testing.T, f addressing) {
		sh(t, fmt.Sprintf(`ip route add default via %s; ip addr add %s/%s dev swp0
			sysctl -qw net.ipv4.neigh.swp0.retrans_time_ms=50 net.ipv6.neigh.swp0.retrans_time_ms=50
			sysctl -qw net.ipv4.neigh.swp0.mcast_solicit=1000 net.ipv6.neigh.swp0.mcast_solicit=1000
			nft 'add table ip6 t; add chain ip6 t i {type filter hook input priority 0; policy drop;}'`, f.gateway, f.mate, f.length))
		m, read := monitor(t, f.own, f.far)
		m.Suspect([]Pair{{f.own, f.far}})
		sh(t, fmt.Sprintf("ip neigh replace %s dev swp0 use", f.own))
		eventually(t, "the requests", func() bool { return slices.Contains(read().Solicited, f.own) })
		time.Sleep(100 * time.Millisecond)
		if r := read(Sighting{dst: f.own, routed: true}); len(r.Solicited) > 0 {
			t.Error("they count though the router delivers")
		}
	})
}

// The kernel then makes entries with the host's own Ethernet address, and does not announce them.
func TestAGatewayIsInDoubtOnceARPIsTurnedOff(t *testing.T) {
	eachFamily(t, func(t *testing.T, f addressing) {
		sh(t, fmt.Sprintf(`ip route add %s via %s
			ip neigh add %[2]s dev eth0 lladdr 2:0:0:0:0:1 nud reachable`, f.far, f.gateway))
		_, read := monitor(t, f.own, f.far)
		probe := Sighting{src: f.far, tap: 9, routed: true, mac: [6]byte{2, 0, 0, 0, 0, 1}}
		if r := read(probe); len(r.Doubts) > 0 {
			t.Fatalf("with ARP it has the doubts %v", r.Doubts)
		}
		sh(t, "ip link set eth0 arp off")
		read(probe)
		conn := must.Get(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(f.far, 9))))
		defer conn.Close()
		must.Get(conn.Write([]byte{0}))
		if r := read(probe); len(r.Doubts) != 1 || !r.Doubts[0].Pinned {
			t.Errorf("without ARP it has the doubts %v", r.Doubts)
		}
	})
}

func TestAFlushedEntryOfAPeerIsNotInDoubt(t *testing.T) {
	eachFamily(t, func(t *testing.T, f addressing) {
		sh(t, fmt.Sprintf("ip neigh add %s dev eth0 lladdr 2:0:0:0:0:1 nud reachable", f.mate))
		_, read := monitor(t, f.own, f.mate)
		sh(t, "ip neigh flush dev eth0")
		if r := read(); len(r.Doubts) > 0 {
			t.Errorf("it has the doubts %v", r.Doubts)
		}
		conn := must.Get(net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(f.mate, 9))))
		defer conn.Close()
		must.Get(conn.Write([]byte{0}))
		if r := read(); len(r.Doubts) != 1 {
			t.Errorf("once it asks in vain, it has the doubts %v", r.Doubts)
		}
	})
}
