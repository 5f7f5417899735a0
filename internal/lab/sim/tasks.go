package sim

import (
	"net/netip"
	"time"

	"dropsight/internal/agent/linktest"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/locate/seam"
	"dropsight/internal/rotation"
)

// orderTime is from the leader's order until the agent has it: a relayed wake-up, and then a heartbeat and its reply.
const orderTime = 3 * time.Millisecond

// testPart is an agent's part in the leader's tests. It runs the real one's code, and sends every train.
type testPart struct {
	tester linktest.Tester
	tasks  int // that have no result yet
}

// withOffloads is a tester that has long been reading whole trains.
var withOffloads = func() (t linktest.Tester) {
	for range 2000 {
		t.Read(longestTrain / 2)
	}
	return t
}()

// spare is the probes/s that the agent offers for tests.
func (a *agent) spare() float64 {
	if !a.shard.cfg.Tests || a.strained() {
		return 0
	}
	return a.tester.Spare()
}

// post hands orders to the agents that can take them at once.
func (f *Fleet) post(orders []seam.Order) {
	for _, o := range orders {
		id, _ := f.network.Named(o.Host)
		if a := f.agents[id]; a.running() && f.Now() >= a.cutUntil {
			a.atTick(orderTime, func() { a.startTask(o.Task) })
		}
	}
}

func (a *agent) startTask(task api.Task) {
	a.tester.Start(task, a.shard.now)
	if a.tasks++; a.tasks == 1 {
		a.stepTasks()
	}
}

// stepTasks goes on each tick while there are tasks.
func (a *agent) stepTasks() {
	f := a.shard
	a.readReplies()
	a.tester.Step(testHost{a}, f.now)
	results := a.tester.Results()
	if len(results) > 0 {
		a.carrier.finished(results)
	}
	if a.tasks -= len(results); a.tasks > 0 {
		a.atTick(0, a.stepTasks)
	}
}

// testHost is an agent as a linktest.Host. Its drop counters are fresh.
type testHost struct{ *agent }

func (h testHost) Now() api.Instant                            { return h.shard.now }
func (h testHost) Checked(since api.Instant) bool              { return h.shard.now > since }
func (h testHost) SentAll(_, _ netip.Addr, _ api.Instant) bool { return true }
func (h testHost) HeardAll(own netip.Addr, since api.Instant) bool {
	return h.Covered(own, since, h.shard.now)
}

func (h testHost) Covered(_ netip.Addr, from, until api.Instant) bool {
	return !h.wasBlind(span{h.shard.since(from), h.shard.since(until)})
}

// Lost leaves them for the next report.
func (h testHost) Lost(losses []api.TestLoss) {
	for _, loss := range losses {
		loss.At = loss.At.Add(h.offset)
		h.unsent.TestLosses = append(h.unsent.TestLosses, loss)
	}
}

func (h testHost) SendTrace(t api.Tuple, ttl uint8) error { return h.probe(wire.TraceProbe(t, 0, ttl)) }

func (h testHost) SendTrain(b api.Burst, test uint16, window uint32) (int, error) {
	f, tuple := h.shard, b.Tuple
	dst, _ := f.network.Owner(tuple.Dst)
	t := f.newTrain(flow{h.agent, f.agents[dst], tuple.SrcPort, tuple.DstPort, flowOf(h.id, dst, tuple.SrcPort, tuple.DstPort)})
	if b.FullSize {
		t.count, t.size, t.large = rotation.Count(h.plan.Train, h.plan.MTU-h.overhead, true), h.plan.MTU, true
	}
	t.retest, t.test, t.count = true, true, min(t.count, b.Probes)
	t.send(f.now)
	t.lost = f.random.binomial(t.count, f.background.on(t.links))
	f.lose(t, nil)
	f.cost.Tests += float64(t.count)
	if f.network.members[t.links[len(t.links)-1]].to != dst {
		return t.count, nil
	}
	deliver := func(first, n int) {
		if n > 0 && t.dst.running() {
			header := wire.Header{Kind: wire.KindTest, Pinned: true, Count: uint8(t.count), Incarnation: uint32(test) << 16, Window: window}
			arrival := &wire.Arrival{Tuple: tuple, Header: header, First: first, N: n, TTL: uint8(64 - len(t.links))}
			f.with(t.dst, func() { t.dst.tester.Arrival(arrival, t.dst.shard.now) })
		}
	}
	late, delay := f.holdBack(t)
	if deliver(0, t.count-t.lost-late); late > 0 {
		f.after(delay, func() { deliver(t.count-late, late) })
	}
	return t.count, nil
}

// holdBack draws how many of a train's surviving probes the faults on its way delay, and by how much.
func (s *shard) holdBack(t *train) (late int, delay time.Duration) {
	for _, l := range t.links {
		for _, fault := range s.faults[l] {
			if fault.Delay > 0 && fault.touches(t.hash, t.large, s.Now()) {
				late, delay = max(late, s.random.binomial(t.count-t.lost, fault.Rate)), delay+fault.Delay
			}
		}
	}
	return late, delay
}
