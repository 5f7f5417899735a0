package trace

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestHitsLeaveAnExhaustedSwitchToATest(t *testing.T) {
	tr, now, port := New(func(wire.Outgoing) error { return nil }), api.Instant(1e6), uint16(0)
	tr.SetBudget(100, 100)
	traces := func() bool {
		port, now = port+1, now.Add(100*time.Millisecond)
		tr.Step(now)
		return tr.Start(api.Tuple{SrcPort: port}, 0, Route{Hops: 3, KeyHops: 2}, wire.Faint, now, now) != nil
	}
	tr.Yield(now)
	for i := range exhausted {
		if !traces() {
			t.Fatalf("it gave way after %d unanswered traces", i)
		}
	}
	if traces() {
		t.Error("it goes on asking during the test")
	}
	if now = now.Add(yieldFor); !traces() {
		t.Error("it does not ask again after the test")
	}
}

func TestHitsAreTracedAgainThoughTestsGoOn(t *testing.T) {
	tr, now := New(func(wire.Outgoing) error { return nil }), api.Instant(1e6)
	tr.SetBudget(100, 100)
	traced := map[bool]int{}
	for i := range uint16(100) {
		answers := i >= 50
		now = now.Add(100 * time.Millisecond)
		tr.Yield(now)
		tr.Step(now)
		tuple := api.Tuple{SrcPort: i}
		if tr.Start(tuple, 0, Route{Hops: 3, KeyHops: 2}, wire.Faint, now, now) == nil {
			continue
		}
		traced[answers]++
		if answers {
			tr.Reply(wire.Reply{Tuple: tuple, Distance: 2, From: netip.IPv6Loopback()})
		}
	}
	if traced[false] > exhausted+5 || traced[true] < 39 {
		t.Errorf("of 50 hits, %d are traced while switches are silent, and %d once they answer", traced[false], traced[true])
	}
}
