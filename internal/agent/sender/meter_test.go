package sender

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// slowHost takes 5 ms for each send.
type slowHost struct{ now api.Instant }

func (h *slowHost) Send(wire.Outgoing) error { h.now = h.now.Add(5 * time.Millisecond); return nil }
func (h *slowHost) Now() api.Instant         { return h.now }
func (*slowHost) MaxSegments() int           { return wire.MaxCount }

func TestAHostShortOfCPUSendsLessAndKeepsItsTick(t *testing.T) {
	const tick = 20 * time.Millisecond
	host := &slowHost{now: 1e6}
	s := New(host, rotation.Ports{First: api.DefaultPort}, 1)
	s.Assign(&api.Roster{Racks: [][]netip.Addr{{netip.MustParseAddr("198.18.1.2")}}}, &api.Assignment{
		Keys: []api.ProbeKey{{1}}, MTU: 1500, Tick: tick, Train: 16, Visit: 4,
		Sources: []api.Source{{Addr: netip.MustParseAddr("198.18.0.2"), Shares: []api.Share{{Rate: 36000}}}},
	}, host.now)
	for range 50 {
		host.now = host.now.Add(time.Millisecond)
		began := host.now
		if err := s.Tick(began); err != nil || host.now.Sub(began) > 2*tick {
			t.Fatalf("a tick took %v: %v", host.now.Sub(began), err)
		}
	}
	if s.Sent < 1000 {
		t.Errorf("only %d probes were sent", s.Sent)
	}
}
