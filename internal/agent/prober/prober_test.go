package prober

import (
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"dropsight/internal/agent/hostnet"
	"dropsight/internal/agent/wire"
	"dropsight/internal/agent/wire/wiretest"
	"dropsight/internal/api"
	"dropsight/internal/clock"
	"dropsight/internal/must"
	"dropsight/internal/rotation"
)

var (
	four, six         = netip.MustParseAddr("198.18.0.2"), netip.MustParseAddr("fd00::2")
	peerFour, peerSix = netip.MustParseAddr("198.18.1.2"), netip.MustParseAddr("fd01::2")
)

// fakeHost is its own Monitor, Ring and Sockets. One packet arrives in each tick.
type fakeHost struct {
	Linux
	layout atomic.Pointer[hostnet.Layout]
	sent   map[netip.Addr]int // by source
}

func (h *fakeHost) OpenMonitor([]netip.Addr) (Monitor, hostnet.Reading, error) {
	return h, hostnet.Reading{Layout: h.layout.Load()}, nil
}

func (h *fakeHost) Read(bool, []hostnet.Sighting, hostnet.Holding) (hostnet.Reading, error) {
	return hostnet.Reading{Layout: h.layout.Load()}, nil
}

func (h *fakeHost) OpenRing(*hostnet.Layout, []netip.Addr, rotation.Ports, int) (Ring, error) {
	return h, nil
}

func (*fakeHost) Receive(each func([]byte, int64, bool)) int {
	each(make([]byte, 100), time.Now().UnixNano(), true)
	return 0
}

func (h *fakeHost) OpenSockets(*hostnet.Layout, rotation.Ports) (Sockets, error) { return h, nil }
func (h *fakeHost) Send(out wire.Outgoing) error                                 { h.sent[out.Tuple.Src]++; return nil }
func (*fakeHost) Changed() bool                                                  { return true }
func (*fakeHost) SetTraffic(hostnet.Traffic)                                     {}
func (*fakeHost) Sightings() []hostnet.Sighting                                  { return nil }
func (*fakeHost) Follow(*hostnet.Layout) (bool, error)                           { return false, nil }
func (*fakeHost) Grow(int) (bool, error)                                         { return true, nil }
func (*fakeHost) Continued() bool                                                { return false }
func (*fakeHost) MaxSegments() int                                               { return wire.MaxCount }
func (*fakeHost) Holding([]netip.Addr, time.Duration) []netip.Addr               { return nil }
func (*fakeHost) Suspect([]hostnet.Pair)                                         {}
func (*fakeHost) Close()                                                         {}

// openFake returns a prober with orders for two addresses, on a host that lacks the second.
func openFake(t *testing.T) (*fakeHost, *Prober) {
	h := &fakeHost{sent: map[netip.Addr]int{}}
	h.layout.Store(&hostnet.Layout{Bound: map[netip.Addr]int{four: 1}, Missing: []netip.Addr{six}})
	p := must.Get(Open(h, &api.Roster{Racks: [][]netip.Addr{{peerFour}, {peerSix}}}, &api.Assignment{
		Keys: []api.ProbeKey{{1}}, Port: api.DefaultPort, MTU: 1500, Tick: 20 * time.Millisecond, Train: 8, Visit: 4,
		Sources: []api.Source{{Addr: four, Shares: []api.Share{{Rack: 0, Rate: 1000}}}, {Addr: six, Shares: []api.Share{{Rack: 1, Rate: 1000}}}},
	}, rotation.Range{}, rotation.Range{}))
	t.Cleanup(p.Close)
	return h, p
}

