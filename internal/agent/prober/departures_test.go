package prober

import (
	"net/netip"
	"os/exec"
	"runtime"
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

func checkNotHeld(t *testing.T, whole bool, doubts ...unvouched.Gateway) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("needs root, for network namespaces:", err)
	}
	must.Do(exec.Command("sh", "-ec", `ip link add eth0 up type veth peer swp0; ip link set swp0 up
		ip addr add 198.18.0.2/24 dev eth0; ip neigh add 198.18.0.1 lladdr 2:0:0:0:0:1 dev eth0`).Run())
	l, ports := must.Get(hostnet.Interfaces([]netip.Addr{four})), rotation.Ports{First: api.DefaultPort}
	l.Egress.Whole = whole
	n := must.Get(openNetwork(Linux{}, l, ports))
	defer n.Close()
	var c engine.Check
	for range 2 { // the first reading turns the stamps on
		c = engine.Check{From: instant(clock.Mono()), Doubts: doubts}
		for _, mate := range []netip.Addr{four.Prev(), four.Next()} {
			must.Do(n.Send(wire.Outgoing{Tuple: ports.Slot(four, mate, 0).Tuple, TTL: wire.TTL, Payload: make([]byte, 64)}))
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
