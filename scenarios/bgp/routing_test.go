package bgp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
)

func TestBlackHoles(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := deploy(newFabric(s, threeTier))
		for _, hole := range []struct {
			name, at string
			open     func(at string) (repair func())
		}{
			{"a leaf null-routes a rack", "leaf11", func(at string) func() { return f.route(at, "blackhole 198.18.22.0/24") }},
			{"a spine null-routes a host", "spine21", func(at string) func() { return f.route(at, "blackhole %s", f.address("srv312")) }},
			{"an agg drops a rack after the TTL check", "agg23", func(at string) func() { return f.filter(at, "ip", "forward", "ip daddr 198.18.21.0/24 drop") }},
			{"a spine loops a rack", "spine12", func(at string) func() { return f.route(at, "198.18.32.0/24 %s", f.via(at, "agg21")) }},
			{"a spine drops some address pairs", "spine32", func(at string) func() {
				return f.filter(at, "ip", "forward", "jhash ip saddr . ip daddr mod 16 seed 1 == 3 drop")
			}},
			{"an agg drops one ECMP bucket", "agg12", func(at string) func() {
				return f.filter(at, "ip", "forward", "jhash ip saddr . ip daddr . udp sport . udp dport mod 64 seed 1 == 3 drop")
			}},
		} {
			f.step(hole.name, func() {
				w := f.watch()
				repair := hole.open(hole.at)
				w.await(promised, "a page that involves "+hole.at, involves(hole.at), f.pager.paged)
				if !strings.Contains(hole.name, "bucket") {
					w.await(promised+time.Second, "who cannot reach whom", func(found api.Finding) bool { return len(found.Unreachable) > 0 })
				}
				repair()
				w.judge(involves(hole.at), 1)
			})
		}
	})
}

func TestAHostsOwnRoute(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := deploy(newFabric(s, threeTier))
		for _, wrong := range []struct{ name, host, do, undo string }{
			{"to a gateway that answers no ARP", "srv121", "add 198.18.22.0/24 via 198.18.12.99", "del 198.18.22.0/24"},
			{"out of the management port", "srv221", "replace 198.18.0.0/15 metric 100 via " + management, "replace 198.18.0.0/15 metric 100 via 198.18.22.1"},
		} {
			f.step(wrong.name, func() {
				w := f.watch()
				remove := f.change(wrong.host, "ip route "+wrong.do, "ip route "+wrong.undo)
				w.await(20*time.Second, "the host is named", func(found api.Finding) bool { return found.Host == wrong.host })
				time.Sleep(time.Until(w.began.Add(20 * time.Second)))
				remove()
				w.judge(nothing, 1)
			})
		}
	})
}

func TestReroutes(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := deploy(newFabric(s, threeTier))
		for _, cable := range []struct {
			a, b         string
			noticedAfter time.Duration
		}{{"agg13", "leaf12", 300 * time.Millisecond}, {"spine32", "agg23", 500 * time.Millisecond}, {"leaf32", "agg32", 900 * time.Millisecond}} {
			f.step("cable "+cable.a+"-"+cable.b, func() {
				w := f.watch()
				replace := f.pull(cable.a, cable.b, cable.noticedAfter)
				time.Sleep(aftermath)
				replace()
				f.converge()
				pulled := either(lists(f.link(cable.a, cable.b)), lists(f.link(cable.b, cable.a)))
				if w.judge(pulled, 0); len(w.findings(pulled)) > 1 {
					f.Error("more than one finding for the cable")
				}
				for _, found := range w.findings(pulled) {
					if s := found.Suspects; len(s) == 2 && s[0].FromDevice == s[1].ToDevice && found.Link == nil {
						f.Errorf("a cable without a link: %s", describe(found))
					}
				}
			})
		}
		for _, leaf := range []string{"leaf21", "leaf31"} {
			f.step("FRR restarts on "+leaf, func() {
				w := f.watch()
				f.stopFRR(leaf)
				time.Sleep(time.Second)
				f.startFRR(leaf)
				f.converge()
				time.Sleep(aftermath)
				w.judge(func(found api.Finding) bool { return found.Device == leaf }, 1)
			})
		}
	})
}

// A cable that dies one way first is as briefly dead as one that is pulled, and should page as little.
func TestCableThatDiesOneWayFirst(t *testing.T) {
	sandbox(t, func(s *shell) {
		const a, b = "agg13", "leaf12"
		f := deploy(newFabric(s, threeTier))
		w := f.watch()
		mend := f.drop(a, b, "")
		time.Sleep(700 * time.Millisecond)
		replace := f.pull(a, b, 300*time.Millisecond)
		mend()
		time.Sleep(aftermath)
		replace()
		f.converge()
		w.judge(either(lists(f.link(a, b)), lists(f.link(b, a))), 2)
		var failure error
		if pages := len(w.findings(w.pager.paged)); pages > 0 {
			failure = fmt.Errorf("%d pages for a cable that routes left within seconds", pages)
		}
		known.Expect(f.T, "wrong-severity", "pages for a cable", failure)
	})
}

func TestUnequalWeights(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := deploy(newFabric(s, threeTier))
		w := f.watch()
		for _, leaf := range f.devices("leaf")[1:] {
			f.route("leaf11", "%s.0/24 nexthop %s weight 8 nexthop %s weight 8 nexthop %s weight 1",
				subnet(leaf), f.via("leaf11", "agg11"), f.via("leaf11", "agg12"), f.via("leaf11", "agg13"))
		}
		real := f.packetRate("leaf11", "agg13", 30*time.Second)
		if said := f.watched("leaf11", "agg13").Rate; said < real/2 || said > real*2 {
			f.Errorf("the light link carries %.0f packets/s, and is said to carry %.0f", real, said)
		}
		w.judge(nothing, 0)
		if found := f.fault("leaf11", "agg13", floor, 30*time.Second, names); found.LossRate < 1.5e-4 || found.LossRate > 6e-4 {
			f.Errorf("0.03%% is reported as %.4f%%", 100*found.LossRate)
		}
	})
}

func TestOneUplinkLeft(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := deploy(newFabric(s, twoUplinks))
		w := f.watch()
		f.drain("leaf11", "agg11")
		f.drain("leaf21", "agg21")
		time.Sleep(aftermath)
		w.judge(nothing, 0)
		f.faults(floor, 20*time.Second, names, [2]string{"srv111", "leaf11"}, [2]string{"leaf21", "srv212"})
	})
}

// When every tier hashes alike, an agg sends all that it gets from its leaves up one of its two uplinks.
func TestPolarisedHash(t *testing.T) {
	sandbox(t, func(s *shell) {
		polarised := twoUplinks
		polarised.seed = 7
		f := deploy(newFabric(s, polarised))
		used, idle := "spine11", "spine12"
		if f.packetRate("agg11", used, time.Second) < 100 {
			used, idle = idle, used
		}
		if rate := f.packetRate("agg11", idle, time.Second); rate >= 100 {
			f.Fatalf("the hash is not polarised: %.0f packets/s", rate)
		}
		f.fault("agg11", used, floor, 3*time.Second, names)
		f.within(5*time.Second, "the idle uplink is unwatched", func() bool { return f.watched("agg11", idle).Unwatched })
	})
}