func TestAMissingAddressStopsOnlyItsOwnProbes(t *testing.T) {
	h, p := openFake(t)
	end := clock.Mono() + 10*time.Second
	told := func() bool {
		return slices.ContainsFunc(p.Found().Host, func(ev api.HostEvent) bool { return ev.Cause == api.HostRoute })
	}
	must.Do(p.Run(func(now time.Duration) bool { return now < end && (h.sent[four] < 10 || !told()) }))
	if h.sent[four] < 10 || h.sent[six] > 0 || !told() {
		t.Errorf("sent %v; events %v", h.sent, p.Found().Host)
	}
	h.layout.Store(&hostnet.Layout{Bound: map[netip.Addr]int{four: 1, six: 1}})
	if err := p.Run(func(now time.Duration) bool { return now < end }); !errors.Is(err, ErrReaddressed) {
		t.Errorf("once the address is back: %v", err)
	}
}

// Nothing that the fake host hears has come through a router.
func TestAnEthernetAddressThatChangedBetweenProbersIsNew(t *testing.T) {
	for before, isNew := range map[string]bool{"": false, "02:00:00:00:00:01": false, "02:00:00:00:00:02": true} {
		h, p := openFake(t)
		h.layout.Load().MACs = "02:00:00:00:00:01"
		p.Succeed(before)
		must.Do(p.Run(func(time.Duration) bool {
			if _, learnt := p.LearntMACs(); learnt == isNew {
				t.Errorf("after %q, routers are taken to know it: %v", before, learnt)
			}
			return p.checker.ended == 0
		}))
		if p.OldMACKept() != isNew {
			t.Errorf("after %q, the engine doubts arrivals: %v", before, p.OldMACKept())
		}
	}
}

func TestAStandstillEndsTheCleanSpan(t *testing.T) {
	_, p := openFake(t)
	must.Do(p.tick())
	time.Sleep(100 * time.Millisecond) // too short for a pause
	woke := instant(clock.Mono())
	must.Do(p.tick())
	if since, _ := p.Clean(); since < woke {
		t.Errorf("clean since %v before waking", woke.Sub(since))
	}
}

// busyHost gets a packet each millisecond. After a look at the ring, its agent may have to wait for a CPU.
type busyHost struct {
	*fakeHost
	next time.Time
	wait time.Duration
}

func (h *busyHost) Receive(each func([]byte, int64, bool)) int {
	for ; h.next.Before(time.Now()); h.next = h.next.Add(time.Millisecond) {
		each(make([]byte, 100), h.next.UnixNano(), true)
	}
	time.Sleep(h.wait)
	return 0
}

func TestAWaitAfterReadingTheRingIsNoStandstill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, p := openFake(t)
		ring := &busyHost{fakeHost: h, next: time.Now()}
		p.ring = ring
		before, _ := p.Clean()
		for _, ring.wait = range []time.Duration{0, 100 * time.Millisecond, 0} {
			time.Sleep(p.Interval())
			must.Do(p.tick())
		}
		if since, _ := p.Clean(); since != before {
			t.Errorf("it vouches for %v less", since.Sub(before))
		}
	})
}

// onceHost gets one packet.
type onceHost struct {
	*fakeHost
	packet []byte
}

func (h *onceHost) Receive(each func([]byte, int64, bool)) int {
	if h.packet != nil {
		each(h.packet, time.Now().UnixNano(), true)
	}
	h.packet = nil
	return 0
}

func TestANewAddressWaitsForOpenVerdicts(t *testing.T) {
	h, p := openFake(t)
	header := wire.Header{Count: 1, Size: 100}
	slot := header.Slot(p.ports, peerFour, four)
	packet := wiretest.Whole(wire.Outgoing{Tuple: slot.Tuple, TTL: wire.TTL, Payload: wire.Train(nil, &header, &slot, &p.plan.Keys[0])}, 1)
	packet[100] ^= 1
	p.ring = &onceHost{h, packet}
	h.layout.Store(&hostnet.Layout{Bound: map[netip.Addr]int{four: 1, six: 1}})
	if err := p.Run(func(time.Duration) bool { return true }); !errors.Is(err, ErrReaddressed) || len(p.Found().Hits) != 1 {
		t.Errorf("it ended for %v, with %+v", err, p.Found().Hits)
	}
}
