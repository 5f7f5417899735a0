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

// countingHost keeps the bytes on the wire in each tick.
type countingHost struct {
	now   api.Instant
	bytes []float64
}

func (h *countingHost) Now() api.Instant { return h.now }
func (*countingHost) MaxSegments() int   { return wire.MaxCount }

func (h *countingHost) Send(out wire.Outgoing) error {
	for packet := range out.Packets(new([]byte)) {
		h.bytes[len(h.bytes)-1] += float64(ethernetHeader + len(packet))
	}
	return nil
}

func TestNoSecondExceedsALowLimit(t *testing.T) {
	const tick, ticksPerSecond = 20 * time.Millisecond, 50
	src, dst := netip.MustParseAddr("198.18.0.2"), netip.MustParseAddr("198.18.1.2")
	for _, c := range []struct {
		mbit float64
		mtu  int
	}{{0.1, 1500}, {0.1, 9216}, {0.5, 9000}, {2, 1500}, {10, 9000}} {
		host := &countingHost{now: 1e6}
		ports := rotation.Ports{First: api.DefaultPort}
		s := New(host, ports, 1)
		s.Assign(&api.Roster{Racks: [][]netip.Addr{{dst}}}, &api.Assignment{
			Keys: []api.ProbeKey{{1}}, MTU: c.mtu, Tick: tick, Train: 128, Visit: 4, MaxMbit: c.mbit,
			Sources: []api.Source{{Addr: src, Shares: []api.Share{{Rate: 36000}}}},
		}, host.now)
		busiest, rotated := 0.0, uint64(0)
		for i := range 90 * ticksPerSecond {
			host.now, host.bytes = host.now.Add(tick), append(host.bytes, 0)
			if i <= 60*ticksPerSecond {
				rotated = s.Sent
			} else if i%200 == 0 { // retests take the rotation's place
				s.Retest(ports.Slot(src, dst, 0).Tuple, nil, 0, c.mtu)
			}
			if err := s.Tick(host.now); err != nil {
				t.Fatal(err)
			}
			second := 0.0
			for _, bytes := range host.bytes[max(0, i+1-ticksPerSecond):] {
				second += bytes
			}
			busiest = max(busiest, second*8e-6)
		}
		if busiest > c.mbit || busiest < c.mbit/2 {
			t.Errorf("%.3f Mbit/s in one second, under a limit of %v with an MTU of %d", busiest, c.mbit, c.mtu)
		}
		if rate := float64(rotated) / 60; rate < 0.95*s.rate {
			t.Errorf("%.0f probes/s of the %.0f that fit under a limit of %v with an MTU of %d", rate, s.rate, c.mbit, c.mtu)
		}
	}
}
