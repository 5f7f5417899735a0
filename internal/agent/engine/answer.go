package engine

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/sender"
	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// maxQuestions bounds the answers being prepared. A receiver asks again.
const maxQuestions = 4096

// answers are the receivers' questions that wait for a trace, or for a reading of the counters.
type answers struct {
	waiting []question
	latest  api.Instant // a reading of the counters is wanted from then

	checks *rate.Limiter // a reading costs as much as dozens of trains
	losses *rate.Limiter // runs out when losses are so many that follow-ups would add only load
}

func newAnswers() answers {
	return answers{checks: rate.NewLimiter(8, 8), losses: rate.NewLimiter(50, 50)}
}

// strained reports whether the host has lately stalled or overflowed. It then sends no more than it must.
func (e *Engine) strained() bool {
	const recovery = 2 * time.Second
	recovered := func(a *address) bool { return e.listeningAt(a.addr, e.now.Add(-recovery)) }
	return e.Shedding() || !slices.ContainsFunc(e.local, recovered)
}

type question struct {
	header   wire.Header
	ask      wire.Ask
	window   sender.Window
	more     []sender.Window
	asked    api.Instant
	trace    *trace.Trace
	followUp bool // if it is traced and vouched for
	retest   bool // unless its trace crosses a settled link
}

// question starts on an answer. The trace goes out at once, before the route can move.
func (e *Engine) question(a *wire.Arrival, ask wire.Ask) {
	self, peer, h := a.Tuple.Dst, a.Tuple.Src, &a.Header
	header := h.About(wire.KindAnswer)
	windows := e.sender.Windows(a, min(ask.More, wire.MaxMore))
	if len(windows) == 0 {
		e.message(self, peer, header, wire.Answer{Vouch: wire.Unsure})
		e.callBack(self, peer, header, wire.Answer{Vouch: wire.Unsure})
		return
	}
	if len(e.answers.waiting) == maxQuestions {
		return
	}
	w := windows[0]
	q := question{header: header, ask: ask, window: w, more: windows[1:], asked: e.now}
	mayBeSettled := e.settled.links != nil && api.LightLoss(int(ask.Missing), w.Probes(), 1)
	spared := mayBeSettled && e.settled.links.NeedsNoTrace(w.Tuple)
	if !ask.Brief && w.Path == nil && !spared {
		q.trace = e.tracer.Start(w.Tuple, w.DSCP(), w.Route, ask.Urgency, w.Sent, e.now)
	}
	lost := ask.Missing > 0 || ask.Urgency == wire.Whole
	news := lost && !e.settled.links.Crossed(w.Tuple, nil)
	q.followUp = news && e.answers.losses.AllowN(e.now.Time(), 1) && ask.FollowUp && !e.strained()
	if lost {
		e.host.asked++
	}
	e.sender.Lost(&w, int(ask.Missing), e.now)
	heavy := lost && ask.Urgency != wire.Faint && !w.Pinned()
	q.retest = heavy && mayBeSettled && !ask.Queued
	if e.answers.waiting = append(e.answers.waiting, q); heavy && !mayBeSettled {
		if ask.Urgency == wire.Whole {
			e.surveys.alarm.raised, e.retests.upset = true, e.now
			e.tracer.Lost(w.Tuple, w.DSCP(), w.Route, w.Sent)
		}
		if !ask.Queued {
			e.retests.raise(w.Size(), int(w.DSCP()))
		}
	}
}

func (e *Engine) answer() {
	if a := &e.answers; len(a.waiting) > 0 && a.waiting[len(a.waiting)-1].asked > e.host.checked && !e.WantsCheck() && a.checks.AllowN(e.now.Time(), 1) {
		a.latest = e.now
	}
	if len(e.answers.waiting) == 0 || e.answers.waiting[0].asked > e.host.checked {
		return
	}
	sent, busy := 0, false
	e.answers.waiting = slices.DeleteFunc(e.answers.waiting, func(q question) bool {
		if busy || q.asked > e.host.checked || q.trace != nil && !q.trace.Done {
			return false
		}
		if busy = e.busy(sent, e.plan.Tick/2); busy {
			return false
		}
		sent++
		w := &q.window
		answer := e.vouch(w, q.ask.Urgency == wire.Whole)
		// With nothing missing, the question is about delay, or about flips, which need nobody's word.
		aboutDelay := q.ask.Missing == 0 && q.ask.Urgency != wire.Whole
		if aboutDelay && answer.Vouch == wire.Left && e.stalledAfter(w.Sent) {
			answer.Vouch = wire.Unsure
		}
		for i := range q.more {
			answer.More = append(answer.More, new(e.vouch(&q.more[i], true)).Untraced())
		}
		path, known := w.Path, w.Path != nil
		if q.trace != nil {
			path, known = new(q.trace.Path()), q.trace.Whole()
			e.retraced(w.Tuple, w.Before, path)
		}
		news := !e.settled.links.Crossed(w.Tuple, path)
		if q.retest && news {
			e.retests.raise(w.Size(), int(w.DSCP()))
		}
		if known && answer.Vouch == wire.Left && q.followUp && news {
			answer.FollowUp = uint32(e.sender.FollowUp(w, path, e.now))
		}
		if now := e.net.Now(); !q.ask.Brief {
			answer.Path, answer.Before = wire.PackPath(path, now), wire.PackPath(w.Before, now)
		}
		if answer.Vouch == wire.Left {
			e.giveWord(w, &q.header)
		}
		e.message(w.Tuple.Src, w.Tuple.Dst, q.header, answer)
		return true
	})
}

// stalledAfter reports whether the host stood still for so long after a send that the train may have left late.
func (e *Engine) stalledAfter(sent api.Instant) bool {
	return e.ledger.Stalls.Longest(sent, sent.Add(ledger.Slow)) == ledger.Slow
}

// vouch reports the trouble that has cost a window, if any has. whole says that all of it may be missing.
func (e *Engine) vouch(w *sender.Window, whole bool) wire.Answer {
	answer, trouble := e.sender.Vouch(w, e.now)
	if trouble.Cause != "" {
		e.trouble(trouble)
	}
	const lookBack = 15 * time.Second // as far as Earlier goes
	if answer.Earlier > 0 && e.doubtsWholeTrains(w.Tuple.Dst, w.Sent.Add(-lookBack), w.Sent) {
		answer.Earlier = 0 // each must be asked about
	}
	if !whole || answer.Vouch != wire.Left {
		return answer
	}
	switch {
	case e.mayHaveMoved(w.Tuple, w.Sent, w.Sent):
		e.doubtWhole(w.Tuple.Src, int(answer.Count), w.Sent, w.Sent, whileUnread)
		answer.Vouch = wire.Dropped
	case e.unkeyedDuring(w.Tuple.Dst, w.Sent, w.Sent):
		e.doubtWhole(w.Tuple.Src, int(answer.Count), w.Sent, w.Sent, whileUnkeyed)
		answer.Vouch = wire.Dropped
	}
	return answer
}
