package engine

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

// Probes of earlier tests that came too late for their counts fill the receiver's table.
func TestAReceiverWithNoRoomToCountDoesNotVouch(t *testing.T) {
	for _, c := range []struct {
		after   time.Duration
		counted bool
	}{{0, false}, {5 * time.Second, true}} {
		n := newNet(1, 3)
		from, to := n.nodes[0], n.nodes[1]
		n.run(3 * time.Second)
		var stale api.Task
		for i := range uint32(300) {
			stale.Send = append(stale.Send, api.Burst{Tuple: from.ports.Slot(from.addr, to.addr, i).Tuple, Probes: 1})
		}
		from.StartTasks([]api.Task{stale})
		n.run(time.Second + c.after)
		from.TaskResults()
		if sent, got := burst(n); got.Vouched != c.counted || c.counted && got.Counted[0].Probes != sent.Sent[0].Probes {
			t.Errorf("%v later: sent %+v, and counted %+v", c.after, sent.Sent[0], got)
		}
	}
}
