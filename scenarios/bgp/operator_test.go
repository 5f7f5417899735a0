package bgp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
)

// TestFromRollOutToRepair does what an operator does, in order, with the commands of the docs.
func TestFromRollOutToRepair(t *testing.T) {
	sandbox(t, func(s *shell) {
		fabric := newFabric(s, threeTier)
		fabric.importTopology("")
		f := install(fabric)
		const a, b = "agg21", "spine12"
		var fault api.Finding
		becomes := func(limit time.Duration, what string, fits test) {
			f.Helper()
			f.within(limit, what, func() bool {
				now, err := f.viewer.Finding(f.Context(), fault.ID)
				return err == nil && fits(*now)
			})
		}
		idle := func(host string) bool { return f.packetRate(host, f.ports[host][0].peer, time.Second) < 100 }

		f.step("canaries are gentle, and the roll-out is quiet", func() {
			f.rollOut("srv111", "srv211", "srv311")
			canary := f.packetRate("srv111", "leaf11", 2*time.Second)
			f.dropsight(0, "status")
			w := f.watch()
			f.rollOut()
			if full := f.packetRate("srv111", "leaf11", 2*time.Second); canary > 1.2*full {
				f.Errorf("a canary sends %.0f packets/s, and %.0f in the full fleet", canary, full)
			}
			w.judge(nothing, 0)
		})
		f.step("congestion pages nobody", func() {
			w := f.watch()
			f.queue("leaf11", "agg12", "500mbit", "200kb")
			f.steer("leaf11", "agg12")
			stop := f.transfer("srv121", "-t 2 -P 2", time.Second, "srv111", "srv112")
			w.await(30*time.Second, "congestion", names(f.link("leaf11", "agg12")), isCongestion)
			stop()
			w.judge(nothing, 0)
			f.dropsight(0, "verify leaf11:%s", f.port("leaf11", "agg12")) // although its burst overflows the queue
			w.judge(nothing, 0)
		})

		w := f.watch()
		repair := f.drop(a, b, floor)
		if fault = w.await(promised, "a page", names(f.link(a, b)), f.pager.paged); fault.ID == "" {
			return
		}
		f.dropsight(0, "ack %s --note NET-4812", fault.ID)
		f.dropsight(1, "verify %s", fault.ID)
		undrain := f.drain(a, b)
		f.step("a drained link is unwatched, and proves nothing", func() {
			f.within(30*time.Second, "unwatched", func() bool { return f.watched(a, b).Unwatched })
			f.dropsight(2, "verify %s:%s", a, f.port(a, b))
			becomes(90*time.Second, "closed as drained", func(now api.Finding) bool { return now.State == api.Closed && now.Ending == api.Drained })
		})
		f.step("a failed repair is caught", func() {
			undrain()
			becomes(time.Minute, "tested by itself", func(now api.Finding) bool {
				return slices.ContainsFunc(now.Verified, func(v api.Verification) bool { return v.By == "" && v.Outcome == api.Harmed })
			})
			f.dropsight(1, "verify %s", fault.ID)
			f.within(promised, "it pages again, and is not acknowledged", func() bool {
				again := func(now api.Finding) bool { return now.ID != fault.ID || f.pager.pages(now) > 1 }
				return len(w.findings(names(f.link(a, b)), f.pager.paged, again, func(now api.Finding) bool { return now.Acknowledged == nil })) > 0
			})
		})
		f.step("a good repair is proven", func() {
			undrain = f.drain(a, b)
			repair()
			time.Sleep(aftermath)
			undrain()
			f.converge()
			f.dropsight(0, "verify %s", fault.ID)
			f.dropsight(0, "findings %s", fault.ID)
			f.within(30*time.Second, "watched again", func() bool { return !f.watched(a, b).Unwatched })
			w.judge(names(f.link(a, b)), 2)
		})
		f.step("pause and resume", func() {
			w := f.watch()
			f.dropsight(0, "pause leaf11")
			f.within(5*time.Second, "the rack alone stops", func() bool { return idle("srv111") && !idle("srv121") })
			f.dropsight(0, "pause")
			f.within(5*time.Second, "the fleet stops", func() bool { return idle("srv321") && f.agents("paused") == len(f.devices("srv")) })
			time.Sleep(aftermath)
			f.dropsight(0, "resume")
			f.within(5*time.Second, "the fleet probes", func() bool { return !idle("srv111") && f.agents("probing") == len(f.devices("srv")) })
			if w.judge(nothing, 0); len(w.findings()) > 0 {
				f.Error("a pause caused findings")
			}
		})
		f.step("a host that leaves the topology stops", func() {
			w := f.watch()
			f.importTopology("--exclude srv111")
			f.dropsight(0, "topology load %s", f.path("topology.csv"))
			f.within(90*time.Second, "it stops", func() bool { return idle("srv111") })
			if w.judge(nothing, 0); !strings.Contains(f.dropsight(0, "status"), "no host in the topology has") {
				f.Error("status does not show its agent")
			}
		})
	})
}
