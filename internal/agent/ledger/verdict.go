package ledger

import (
	"fmt"
	"slices"
	"time"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const (
	settle    = 15 * time.Millisecond  // for the rest of a train that came in pieces
	firstWait = 200 * time.Millisecond // for an answer; it doubles up to eight times that
	traceWait = 500 * time.Millisecond // for a path that a hit can do without
	giveUp    = 10 * time.Second       // on a sender's word
	recallFor = 30 * time.Second       // a judged window is kept this long, in case its probes still come
)

// Output is what a Step decided. Hits have no Wall.
type Output struct {
	Asks    []Ask
	Hits    []api.Hit
	Recalls []api.Recall
	// Warnings will be Hits when Grace has passed, unless the probes come or the receiver finds that it was blind.
	Warnings []api.Hit
	// Excuses are the receiver's own trouble that has now cost probes.
	Excuses []unvouched.Span
	// Doubtful are the losses that the receiver can neither vouch for nor explain.
	Doubtful []Doubtful
	Unheard  []api.Unheard
	// Harm is when the trains in Hits were harmed.
	Harm Harm
}

// Doubtful is the part of a train that went missing during unvouched.Span.Doubtful trouble.
type Doubtful struct {
	At     api.Instant
	Probes int
	Why    string
}

// Step moves every open window on. All that arrived before now must have been passed in.
func (l *Ledger) Step(now api.Instant) Output {
	// Time stands still while the host's counters are awaited. Windows then pile up, and must not cost more with each tick.
	if now != l.now {
		l.now = now
		l.judgeFreeze(now)
		l.stepWindows(now)
		l.forgetIdleStreams(now)
	}
	out := l.out
	out.Hits = append(out.Hits, l.loose...)
	l.out, l.loose = Output{}, nil
	return out
}

func (l *Ledger) stepWindows(now api.Instant) {
	crowded := len(l.queue) > maxWindows/2
	l.queue = slices.DeleteFunc(l.queue, func(w *window) bool {
		if now < w.wake && (!crowded || w.stage != judged) {
			return false
		}
		l.judgeTTLs(w)
		l.judgeMarks(w)
		l.judgeLoss(w, now)
		l.judgeFlips(w, now)
		switch {
		case w.stage != judged || w.corrupt > 0:
			l.ask(w, now)
		case w.missing() > 0 && now < w.opened.Add(recallFor) && !crowded:
			w.wake = w.opened.Add(recallFor)
		default:
			l.release(w)
			return true
		}
		return false
	})
}

// Idle reports whether no window is waiting for a verdict.
func (l *Ledger) Idle() bool {
	return !slices.ContainsFunc(l.queue, func(w *window) bool { return w.stage != judged || w.corrupt > 0 })
}

// Settled reports whether no loss or flip is waiting for its verdict, other than those whose senders do not answer.
func (l *Ledger) Settled() bool {
	return len(l.loose) == 0 && !slices.ContainsFunc(l.queue, func(w *window) bool {
		lossy := w.stage != judged && (w.gap != nil || w.missing() > 0)
		return w.corrupt > 0 || lossy && (w.answered || l.now.Sub(w.opened) < 2*traceWait)
	})
}

func (l *Ledger) judgeLoss(w *window, now api.Instant) {
	if w.stage == judged {
		return
	}
	if w.gap == nil && w.missing() == 0 {
		l.judgeDelay(w, now)
		return
	}
	if !w.short {
		w.short = true
		l.Short++
	}
	l.timeQueue(w)
	// Under heavy loss most answers are lost too. One that gets through speaks for the windows before it.
	if s := w.stream; !w.answered && (w.asks > 1 || w.postponed) && w.gap == nil && w.number-s.leftFrom < s.leftEnd-s.leftFrom {
		w.answered, w.vouch = true, wire.Left
	}
	// Part of a train can come Grace before or after the rest, but not before it was sent. Only the sender knows when that was.
	from, until := w.at, w.at.Add(Grace)
	if w.answered || now.Sub(w.opened) > giveUp {
		from = min(max(w.at.Add(-Grace), w.earliest), w.at)
	}
	switch mtu := l.MTUs[w.stream.id.Dst]; {
	case !l.listened(w, from, until):
		l.excuse(w.stream, from, until)
		l.doubt(w, from, until)
		w.stream.tally.Void(w.earliestHarm(), w.at)
		l.close(w, &l.Counters.HostSide)
	case mtu > 0 && w.received() == 0 && int(w.size)+wire.Overhead(w.stream.id.Src) > mtu:
		l.out.Excuses = append(l.out.Excuses, unvouched.Span{From: w.at, Until: w.at, Cause: api.SmallMTU, Detail: fmt.Sprintf("it is %d", mtu)})
		l.close(w, &l.Counters.HostSide)
	case !w.answered:
		if now.Sub(w.opened) > giveUp {
			l.giveUp(w)
		}
	case now < until || now < w.at.Add(w.stream.hold) || l.Covered < w.at || l.freeze.likely:
		if !w.warned && w.vouch == wire.Left && w.mostlyArrived() {
			w.warned = true
			l.out.Warnings = append(l.out.Warnings, l.hit(w, api.Loss, w.missing(), w.at))
		}
	case w.vouch == wire.Dropped:
		l.close(w, &l.Counters.HostSide)
	case w.vouch != wire.Left || w.gap != nil || now.Sub(w.at) > unvouched.Memory:
		l.giveUp(w)
	case !l.awaitsWord(w, now):
		l.close(w, &l.Counters.Lost)
		l.out.Harm.Add(w.at, w.warned)
		hit := l.hit(w, api.Loss, w.missing(), w.at)
		hit.Unconfirmed = !l.outlived(w)
		l.out.Hits = append(l.out.Hits, hit)
	}
}

// listened reports whether the receiver vouches that a window's missing probes did not come in the given time.
//
// A stall that overflows the ring cuts that time short. Probes of one train keep together, though, so those that were
// missing for leastGrace before it are lost, unless the fabric has lately pulled any train apart.
func (l *Ledger) listened(w *window, from, until api.Instant) bool {
	trouble := l.blind(w.stream)
	if _, blind := trouble.During(from, until); !blind {
		return true
	}
	if w.mostlyArrived() && l.graceBeforeStall() < Grace && trouble.Spares(from, until, w.first.at, w.last.at) {
		return true
	}
	return w.mostlyArrived() && trouble.Began(from, until, Grace).Sub(w.last.at) >= l.graceBeforeStall()
}

func (l *Ledger) graceBeforeStall() time.Duration {
	if l.reordered != 0 && l.now.Sub(l.reordered) < unvouched.Memory {
		return Grace
	}
	return leastGrace
}

func (l *Ledger) giveUp(w *window) {
	if w.hidesHarm() {
		w.stream.tally.Void(w.earliestHarm(), w.at)
	}
	l.close(w, &l.Counters.Unknown)
}

func (l *Ledger) close(w *window, fate *uint64) {
	w.stage = judged
	if w.gap != nil {
		l.leaveGap(w, fate)
		return
	}
	w.fate = fate
	*fate += uint64(w.missing())
}

// blind returns when the address that a stream is for may have missed arrivals.
func (l *Ledger) blind(s *stream) *unvouched.Log { return l.Blind.Of(s.id.Dst) }

func (l *Ledger) excuse(s *stream, from, until api.Instant) {
	if span, _ := l.blind(s).During(from, until); span.Cause != "" && !slices.Contains(l.out.Excuses, span) {
		l.out.Excuses = append(l.out.Excuses, span)
	}
}

func (l *Ledger) doubt(w *window, from, until api.Instant) {
	if trouble := l.blind(w.stream); w.received() > 0 && trouble.OnlyDoubtful(from, until) {
		span, _ := trouble.During(from, until)
		l.out.Doubtful = append(l.out.Doubtful, Doubtful{w.at, w.missing(), span.Detail})
	}
}

// judgeDelay reports a sample of the complete windows that were late.
func (l *Ledger) judgeDelay(w *window, now api.Instant) {
	if w.stage == waiting {
		if w.timed && !w.stream.id.Pinned {
			l.timeClean(w.stream, w.size, w.first, w.wait)
		}
		if w.late == 0 || !l.delayHits.Take(now.Time()) {
			w.stage = judged
			return
		}
		// A trace is as slow as most of the probes were, so its replies may only now be coming in.
		if w.stage = retraced; w.path == nil || 2*w.late > int(w.count) {
			w.answered, w.asks, w.nextAsk = false, 0, now.Add(firstWait)
		}
		w.untraced = w.corrupt == 0 && !l.delayHits.Trace(w.delay, now.Time())
	}
	if _, blind := l.blind(w.stream).During(w.at, now); blind || now.Sub(w.opened) > giveUp {
		w.stage = judged
	} else if w.answered {
		w.stage = judged
		if w.vouch == wire.Left {
			l.reportDelay(w)
		}
	}
}

// judgeFlips reports flips as soon as they have a path, or cannot hope for one.
func (l *Ledger) judgeFlips(w *window, now api.Instant) {
	if w.corrupt == 0 {
		return
	}
	if !w.answered && now.Sub(w.flipAt) < traceWait && (w.asks > 0 || l.flipTraces.AllowN(now.Time(), 1)) {
		return
	}
	hit := l.hit(w, api.Corruption, min(w.corrupt, int(w.count)), w.flipAt)
	l.out.Harm.Add(w.flipAt, false)
	hit.Flips = evidence.SumFlips(w.flips)
	l.out.Hits = append(l.out.Hits, hit)
	w.corrupt, w.flips = 0, nil
}

func (l *Ledger) hit(w *window, kind api.Kind, harmed int, at api.Instant) api.Hit {
	id := w.stream.id
	h := id.header(wire.KindProbe, w.number)
	hit := api.Hit{
		Kind: kind, Tuple: h.Slot(l.ports, id.Src, id.Dst).Tuple, DSCP: w.dscp, Size: int(w.size) + wire.Overhead(id.Src),
		Trains: 1, Sent: int(w.count), Harmed: harmed, At: at, Path: w.path, Retest: id.Pinned, Before: w.before,
	}
	if kind == api.Loss {
		hit.FollowUp, hit.Queue = int(w.followUp), l.queueSign(w)
	}
	return hit
}
