package sim

import (
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// A train is one harmed window, from its sending until its receiver's ledger has judged it.
type train struct {
	src, dst *agent
	window   uint32
	tuple    api.Tuple
	large    bool
	count    int
	sent     api.Instant

	harmed int
	flip   *api.Flip
	delay  time.Duration

	ledger *ledger.Ledger
}

var ports = rotation.Ports{First: api.DefaultPort}

// drawTrain draws a window between two hosts. It often fails for a short one, so that trains are drawn by their probes.
func (f *Fleet) drawTrain(src, dst topology.DeviceID) (train, bool) {
	t := train{src: f.agents[src], dst: f.agents[dst], window: 100 + f.random.Uint32N(1<<30), sent: f.now}
	slot := ports.Slot(t.src.addr, t.dst.addr, t.window)
	t.tuple, t.large, t.count = slot.Tuple, slot.Band >= rotation.Long, t.src.train
	if t.large {
		t.count /= 4
	}
	return t, !t.large || f.random.IntN(4) == 0
}

func (t *train) path(buf []topology.LinkID) []topology.LinkID {
	return t.src.fleet.network.route(buf, t.src.id, t.dst.id, flowOf(t.tuple))
}

// arrive gives the ledger n probes, from first on, of the window that is offset windows after t.
func (t *train) arrive(offset, first, n int, sent, at api.Instant, flips ...api.Flip) {
	a := wire.Arrival{Tuple: t.tuple, First: first, N: n, TTL: wire.TTL, Flips: flips, Header: wire.Header{
		Count: uint8(t.count), Size: wire.MinSize, Window: t.window + uint32(offset), Sent: uint32(sent),
		PrevStart: uint32(t.count * offset), PrevCount: uint8(t.count),
	}}
	if n > 0 {
		t.ledger.Probes(&a, at)
	}
}

// deliver gives the receiver what is left of t, between its unharmed neighbours.
func (t *train) deliver() {
	f := t.src.fleet
	t.ledger = ledger.New(ports, f.now.Add(-time.Minute))
	t.arrive(-1, 0, t.count, f.now.Add(-tick), f.now.Add(-tick))
	t.arrive(0, t.harmed, t.count-t.harmed, t.sent, f.now)
	switch {
	case t.flip != nil:
		for i := range t.harmed {
			flip := *t.flip
			flip.Count = 1
			t.arrive(0, i, 1, t.sent, f.now, flip)
		}
	case t.delay > 0:
		f.after(t.delay, func() {
			t.arrive(0, 0, t.harmed, t.sent, f.now)
			t.poll(0)
		})
	}
	if t.harmed < t.count || t.flip != nil {
		t.poll(15 * time.Millisecond)
		return
	}
	// Only a later window or a closer can show that this one is missing.
	f.after(tick, func() {
		t.src.tell(t.dst, func() {
			t.arrive(1, 0, t.count, f.now, f.now)
			t.poll(15 * time.Millisecond)
		})
	})
}

// poll steps the ledger at the receiver's first tick after d.
func (t *train) poll(d time.Duration) {
	t.dst.atTick(d, func() {
		out := t.ledger.Step(t.dst.fleet.now)
		t.dst.found(api.Report{Hits: out.Hits, Recalls: out.Recalls})
		t.dst.warn(out.Warnings)
		for _, ask := range out.Asks {
			t.ask(ask)
		}
		if t.delay > 0 && !t.ledger.Idle() {
			t.poll(5 * tick)
		}
	})
}

// ask has the sender trace t and vouch for it.
func (t *train) ask(ask ledger.Ask) {
	f := t.src.fleet
	if ask.Urgency == wire.Whole {
		t.dst.alarm()
	}
	answer := func(path api.Path) {
		t.src.tell(t.dst, func() {
			t.ledger.Answer(ask.Stream, &wire.Header{Window: ask.Window}, &wire.Answer{
				Vouch: wire.Left, Count: uint8(t.count), Size: wire.MinSize, Sent: uint32(t.sent),
				Path: wire.PackPath(&path, f.now),
			}, f.now)
			t.poll(0)
			if wait := t.sent.Add(ledger.Grace).Sub(f.now); wait > 0 {
				t.poll(wait)
			}
		})
	}
	t.dst.tell(t.src, func() {
		t.src.atTick(0, func() {
			t.src.await(t.src.tracer.Start(t.tuple, 0, t.src.routeTo(t.dst), ask.Urgency, t.sent, f.now), answer)
			if ask.Urgency == wire.Whole {
				t.src.alarm()
			}
		})
	})
}
