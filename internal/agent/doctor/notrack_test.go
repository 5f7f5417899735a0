package doctor

import (
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/must"
)

const (
	notrackRules = "../../../deploy/notrack.nft"
	statefulRule = "add table inet f; add chain inet f c { type filter hook input priority 0; }; add rule inet f c ct state established accept"
)

func nft(t *testing.T, args ...string) string {
	out, err := exec.Command("nft", args...).CombinedOutput()
	if err != nil {
		t.Fatalf("nft %v: %v: %s", args, err, out)
	}
	return string(out)
}

func needNft(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip("needs nft")
	}
	isolate(t)
}

// NAT works only on tracked packets. These rules see forwarded ones at the same hook as those that arrive over loopback.
func TestShippedRulesLeaveOtherFlowsOnTheProbePortsTracked(t *testing.T) {
	needNft(t)
	nft(t, "-f", notrackRules)
	nft(t, `add table inet f; add counter inet f tracked; add chain inet f c { type filter hook input priority 0; }
		add rule inet f c meta l4proto udp ct state new,established counter name tracked`)
	own := netip.MustParseAddr("127.0.0.1")
	sockets := must.Get(hostnet.OpenSockets(must.Get(hostnet.Interfaces([]netip.Addr{own})), ports))
	defer sockets.Close()
	slot := ports.Slot(own, own, 0)
	sink := must.Get(net.ListenUDP("udp4", &net.UDPAddr{Port: int(slot.Tuple.DstPort)}))
	defer sink.Close()
	send := func(out wire.Outgoing) {
		must.Do(sockets.Send(out))
		must.Do(sink.SetReadDeadline(time.Now().Add(5 * time.Second)))
		must.Get(sink.Read(make([]byte, 1)))
	}

	train := wire.Train(nil, &wire.Header{Count: 2, Size: wire.MinSize}, &slot, new(api.ProbeKey))
	send(wire.Outgoing{Tuple: slot.Tuple, TTL: wire.TTL, Payload: train[:wire.MinSize]})
	send(wire.Outgoing{Tuple: slot.Tuple, TTL: wire.TTL, Payload: train[wire.MinSize:]})
	send(wire.TraceProbe(slot.Tuple, 0, wire.MaxDistance))
	if got := nft(t, "list counter inet f tracked"); !strings.Contains(got, "packets 0 ") {
		t.Errorf("probes are tracked: %s", got)
	}
	for _, payload := range []string{"x", "\x80" + strings.Repeat("r", 171), strings.Repeat("\x02", 100)} {
		send(wire.Outgoing{Tuple: slot.Tuple, TTL: wire.TTL, Payload: []byte(payload)})
	}
	if got := nft(t, "list counter inet f tracked"); !strings.Contains(got, "packets 3 ") {
		t.Errorf("of 3 other packets: %s", got)
	}
}

func TestRulesAreLoadedWhereConnectionsAreTrackedAndAgainAfterAFlush(t *testing.T) {
	needNft(t)
	loaded := func() bool { return strings.Contains(nft(t, "list tables"), "dropsight") }
	await := func(want bool, when string) {
		for began := time.Now(); loaded() != want; time.Sleep(20 * time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Fatalf("%s: loaded is %v", when, !want)
			}
		}
	}
	nft(t, "-f", notrackRules)
	keeper := exec.Command("../../../deploy/notrack.sh", notrackRules, "0.02")
	must.Do(keeper.Start())
	defer func() { _ = keeper.Process.Kill() }() // it has ended, unless the test failed
	await(false, "at the start")
	if time.Sleep(300 * time.Millisecond); loaded() {
		t.Error("loaded on a host that tracks nothing")
	}
	for _, when := range []string{"with a stateful firewall", "after its reload"} {
		nft(t, "flush ruleset; "+statefulRule)
		checkConntrack(ports) // which makes connections
		await(true, when)
		expect(t, checkConntrack(ports), OK, "not tracked")
	}
	must.Do(keeper.Process.Signal(syscall.SIGTERM))
	if err := keeper.Wait(); loaded() {
		t.Errorf("still loaded after its end: %v", err)
	}
}
