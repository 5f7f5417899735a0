package hostnet

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/must"
)

const onBridge = `ip link add br0 up type bridge; ip link add eth0 up master br0 type veth peer swp0; ip link set swp0 up
	ip addr add 198.18.0.2/24 dev br0; ip addr add fd00::2/64 dev br0 nodad`

func TestTheWayOut(t *testing.T) {
	const divert = "ip link add ifb9 up type ifb; tc qdisc add dev eth0 root handle 1: htb; tc filter add dev eth0 parent 1: u32 match u32 0 0 action mirred egress redirect dev ifb9"
	for name, c := range map[string]struct {
		before, change string
		want           Egress
	}{
		"a qdisc that keeps trains whole": {oneNIC, "tc qdisc add dev eth0 root pfifo", Egress{Whole: true}},
		"a child that splits them":        {oneNIC, "tc qdisc add dev eth0 root handle 1: htb; tc class add dev eth0 parent 1: classid 1:1 htb rate 1mbit; tc qdisc add dev eth0 parent 1:1 tbf rate 1mbit burst 3k limit 9k", Egress{}},
		"an ifb":                          {oneNIC, divert, Egress{Silent: "a tc filter on eth0", Diverted: true}},
		"a bridge":                        {onBridge, "", Egress{Silent: "the firewall of the bridge br0", Whole: true}},
		"a bridge that splits them":       {onBridge, "ethtool -K br0 tx-udp-segmentation off", Egress{Silent: "the firewall of the bridge br0"}},
	} {
		t.Run(name, func(t *testing.T) {
			isolate(t)
			sh(t, c.before)
			read := watch(t, own)
			sh(t, c.change)
			for began := time.Now(); read().Layout.Egress != c.want; time.Sleep(10 * time.Millisecond) {
				if time.Since(began) > 5*time.Second {
					t.Fatalf("got %+v", read().Layout.Egress)
				}
			}
		})
	}
}

func TestOnlySendsThatWereDroppedAreMissing(t *testing.T) {
	for _, f := range []struct{ own, peer, silent string }{{"198.18.0.2", "198.18.0.1", "198.18.0.9"}, {"fd00::2", "fd00::1", "fd00::9"}} {
		t.Run(f.own, func(t *testing.T) {
			isolate(t)
			src, peer := netip.MustParseAddr(f.own), netip.MustParseAddr(f.peer)
			sh(t, fmt.Sprintf(`%s; ip neigh add %s lladdr 2:0:0:0:0:1 dev br0
				nft 'add table bridge t; add chain bridge t o {type filter hook output priority 0;}; add rule bridge t o meta l4proto udp numgen inc mod 10 3 drop'`, onBridge, peer))
			s := must.Get(OpenSockets(must.Get(Interfaces([]netip.Addr{src})), ports))
			defer s.Close()
			d := must.Get(s.WatchDepartures())
			defer d.Close()
			for i := range uint32(200) {
				dst := peer
				if i%2 == 1 {
					dst = netip.MustParseAddr(f.silent) // it answers no ARP, which is not the host's doing
				}
				must.Do(s.Send(wire.Outgoing{Tuple: ports.Slot(src, dst, i%7).Tuple, TTL: wire.TTL, Payload: make([]byte, 640), Segment: 64}))
				d.Sent(0)
			}
			if early, missing := d.Missing(time.Second, 0), d.Missing(time.Second, time.Second); len(early) != 0 || len(missing) != 10 || !d.Works() {
				t.Errorf("%d are missing at once and %d later; works %v", len(early), len(missing), d.Works())
			}
		})
	}
}
