package engine

import (
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestAFullSizeBurstHasOnlyProbesThatFillTheMTU(t *testing.T) {
	n := newNet(1, 3)
	from, to := n.nodes[0], n.nodes[1]
	tuple, lengths := from.ports.Slot(from.addr, to.addr, 1<<20).Tuple, map[int]int{}
	n.fate = func(_, _ int, out *wire.Outgoing, packet []byte) []time.Duration {
		if out.Tuple == tuple {
			lengths[len(packet)]++
		}
		return onTime
	}
	from.StartTasks([]api.Task{{Test: 7, Send: []api.Burst{{Tuple: tuple, Probes: 640, FullSize: true}}, For: 100 * time.Millisecond}})
	to.StartTasks([]api.Task{{Test: 7, Count: []api.Tuple{tuple}, For: 200 * time.Millisecond}})
	n.run(400 * time.Millisecond)
	if counted := to.TaskResults()[0].Counted[0]; len(lengths) != 1 || lengths[from.plan.MTU] != 640 || counted.Probes != 640 || counted.Corrupt > 0 {
		t.Errorf("sent packets of %v, and counted %+v", lengths, counted)
	}
}
