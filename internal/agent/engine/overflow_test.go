package engine

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestAnOverflowInATestIsReportedOnlyIfItCostsFlips(t *testing.T) {
	t.Parallel()
	for _, flips := range []bool{false, true} {
		n := newNet(1, 3)
		from, to := n.nodes[0], n.nodes[1]
		n.fate = func(_, _ int, out *wire.Outgoing, packet []byte) []time.Duration {
			if flips && to.full && isProbe(out) {
				packet[len(packet)-1] ^= 4
			}
			return onTime
		}
		burst := api.Burst{Tuple: from.ports.Slot(from.addr, to.addr, 1).Tuple, Probes: 60_000}
		from.StartTasks([]api.Task{{Send: []api.Burst{burst}, For: time.Second}})
		n.run(700 * time.Millisecond)
		to.full = true
		n.run(100 * time.Millisecond)
		if slices.Contains(to.causes(), api.Overload) != flips {
			t.Errorf("flips %t: causes %v", flips, to.causes())
		}
	}
}
