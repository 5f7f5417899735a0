package bgp

import (
	"testing"
	"time"
)

// srv112 is in another subnet than its rack-mates, so their traffic goes up to leaf11 and back.
func TestTwoSubnetsOnALayer2Leaf(t *testing.T) {
	sandbox(t, func(s *shell) {
		l := twoTier
		l.access = true
		f := newFabric(s, l)
		f.run("leaf11", "ip addr add 198.18.111.1/24 dev br0")
		f.run("srv112", "ip addr flush dev eth0; ip addr add 198.18.111.12/24 dev eth0; ip route add 198.18.0.0/15 via 198.18.111.1")
		deploy(f).faults(light, 5*time.Second, lists, [2]string{"acc11", "leaf11"}, [2]string{"leaf11", "acc11"}, [2]string{"acc11", "srv112"})
	})
}

// leaf11 and leaf12 are an MLAG pair, and srv111 has a leg to each, of which leaf12's is down. A bridge stands in for its bond.
func TestMLAGWithALegDown(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := newFabric(s, twoTier)
		f.addCable("leaf11", "leaf12", "", "")
		f.addCable("srv111", "leaf12", f.address("srv111"), "leaf11")
		for _, end := range []string{"leaf11", "srv111"} {
			f.run("", "ip -n %s link add %s up type veth peer name %s netns leaf12", end, f.port(end, "leaf12"), f.port("leaf12", end))
			f.run("leaf12", "ip link set %s master br0 up", f.port("leaf12", end))
		}
		f.run("leaf11", "ip link set %s master br0; ip addr add 198.18.12.2/24 dev br0", f.port("leaf11", "leaf12"))
		f.run("leaf12", "ip addr add 198.18.11.2/24 dev br0")
		f.run("srv111", `ip addr flush dev eth0; ip link add bond0 up type bridge
			for leg in eth0 eth1; do ip link set $leg master bond0; bridge link set dev $leg isolated on; done
			ip addr add %s/24 dev bond0; ip route add 198.18.0.0/15 via 198.18.11.1`, f.address("srv111"))
		f.importTopology("--hosts ^srv")
		f.run("", "grep -q ^srv111,host,bond0 %s", f.path("topology.csv"))
		f.run("leaf12", "ip link set %s down", f.port("leaf12", "srv111"))
		fleet := install(f).rollOut()
		f.step("the peer link", func() {
			w, peerLink := fleet.watch(), f.link("leaf12", "leaf11")
			repair := f.drop("leaf12", "leaf11", light)
			w.await(promised, "the peer link is named", names(peerLink), fleet.pager.paged)
			repair()
			w.judge(lists(peerLink), 1)
		})
		fleet.faults(light, 5*time.Second, lists, [2]string{"leaf11", "srv111"}, [2]string{"srv111", "leaf11"}, [2]string{"leaf11", "srv113"})
	})
}
