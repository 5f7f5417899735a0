package settle_test

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/settle"
	"dropsight/internal/topology"
)

func TestOnlyACongestedLinkIsQueuedWhereManyTrainsMeetAQueue(t *testing.T) {
	t.Parallel()
	c := newCounting(t)
	c.background(0.01)
	faulty := c.fail(0.15, scattered...)
	congested := faulty[0]
	var hits []*pool.Hit
	for i := range 150_000 {
		w, at, spared := c.Draw(), start.Add(time.Duration(i)*30*time.Microsecond), 1.0
		for _, l := range w.Links {
			spared *= 1 - c.harm[l]
		}
		if c.Random.Float64() < spared {
			continue
		}
		h := &pool.Hit{Hit: api.Hit{Kind: api.Loss, Tuple: w.Tuple, Sent: 100, Harmed: 1, At: at}, Seq: 1}
		if h.Route = c.Path(w, at).Route; slices.Contains(w.Links, congested) || c.Random.Float64() < 0.3 {
			h.Queue = &api.Queue{Wait: time.Millisecond}
		}
		hits = append(hits, h)
	}
	suspects := settle.NewCensus(c.Fabric, hits, func(topology.LinkID) float64 { return 1 }).Suspects()
	for _, s := range suspects {
		if s.Queued() != (s.Link == congested) {
			t.Errorf("%s is queued: %t", c.Fabric.API(s.Link), s.Queued())
		}
	}
	if len(suspects) != len(faulty) {
		t.Errorf("%d of %d faults are suspects", len(suspects), len(faulty))
	}
}
