package sim

import (
	"math"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// What a receiver does about a harmed train, with the waits of package ledger.
const (
	settle      = 15 * time.Millisecond
	firstAsk    = 200 * time.Millisecond // it doubles up to eight times that
	briefFrom   = 4                      // asks
	giveUp      = 10 * time.Second
	ackWait     = 140 * time.Millisecond
	closerEvery = 250 * time.Millisecond
	closeFor    = 10 * time.Second
	// jitter is the mean of what hosts and idle queues add to a train's delay.
	jitter = 15 * time.Microsecond
	// From this delay on, a loss is put down to a queue, and gets no follow-up.
	queuedFrom = 280 * time.Microsecond
)

// arrive gives the receiver what is left of a train that lost probes. It runs in the sender's shard.
func (t *train) arrive() {
	f := t.src.shard
	if f.cost.Hits++; !t.dst.running() {
		if f.cfg.AwaitStopped && t.lost == t.count && !t.retest && f.random.IntN(t.src.plan.Visit) == 0 {
			t.src.awaitAck(t)
		}
		return
	}
	if t.lost < t.count {
		f.with(t.dst, t.notice)
		return
	}
	// Only a later train of the visit, or a closer, can show that this one is missing.
	last := t.before != nil || f.random.IntN(t.src.plan.Visit) == 0
	if last && !t.retest {
		t.src.awaitAck(t)
	}
	if !last && f.reaches(t.src.id, t.dst.id) {
		f.with(t.dst, t.notice)
	} else {
		t.close(ackWait)
	}
}

func (t *train) close(wait time.Duration) {
	f := t.src.shard
	t.src.atTick(wait, func() {
		if t.dst.running() && f.reaches(t.src.id, t.dst.id) {
			f.with(t.dst, t.notice)
		} else if f.now.Sub(t.sent) < closeFor {
			t.close(closerEvery)
		}
	})
}

func (t *train) notice() {
	t.dst.unsettled = append(t.dst.unsettled, t)
	f := t.dst.shard
	f.after(t.dst.untilTick(settle), func() { t.ask(0, f.now, t.judge) })
}

// ask has the sender trace the train and vouch for it, and calls answered at the receiver if it does.
func (t *train) ask(asks int, first api.Instant, answered func()) {
	f := t.dst.shard
	again := func() {
		if f.now.Sub(first) > giveUp || t.src.run != t.senderRun {
			t.told, t.reported = true, true
		} else {
			f.after(firstAsk<<min(asks, 3), func() { t.ask(asks+1, first, answered) })
		}
	}
	if !t.dst.running() || !t.src.running() || t.src.run != t.senderRun || !f.reaches(t.dst.id, t.src.id) {
		again()
		return
	}
	reply := func() {
		if f.reaches(t.src.id, t.dst.id) {
			t.dst.atTick(0, answered)
		} else {
			again()
		}
	}
	f.with(t.src, func() {
		t.src.atTick(0, func() {
			t.src.answer(t, asks >= briefFrom, func() { t.src.shard.with(t.dst, reply) })
		})
	})
}

// answer traces a train, follows it up, and calls done once the host's drop counters have been read.
func (a *agent) answer(t *train, brief bool, done func()) {
	urgency := t.urgency()
	queued := t.lost < t.count && t.queue > queuedFrom+a.shard.cfg.Jitter
	heavy := urgency != wire.Faint && t.lost > 0 && !t.retest && !queued
	mayBeSettled := a.settled != nil && api.LightLoss(t.lost, t.count, 1)
	if heavy && !mayBeSettled {
		if a.retestPanel(t); urgency == wire.Whole {
			a.surveyUrgently()
			defer a.retrace(t) // once its first trace has started
		}
	}
	if !t.asked {
		now := a.shard.now.Time()
		t.asked, t.welcome = true, urgency == wire.Faint && !queued && a.invites(t)
		t.welcome = !a.settled.Crossed(t.tuple(), nil) && a.losses.AllowN(now, 1) && t.welcome && !a.strained()
		a.countLoss(t)
	}
	traced := func(path *api.Path, whole bool) {
		if a.retraced(t.before, path); heavy && mayBeSettled && !a.settled.Crossed(t.tuple(), path) {
			a.retestPanel(t)
		}
		if t.path = path; whole && t.welcome && t.followUp == 0 && a.isNews(t) {
			t.followUp = a.followUp(t)
		}
		done()
	}
	var started *trace.Trace
	spared := mayBeSettled && a.settled.NeedsNoTrace(t.tuple())
	if t.path == nil && !brief && !spared {
		started = a.tracer.Start(t.tuple(), 0, a.routeTo(t.dst), urgency, t.sent, a.shard.now)
	}
	if started != nil {
		a.await(started, traced)
	} else {
		a.atTick(0, func() { traced(t.path, t.chain != nil) })
	}
}

// judge warns of a loss that the sender has vouched for, and reports it once the probes can no longer come.
func (t *train) judge() {
	f := t.dst.shard
	blind := func() bool {
		blind := t.dst.wasBlind(span{f.since(t.sent), f.since(t.sent) + ledger.Grace})
		t.told, t.reported = t.told || blind, blind
		return blind
	}
	if blind() {
		return
	}
	hit := t.hit(api.Loss, t.lost)
	if t.lost < t.count && f.cfg.Jitter > 0 {
		hit.Queue = t.jittered(f.cfg.Jitter)
	} else if t.lost < t.count {
		usual := time.Duration(math.Round(math.Ln10 * float64(jitter)))
		wait := t.queue + time.Duration(f.random.ExpFloat64()*float64(jitter))
		hit.Queue = &api.Queue{Wait: wait, Delay: wait, Quiet: usual, Runs: t.lost}
	}
	wait := t.sent.Add(ledger.Grace).Sub(f.now)
	if wait > 0 && t.dst.settled.Accounts(hit) {
		t.told = true
	} else if wait > 0 && 2*t.lost <= t.count {
		t.dst.carrier.warn(t, hit)
	}
	t.dst.atTick(max(wait, 0), func() {
		if !blind() {
			t.dst.unsent.Hits, t.dst.unsaved = append(t.dst.unsent.Hits, hit), append(t.dst.unsaved, t)
			t.dst.carrier.flush()
		}
	})
}

// arriveOtherwise gives the receiver a train of which a fault flipped or delayed some probes.
func (t *train) arriveOtherwise(fault *Fault, harmed int) {
	f := t.dst.shard
	report := func(hit api.Hit) {
		t.dst.unsent.Hits = append(t.dst.unsent.Hits, hit)
		t.dst.carrier.flush()
	}
	switch {
	case !t.dst.running():
	case fault.Flip != nil:
		flip := *fault.Flip
		flip.Count = harmed
		t.ask(0, f.now, func() {
			hit := t.hit(api.Corruption, harmed)
			hit.Flips = []api.Flip{flip}
			report(hit)
		})
	case fault.Delay > ledger.Grace:
		t.lost = harmed
		f.with(t.src, t.arrive)
		t.dst.atTick(fault.Delay+tick, func() {
			t.dst.unsent.Recalls = append(t.dst.unsent.Recalls, api.Recall{Tuple: t.tuple(), At: t.sent.Add(t.dst.offset), Count: harmed})
			t.dst.carrier.flush()
		})
	case fault.Delay >= ledger.Slow && t.dst.delays.Take(f.now.Time()):
		t.dst.atTick(fault.Delay, func() {
			t.ask(0, f.now, func() {
				hit := t.hit(api.Delay, harmed)
				hit.Delay = fault.Delay
				report(hit)
			})
		})
	}
}
