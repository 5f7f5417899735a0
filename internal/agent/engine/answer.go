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
	target   *trace.Target // takes the place of trace under a Mapping
	followUp bool          // if it is traced and vouched for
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
	lost := ask.Missing > 0 || ask.Urgency == wire.Whole
	if lost {
		e.host.asked++
	}
	if e.wheel != nil {
		q.target = e.wheel.Harmed(&w, ask, e.now)
		e.answers.waiting = append(e.answers.waiting, q)
		return
	}
	if !ask.Brief && w.Path == nil {
		q.trace = e.tracer.Start(w.Tuple, w.DSCP(), w.Route, ask.Urgency, w.Sent, e.now)
	}
	q.followUp = lost && e.answers.losses.AllowN(e.now.Time(), 1) && ask.FollowUp && !e.strained()
	e.sender.Lost(&w, int(ask.Missing), e.now)
	e.answers.waiting = append(e.answers.waiting, q)
	if lost && ask.Urgency != wire.Faint && !w.Pinned() {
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
		if busy || q.asked > e.host.checked || q.trace != nil && !q.trace.Done || q.target.Pending(q.asked, e.now) {
			return false
		}
		if busy = e.busy(sent, e.plan.Tick/2); busy {
			return false
		}
		sent++
		w := &q.window
		answer := e.vouch(w, q.ask.Urgency == wire.Whole)
		// With nothing missing, the question is about delay, or about flips, which need nobody's word.
		if q.ask.Missing == 0 && q.ask.Urgency != wire.Whole && e.ledger.Stalls.Longest(w.Sent, w.Sent.Add(ledger.Slow)) == ledger.Slow {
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
		if q.target != nil {
			w.Before, path = q.target.Around(w.Sent)
		}
		if known && answer.Vouch == wire.Left && q.followUp {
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

// vouch reports the trouble that has cost a window, if any has. whole says that all of it may be missing.
func (e *Engine) vouch(w *sender.Window, whole bool) wire.Answer {
	answer, trouble := e.sender.Vouch(w, e.now)
	if trouble.Cause != "" {
		e.trouble(trouble)
	}
	if whole && answer.Vouch == wire.Left && e.excuseMoved(w.Tuple.Src, w.Sent, w.Sent) {
		answer.Vouch = wire.Dropped
	}
	return answer
}
