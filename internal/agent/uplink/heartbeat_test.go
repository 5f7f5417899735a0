package uplink

import (
	"context"
	"testing"
	"time"

	"dropsight/internal/must"
)

func TestDriftIsNotMeasuredAcrossAnOutage(t *testing.T) {
	c := newCollector(t)
	u := must.Get(Open(t.TempDir(), c.client))
	defer u.spool.Close()
	h := newHeart(u)
	must.Get(h.beat(t.Context()))
	c.set(func() { c.cutOff = true })
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := h.beat(ctx); err == nil {
		t.Fatal("it was answered")
	}
	c.set(func() { c.cutOff = false })
	if must.Get(h.beat(t.Context())); len(h.timeline.recent) != 1 {
		t.Errorf("drift rests on %d exchanges", len(h.timeline.recent))
	}
}
