package hostnet

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/must"
)

func TestAGatewayThatFallsSilentOrIsPinnedElsewhereIsInDoubt(t *testing.T) {
	for _, f := range []struct{ addr, length, gateway, peer string }{
		{"198.18.0.2", "24", "198.18.0.1", "198.19.0.1"}, {"fd00::2", "64 nodad", "fd00::1", "fd01::1"},
	} {
		t.Run(f.addr, func(t *testing.T) {
			isolate(t)
			sh(t, fmt.Sprintf(`ip link add eth0 index 9 up type veth peer swp0; ip link set swp0 up
				ip addr add %s/%s dev eth0; ip route add default via %s`, f.addr, f.length, f.gateway))
			src := netip.MustParseAddr(f.addr)
			m, _, err := OpenMonitor([]netip.Addr{src})
			must.Do(err)
			defer m.Close()
			m.SetTraffic(Traffic{Peers: map[netip.Addr][]netip.Addr{src: {netip.MustParseAddr(f.peer)}}})
			arrival := []Sighting{{tap: 9, routed: true, mac: [6]byte{2, 0, 0, 0, 0, 1}}}
			for _, step := range []struct{ entry, want string }{
				{"lladdr 2:0:0:0:0:1 nud reachable", ""},
				{"nud failed", "answers no ARP"},
				{"lladdr 2:0:0:0:0:1 nud reachable", ""},
				{"lladdr 2:0:0:0:0:7 nud reachable", "answers as 02:00:00:00:00:07"},
				{"lladdr 2:0:0:0:0:7 nud permanent", "probes arrive from 02:00:00:00:00:01"},
				{"lladdr 2:0:0:0:0:1 nud permanent", ""},
			} {
				sh(t, "ip neigh replace "+f.gateway+" dev eth0 "+step.entry)
				r := must.Get(m.Read(false, arrival, nil))
				if r.Gateway != "" || len(r.Doubts) > 0 != (step.want != "") || !strings.Contains(fmt.Sprint(r.Doubts), step.want) {
					t.Errorf("with %q: %q, and doubts %v", step.entry, r.Gateway, r.Doubts)
				}
			}
		})
	}
}

func TestAReplacedSwitchOutdatesItsAddress(t *testing.T) {
	rs, now := routers{}, time.Now()
	old, other := Sighting{tap: 1, mac: [6]byte{2}}, Sighting{tap: 1, mac: [6]byte{4}}
	rs.note(old, now)
	for _, after := range []time.Duration{time.Millisecond, 2 * time.Second} {
		rs.note(other, now.Add(after))
		if got := rs.insteadOf(old.mac[:], []int{1}); got != nil != (after > time.Second) {
			t.Errorf("after %v: %v", after, got)
		}
	}
}

func TestANICsTroubleIsOnlyItsOwnAddresses(t *testing.T) {
	isolate(t)
	sh(t, oneNIC+`; ip neigh add 198.18.0.1 lladdr 2:0:0:0:0:1 dev eth0
		ip link add eth1 up type veth peer swp1; ip link set swp1 up; ip addr add 198.18.1.2/24 dev eth1
		ip route add default via 198.18.1.1 metric 1; ip neigh add 198.18.1.1 nud incomplete dev eth1`)
	second := []netip.Addr{netip.MustParseAddr("198.18.1.2")}
	m, _, err := OpenMonitor([]netip.Addr{own, second[0]})
	must.Do(err)
	defer m.Close()
	m.SetTraffic(Traffic{Peers: map[netip.Addr][]netip.Addr{own: {farPeer}, second[0]: {farPeer}}})
	r := must.Get(m.Read(true, nil, nil))
	if !slices.Equal(r.GatewayOf, second) {
		t.Errorf("%q is the gateway of %v", r.Gateway, r.GatewayOf)
	}
	sh(t, "ip link set eth1 down")
	eventually(t, "the outage of eth1 alone", func() bool {
		r = must.Get(m.Read(true, nil, nil))
		return r.Outages > 0 && slices.Equal(r.Troubled, second)
	})
}
