package hostnet

import (
	"fmt"
	"testing"
)

func TestOnlyChangesThatCanMoveAProbeAreAFlap(t *testing.T) {
	const setUp = oneNIC + `; ip link add pod0 up type veth peer in0; ip link set in0 up
		ip addr add 192.0.2.1/24 dev pod0; echo 0 >/proc/sys/net/ipv4/nexthop_compat_mode
		ip nexthop add id 1 via 198.18.0.1 dev eth0; ip nexthop add id 2 via 198.18.0.3 dev eth0
		ip nexthop add id 3 group 1/2; ip route add 198.19.0.0/16 nhid 3 metric 10
		ip rule add from 198.18.0.2 table 5; ip rule add from 192.0.2.2 table 6`
	comesAndGoes := func(kind, what string) [2]string {
		return [2]string{kind + " add " + what, kind + " del " + what}
	}
	replaced := func(id, first, second string) [2]string {
		return [2]string{"nexthop replace id " + id + " " + first, "nexthop replace id " + id + " " + second}
	}
	for steps, flap := range map[[2]string]bool{
		replaced("7", "via 192.0.2.2 dev pod0", "via 192.0.2.3 dev pod0"):   false,
		replaced("2", "via 198.18.0.9 dev eth0", "via 198.18.0.3 dev eth0"): true,
		replaced("3", "group 1", "group 1/2"):                               true,

		comesAndGoes("route", "blackhole default table 6"):         false,
		comesAndGoes("route", "blackhole default table 5"):         true,
		comesAndGoes("route", "blackhole 198.0.0.0/8"):             false,
		comesAndGoes("route", "blackhole 198.19.0.0/17"):           true,
		comesAndGoes("route", "blackhole 198.19.0.0/16 metric 11"): false,
		comesAndGoes("route", "blackhole 198.19.0.0/16 metric 9"):  true,
		comesAndGoes("rule", "from 192.0.2.3 blackhole"):           false,
		comesAndGoes("rule", "not from 192.0.2.3 blackhole"):       true,
		comesAndGoes("rule", "to 192.0.2.3 blackhole"):             false,
		comesAndGoes("rule", "fwmark 4 blackhole"):                 false,
		comesAndGoes("rule", "iif pod0 blackhole"):                 false,
		comesAndGoes("rule", "iif lo blackhole"):                   true,
		comesAndGoes("rule", "ipproto tcp blackhole"):              false,
		comesAndGoes("rule", "ipproto udp blackhole"):              true,
	} {
		t.Run(steps[0], func(t *testing.T) {
			t.Parallel()
			isolate(t)
			sh(t, setUp)
			_, read := probing(t)
			sh(t, fmt.Sprintf("ip %s; sleep 0.2; ip %s; sleep 0.05", steps[0], steps[1]))
			if flap {
				eventually(t, "the flap", func() bool { return read().Flapped })
			} else if read().Flapped {
				t.Error("the host does not vouch")
			}
		})
	}
}
