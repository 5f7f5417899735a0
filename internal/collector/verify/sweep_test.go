package verify

import (
	"context"
	"testing"
	"time"

	"dropsight/internal/api"
)

// counting plays a fabric, and notes the most five-tuples that any receiver is asked about at once.
type counting struct {
	*fabric
	most *int
}

func (f counting) Run(ctx context.Context, tasks map[string]*api.Task, due time.Duration) map[string]api.TaskResult {
	for _, task := range tasks {
		*f.most = max(*f.most, len(task.Count))
	}
	return f.fabric.Run(ctx, tasks, due)
}

func TestASweepLeavesReceiversRoomForOtherTests(t *testing.T) {
	const othersHave = 100
	f, most := newFabric(newTopology(t, usual), 1), 0
	fleet := f.fleet()
	fleet.Agents, fleet.Room = counting{f, &most}, new(Room)
	for host := range fleet.Spare {
		for range othersHave {
			fleet.Room.take(f.Devices[host].Name)
		}
	}
	v := Cable(t.Context(), fleet, f.link(cables[1]), nil, f.random)
	if v.Outcome != api.Clean || most != sweptAtOnce-othersHave {
		t.Errorf("it is %s, and a receiver counted %d five-tuples", v.Outcome, most)
	}
	for host, taken := range fleet.Room.taken {
		if taken != othersHave {
			t.Errorf("%s is left with %d taken", host, taken)
		}
	}
}
