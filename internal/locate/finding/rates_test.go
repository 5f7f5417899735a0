package finding

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

func TestScatteredLossesOnABusyPathCountTowardsTheRate(t *testing.T) {
	for name, c := range map[string]struct {
		harmed, runs int
		tail, counts bool
	}{
		"two apart":       {harmed: 2, runs: 2, counts: true},
		"a tail":          {harmed: 20, runs: 1, tail: true},
		"most of a train": {harmed: 60, runs: 9},
	} {
		queue := &api.Queue{Wait: time.Millisecond, Delay: time.Millisecond, Runs: c.runs, Tail: c.tail}
		h := &pool.Hit{Hit: api.Hit{Kind: api.Loss, Trains: 1, Sent: 100, Harmed: c.harmed, Queue: queue}}
		if lostToAQueue(h) == c.counts {
			t.Errorf("%s: whether it counts is %v", name, !c.counts)
		}
	}
}
