package locate

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// When a modulo hash loses a member, most five-tuples move, but only once.
func TestARehashIsNotUnstablePaths(t *testing.T) {
	now := api.Instant(0).Add(time.Minute)
	for apart, unstable := range map[time.Duration]bool{5 * time.Second: false, 40 * time.Millisecond: true} {
		var s traces
		for range 30 {
			s.retraced(1, true, interval.Of(now.Add(-apart), now))
		}
		if s.review(now); s.unstable != unstable {
			t.Errorf("traces %v apart differ: unstable is %v", apart, s.unstable)
		}
	}
}

func TestFiveTuplesThatKeepMovingAreUnstable(t *testing.T) {
	var s traces
	for second := range time.Duration(20) {
		now := api.Instant(0).Add(time.Minute + second*time.Second)
		s.retraced(1, true, interval.Of(now.Add(-2*time.Second), now))
		s.retraced(1, false, interval.Of(now, now.Add(40*time.Millisecond)))
		s.review(now)
	}
	if !s.unstable {
		t.Errorf("%+v", s.drift)
	}
}

func TestANoticeSaysThatNoSwitchAnswers(t *testing.T) {
	var s traces
	f, began := &route.Fabric{Switches: []topology.DeviceID{1, 2}}, api.Instant(0).Add(time.Minute)
	s.heartbeat(f, 0, &api.Heartbeat{Counters: api.Counters{Received: 1}}, began)
	if early, late := s.notices(began), s.notices(began.Add(time.Minute)); len(early) > 0 || len(late) != 1 {
		t.Errorf("at first %q, then %q", early, late)
	}
	s.note(f, route.Trace{}, api.Tuple{}, &api.Path{Hops: []netip.Addr{netip.IPv6Loopback()}}, false, began)
	if got := s.notices(began.Add(time.Minute)); len(got) > 0 {
		t.Errorf("after an answer: %q", got)
	}
}
