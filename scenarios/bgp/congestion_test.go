package bgp

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

func isCongestion(f api.Finding) bool { return f.Kind == api.Congestion }

func TestCongestion(t *testing.T) {
	sandbox(t, func(s *shell) {
		f := deploy(newFabric(s, threeTier))
		uplink, downlink := f.link("leaf11", "agg12"), f.link("leaf22", "srv221")
		f.queue("leaf11", "agg12", "500mbit", "200kb")
		f.steer("leaf11", "agg12")
		f.step("bursts and incast page nobody", func() {
			w := f.watch()
			f.queue("leaf22", "srv221", "500mbit", "200kb")
			f.transfer("srv211", "-n 2M", 3*time.Second, "srv111", "srv112")
			f.transfer("srv221", "-n 500K", 3*time.Second, "srv121", "srv122", "srv212", "srv312", "srv321", "srv322")
			w.await(time.Minute, "the uplink is congested", names(uplink), isCongestion)
			w.await(time.Minute, "the downlink is congested", names(downlink), isCongestion)
			time.Sleep(time.Until(w.began.Add(30 * time.Second)))
			w.judge(nothing, 0)
		})

		w := f.watch()
		f.transfer("srv121", "-t 10 -P 2", time.Second/10, "srv111", "srv112")
		time.Sleep(aftermath)
		w.judge(nothing, 0)
		f.faults(floor, 2*time.Second, names, [2]string{"leaf32", "srv322"}, [2]string{"srv222", "leaf22"}, [2]string{"leaf21", "srv212"})
		f.step("a silent fault on the congested port pages", func() { f.fault("leaf11", "agg12", floor, 10*time.Second, names) })
	})
}
