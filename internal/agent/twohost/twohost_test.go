package twohost

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// TestMain puts this process ahead of other packages' tests, as the lab does with its agents. It holds both hosts,
// so when it waits for a CPU neither hears the other. They must take that for a standstill, and vouch for nothing.
func TestMain(m *testing.M) {
	const nice = -10
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads { // later ones inherit it
		if tid, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, tid, nice) // it takes root, as do the tests that need it
		}
	}
	m.Run()
}

// host is a thread in a network namespace of its own.
type host struct {
	t    *testing.T
	tid  int
	jobs chan func()
}

func newHost(t *testing.T) *host {
	h := &host{t: t, jobs: make(chan func())}
	ready := make(chan error)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine
		h.tid = unix.Gettid()
		ready <- unix.Unshare(unix.CLONE_NEWNET)
		for job := range h.jobs {
			job()
		}
	}()
	t.Cleanup(func() { close(h.jobs) })
	if err := <-ready; err != nil {
		t.Skipf("needs root, for network namespaces: %v", err)
	}
	return h
}

func (h *host) do(job func()) {
	done := make(chan struct{})
	h.jobs <- func() { job(); close(done) }
	<-done
}

func (h *host) sh(format string, args ...any) string {
	var out []byte
	var err error
	h.do(func() { out, err = exec.Command("sh", "-ec", fmt.Sprintf(format, args...)).CombinedOutput() })
	if err != nil {
		h.t.Fatalf("%v: %s", err, out)
	}
	return string(out)
}

// twoHosts joins a caller and a listener through a router, with offloads off so that rules see single probes.
func twoHosts(t *testing.T) (caller, router *host) {
	for _, tool := range []string{"ip", "nft", "ethtool"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs %s", tool)
		}
	}
	slog.SetDefault(slog.New(slog.DiscardHandler))
	caller, router, listener := newHost(t), newHost(t), newHost(t)
	router.sh("echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding")
	for i, h := range []*host{caller, listener} {
		const up = "ip link set lo up; ip link set %[2]s up; ip addr add 198.18.%[1]d.%[3]d/24 dev %[2]s; ip addr add fd00:%[1]d::%[3]d/64 dev %[2]s nodad; ethtool -K %[2]s tx off gso off tx-udp-segmentation off"
		router.sh("ip link add swp%d type veth peer eth0 netns %d", i, h.tid)
		router.sh(up, i, "swp"+strconv.Itoa(i), 1)
		h.sh(up, i, "eth0", 2)
		h.sh("ip route add default via 198.18.%[1]d.1; ip route add default via fd00:%[1]d::1", i)
	}
	listener.jobs <- func() {
		if err := Listen(t.Context(), DefaultPort, netip.Addr{}); err != nil {
			t.Error(err)
		}
	}
	time.Sleep(300 * time.Millisecond)
	return caller, router
}

func call(t *testing.T, caller *host, peer string, s Settings) (result *Result) {
	var err error
	caller.do(func() { result, err = Call(context.Background(), peer, DefaultPort, s, func(*Result) {}) })
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestLossAndFlipsMatchTheRoutersCounters(t *testing.T) {
	for peer, hop := range map[string]string{"198.18.1.2": "198.18.0.1", "fd00:1::2": "fd00::1"} {
		t.Run(peer, func(t *testing.T) {
			t.Parallel()
			caller, router := twoHosts(t)
			router.sh(`nft 'add table inet t; add chain inet t f {type filter hook forward priority 0;}
				add rule inet t f iif swp0 udp dport 5000 udp length 208 udp sport 4002 numgen random mod 100 0 counter drop
				add rule inet t f iif swp1 udp dport 5000 udp length 208 numgen random mod 500 0 counter @th,864,8 set @th,864,8 ^ 0x10'`)
			r := call(t, caller, peer, Settings{
				Rate: 5000, Size: 200, MTU: 1500, DSCP: 8, Count: 10001,
				Src: rotation.Range{First: 4000, Count: 4, Stride: 1}, Dst: rotation.Range{First: 5000, Count: 1, Stride: 1},
			})
			counters := regexp.MustCompile(`packets (\d+)`).FindAllStringSubmatch(router.sh("nft list ruleset"), -1)
			dropped, _ := strconv.Atoi(counters[0][1])
			flipped, _ := strconv.Atoi(counters[1][1])

			if c := r.Out.Counters; c.Sent != 10001 || c.Lost == 0 || int(c.Lost+c.Unknown) != dropped || c.Corrupt != 0 {
				t.Errorf("the router dropped %d; out %+v", dropped, c)
			}
			if got := r.Out.Tuples; len(got) != 1 || got[0].SrcPort != 4002 || hopsText(got[0].Hops) != hop {
				t.Errorf("harmed five-tuples: %+v", got)
			}
			for _, f := range r.In.Flips {
				if flipped -= f.Count; f != (api.Flip{Layer: "payload", Offset: 100, Bit: 4, Value: f.Value, Count: f.Count}) {
					t.Errorf("wrong flip %+v", f)
				}
			}
			if flipped != 0 || r.In.Counters.Lost != 0 || r.Clean() {
				t.Errorf("%d flips are not reported; in %+v", flipped, r.In.Counters)
			}
		})
	}
}

func TestHostDropsAreNotLoss(t *testing.T) {
	for name, trouble := range map[string]string{
		"shaper":           "tc qdisc add dev eth0 root tbf rate 3mbit burst 8k limit 8k",
		"output firewall":  "nft 'add table inet t; add chain inet t o {type filter hook output priority 0;}; add rule inet t o meta l4proto udp numgen random mod 10 0 drop'",
		"ingress firewall": "nft 'add table netdev t; add chain netdev t i {type filter hook ingress device eth0 priority 0;}; add rule netdev t i meta l4proto udp drop'",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			caller, _ := twoHosts(t)
			caller.sh("%s", trouble)
			r := call(t, caller, "198.18.1.2", Settings{Rate: 5000, MTU: 1500, Duration: time.Second})
			labelled := len(r.Host) > 0 && r.Host[0].Cause == api.SendDrops
			if r.Out.Counters.Lost+r.In.Counters.Lost > 0 || r.In.Counters.Received == 0 || labelled != (name != "ingress firewall") {
				t.Errorf("got %+v", r)
			}
		})
	}
}

func TestAnInterfaceThatBouncesIsNotLoss(t *testing.T) {
	t.Parallel()
	caller, _ := twoHosts(t)
	caller.sh("(sleep 3; ip link set eth0 down; sleep 0.3; ip link set eth0 up; ip route add default via 198.18.0.1) >/dev/null 2>&1 &")
	r := call(t, caller, "198.18.1.2", Settings{Rate: 5000, MTU: 1500, Duration: 3 * time.Second})
	if r.Out.Counters.Lost+r.In.Counters.Lost > 0 || r.In.Counters.HostSide == 0 || !r.had(r.In.To, api.InterfaceDown) {
		t.Errorf("got %+v", r)
	}
}

func TestBadSettingsAreRefusedAtOnce(t *testing.T) {
	for want, s := range map[string]Settings{
		"rate": {Rate: 2e6, MTU: 1500}, "size": {Rate: 10, MTU: 1500, Size: 1473}, "MTU": {Rate: 10, MTU: 100},
	} {
		if _, err := Call(t.Context(), "127.0.0.1", 0, s, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", want, err)
		}
	}
}
