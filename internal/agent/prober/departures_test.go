package prober

import (
	"fmt"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/agent/engine"
	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/must"
	"dropsight/internal/rotation"
)

func TestAProbeThatWaitsForADeadRackMateIsNotHeld(t *testing.T) { checkNotHeld(t, true) }

func TestAProbeThatWaitsForADeadRackMateIsNotHeldBehindTBF(t *testing.T) {
	checkNotHeld(t, false, unvouched.Gateway{Direct: true})
}

// besideAMate opens the network of a host whose only live neighbour is four.Prev(). The script runs first.
func besideAMate(t *testing.T, whole bool, script string) *network {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("needs root, for network namespaces:", err)
	}
	must.Do(exec.Command("sh", "-ec", `ip link add eth0 up type veth peer swp0; ip link set swp0 up
		ip addr add 198.18.0.2/24 dev eth0; ip neigh add 198.18.0.1 lladdr 2:0:0:0:0:1 dev eth0;`+script).Run())
	l := must.Get(hostnet.Interfaces([]netip.Addr{four}))
	l.Egress.Whole = whole
	n := must.Get(openNetwork(Linux{}, l, defaultPorts))
	t.Cleanup(n.Close)
	return n
}

var defaultPorts = rotation.Ports{First: api.DefaultPort}

func probeTo(peer netip.Addr) wire.Outgoing {
	return wire.Outgoing{Tuple: defaultPorts.Slot(four, peer, 0).Tuple, TTL: wire.TTL, Payload: make([]byte, 64)}
}

func checkNotHeld(t *testing.T, whole bool, doubts ...unvouched.Gateway) {
	n := besideAMate(t, whole, "")
	var c engine.Check
	for range 2 { // the first reading turns the stamps on
		c = engine.Check{From: instant(clock.Mono()), Doubts: doubts}
		for _, mate := range []netip.Addr{four.Prev(), four.Next()} {
			must.Do(n.Send(probeTo(mate)))
		}
		if c.Held = n.Holding([]netip.Addr{four}, time.Millisecond); len(c.Held) == 0 {
			t.Fatal("no probe waits")
		}
		n.departures.watch(clock.Mono() + time.Second)
		n.departures.amend(&c, 0, clock.Mono())
	}
	if len(c.Held) > 0 || c.Outbound > 0 {
		t.Errorf("%+v", c)
	}
}

// A send that fails costs only its own train. One that the host accepts and keeps leaves the whole address in doubt.
func TestAProbeThatAFullQdiscRefusesIsNotHeld(t *testing.T) {
	for _, silently := range []bool{false, true} {
		t.Run(fmt.Sprint(silently), func(t *testing.T) {
			n := besideAMate(t, false, "tc qdisc add dev eth0 root handle 1: tbf rate 1gbit burst 64k limit 64k")
			n.departures.suspect(clock.Mono())
			n.departures.amend(&engine.Check{}, 1, clock.Mono())
			c := engine.Check{From: instant(clock.Mono())}
			must.Do(n.Send(probeTo(four.Prev())))
			full := "tc qdisc add dev eth0 parent 1:1 pfifo limit 0"
			if silently {
				full = "tc qdisc change dev eth0 root handle 1: tbf rate 8bit burst 200 limit 64k"
			}
			must.Do(exec.Command("sh", "-ec", full).Run())
			for range 3 {
				if err := n.Send(probeTo(four.Prev())); (err == nil) != silently {
					t.Fatalf("the send gave %v", err)
				}
			}
			must.Do(exec.Command("sh", "-ec", "tc qdisc replace dev eth0 parent 1:1 pfifo limit 9").Run())
			must.Do(n.Send(probeTo(four.Prev())))
			n.departures.watch(clock.Mono() + time.Second)
			n.departures.amend(&c, 3, clock.Mono())
			if len(c.Held) > 0 != silently || c.Outbound > 0 {
				t.Errorf("%+v", c)
			}
		})
	}
}

func TestIPsecsDiscardsConcernOnlyThePeersOfSendsThatReachedNoDevice(t *testing.T) {
	n := besideAMate(t, true, "ip neigh add 198.18.0.3 lladdr 2:0:0:0:0:3 dev eth0")
	if exec.Command("sh", "-ec", "ip xfrm policy add dst 198.18.0.3 dir out tmpl proto esp mode transport").Run() != nil {
		t.Skip("the kernel has no IPsec")
	}
	read := func(peers ...netip.Addr) string {
		c := engine.Check{From: instant(clock.Mono()), Unkeyed: true}
		for _, peer := range peers {
			must.Do(n.Send(probeTo(peer)))
		}
		n.departures.amend(&c, 0, clock.Mono())
		time.Sleep(time.Millisecond) // so that the next reading begins after these sends
		return fmt.Sprint(c.Unkeyed, c.UnkeyedTo)
	}
	got := []string{read(four.Prev()), read(four.Prev()), read(four.Prev(), four.Next()), read(four.Prev())}
	if want := []string{"true []", "false []", "true [198.18.0.3]", "false []"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
