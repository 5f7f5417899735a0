package sim

import (
	"slices"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	// A receiver says so if it is still asked for an acknowledgement after this long.
	unheardAfter = 600 * time.Millisecond
	// Unanswered visits and lost acks are reported in batches, with waits that grow with the fleet.
	maxBatch, firstBatchWait = 64, 500 * time.Millisecond
)

// outages are the visits and acks that were lost altogether, and are not yet reported.
type outages struct {
	unanswered []api.Unanswered
	unheard    []api.Unheard
	batches    alarm
	silent     map[int]api.Instant // by rack: the latest unanswered visit
}

// awaitAck follows a visit that ended with t, and whose first acknowledgement has not come.
// The sender asks again with closers, and in the end reports the visit.
func (a *agent) awaitAck(t *train) {
	f, peer := a.shard, t.dst
	var closer func()
	closer = func() {
		if peer.running() && f.reaches(a.id, peer.id) {
			if f.now.Sub(t.sent) > unheardAfter && !peer.wasBlind(span{f.since(t.sent), f.Now()}) {
				f.with(peer, func() { peer.noteUnheard(a) })
			}
			if f.reaches(peer.id, a.id) {
				return
			}
		}
		if f.now.Sub(t.sent) < api.UnansweredAfter {
			a.atTick(closerEvery, closer)
		} else if !a.wasBlind(span{f.since(t.sent), f.Now()}) {
			a.noteUnanswered(t)
		}
	}
	a.atTick(ackWait, func() {
		a.retestPanel(&train{count: a.plan.Train, size: wire.MinSize + a.overhead})
		closer()
	})
}

func (a *agent) noteUnheard(sender *agent) {
	now := a.shard.now
	if i := slices.IndexFunc(a.unheard, func(u api.Unheard) bool { return u.Src == sender.addr }); i >= 0 {
		a.unheard[i].Until = now
	} else if len(a.unheard) < maxBatch {
		a.unheard = append(a.unheard, api.Unheard{Src: sender.addr, Dst: a.addr, At: now, Until: now})
	}
	a.reportOutages(false)
}

func (a *agent) noteUnanswered(t *train) {
	f := a.shard
	news := f.now.Sub(a.silent[t.dst.rack]) > 32*time.Second
	if a.silent[t.dst.rack] = f.now; len(a.unanswered) >= maxBatch && !news {
		return
	}
	began := t.sent.Add(-time.Duration(a.plan.Visit-1) * a.plan.Tick)
	a.await(a.tracer.Start(t.tuple(), 0, a.routeTo(t.dst), wire.Whole, t.sent, f.now), func(path *api.Path, _ bool) {
		a.unanswered = append(a.unanswered, api.Unanswered{
			Tuple: t.tuple(), Size: t.size, Trains: a.plan.Visit, Sent: a.plan.Visit * t.count,
			At: began.Add(a.offset), Wall: a.wall(began), Path: path, Before: t.before,
		})
		a.reportOutages(news)
	})
}

func (a *agent) reportOutages(now bool) {
	report := func() {
		if len(a.unanswered)+len(a.unheard) > 0 {
			a.unsent.Unanswered, a.unsent.Unheard = append(a.unsent.Unanswered, a.unanswered...), append(a.unsent.Unheard, a.unheard...)
			a.unanswered, a.unheard = nil, nil
			a.carrier.flush()
		}
	}
	if now {
		report()
	} else {
		a.raise(&a.batches, firstBatchWait, min(max(time.Duration(len(a.shard.hosts))*4*time.Millisecond, 2*time.Second), 16*time.Second), report)
	}
}

// loseAcks follows the visits that get over a link until the given time, but are not acknowledged.
func (f *Fleet) loseAcks(l topology.LinkID, until time.Duration) { f.loseSomeAcks(l, 1, until) }

// loseSomeAcks follows only a share of them.
func (f *Fleet) loseSomeAcks(l topology.LinkID, share float64, until time.Duration) {
	for _, s := range f.shards {
		s.eachTrain(l, share, until, func(t *train) {
			if s.random.IntN(t.src.plan.Visit) == 0 && s.passes(t.links, t.hash) {
				s.with(t.src, func() { t.src.awaitAck(t) })
			}
		})
	}
}

// cutHostLink adds what follows when a fault drops everything to or from a host.
func (f *Fleet) cutHostLink(fault *Fault) {
	if fault.LargeOnly || fault.TupleShare != 0 {
		return
	}
	link, end := &f.network.Links[fault.Link], fault.At+fault.For
	f.loseAcks(link.Reverse, end)
	if a := f.agents[link.To]; a != nil {
		a.deafUntil = max(a.deafUntil, end)
		a.setRates()
		f.At(end, a.setRates)
	}
}
