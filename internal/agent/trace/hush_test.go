package trace

import (
	"testing"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestAHushHoldsBackOnlyWhatATotalLossSetsOff(t *testing.T) {
	tr, now, way := New(func(wire.Outgoing) error { return nil }), api.Instant(1e6), Route{Hops: 3, KeyHops: 2}
	tr.SetBudget(100, 100)
	tr.Hush(now)
	if tr.Survey(api.Tuple{SrcPort: 1}, 0, way, now) != nil || tr.Start(api.Tuple{SrcPort: 2}, 0, way, wire.Whole, now, now) != nil {
		t.Error("a survey or a lost train is traced")
	}
	if tr.Start(api.Tuple{SrcPort: 3}, 0, way, wire.Faint, now, now) == nil {
		t.Error("a faint hit is not traced")
	}
	if tr.Survey(api.Tuple{SrcPort: 4}, 0, way, now.Add(hushFor)) == nil {
		t.Error("surveys do not resume")
	}
}

func TestQuietHoldsBackEveryTrace(t *testing.T) {
	tr, now, way := New(func(wire.Outgoing) error { return nil }), api.Instant(1e6), Route{Hops: 3, KeyHops: 2}
	tr.SetBudget(100, 100)
	tr.Quiet(now)
	if tr.Start(api.Tuple{SrcPort: 1}, 0, way, wire.Faint, now, now) != nil {
		t.Error("a faint hit is traced")
	}
	if tr.Start(api.Tuple{SrcPort: 1}, 0, way, wire.Faint, now, now.Add(quietFor)) == nil {
		t.Error("traces do not resume")
	}
}
