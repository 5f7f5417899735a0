package hostnet

import (
	"fmt"
	"net/netip"
	"os"
	"testing"

	"dropsight/internal/agent/wire"
	"dropsight/internal/must"
)

func TestAPermanentEntryThatCameAndWentShows(t *testing.T) {
	eachFamily(t, func(t *testing.T, f addressing) {
		entry := fmt.Sprintf("ip neigh replace %s dev eth0 lladdr 2:0:0:0:0:", f.gateway)
		sh(t, fmt.Sprintf("ip route add %s via %s; %s1 nud reachable", f.far, f.gateway, entry))
		_, read := monitor(t, f.own, f.far)
		if sh(t, entry+"1 nud permanent"); read().Repinned {
			t.Error("the same address is taken for another")
		}
		if sh(t, entry+"7 nud permanent;"+entry+"1 nud reachable"); !read().Repinned || read().Repinned {
			t.Error("a wrong address does not show, or not just once")
		}
	})
}

func TestANewEthernetAddressShows(t *testing.T) {
	eachFamily(t, func(t *testing.T, f addressing) {
		_, read := monitor(t, f.own, f.far)
		if read().NewMAC {
			t.Error("the first is taken for new")
		}
		sh(t, "ip link set eth0 address 2:0:0:0:0:9")
		eventually(t, "the new address", func() bool { return read().NewMAC })
	})
}

func TestSendsThatIPsecDiscardsShow(t *testing.T) {
	if _, err := os.Stat("/proc/net/xfrm_stat"); err != nil {
		t.Skip("the kernel does not count them")
	}
	eachFamily(t, func(t *testing.T, f addressing) {
		sh(t, fmt.Sprintf("ip route add %s via %s", f.far, f.gateway))
		m, _ := monitor(t, f.own, f.far)
		sockets := must.Get(OpenSockets(must.Get(Interfaces([]netip.Addr{f.own})), ports))
		defer sockets.Close()
		for _, policy := range []bool{false, true} {
			if policy {
				sh(t, fmt.Sprintf("ip xfrm policy add dst %s dir out tmpl proto esp mode transport", f.far))
			}
			must.Do(sockets.Send(wire.Outgoing{Tuple: ports.Message(f.own, f.far, 0), TTL: wire.TTL, Payload: make([]byte, 64)}))
			if got := must.Get(m.Read(true, nil, nil)).Unkeyed; got != policy {
				t.Errorf("with a policy (%t): %t", policy, got)
			}
		}
	})
}
