package engine

import (
	"slices"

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
	latest  api.Instant
}

type question struct {
	header wire.Header
	ask    wire.Ask
	window sender.Window
	asked  api.Instant
	trace  *trace.Trace
}

// question starts on an answer. The trace goes out at once, before the route can move.
func (e *Engine) question(a *wire.Arrival, ask wire.Ask) {
	self, peer, h := a.Tuple.Dst, a.Tuple.Src, &a.Header
	header := h.About(wire.KindAnswer)
	w, ok := e.sender.Window(a)
	if !ok {
		e.message(self, peer, header, wire.Answer{Vouch: wire.Unsure})
		return
	}
	if len(e.answers.waiting) == maxQuestions {
		return
	}
	q := question{header: header, ask: ask, window: w, asked: e.now}
	if !ask.Brief && w.Path == nil {
		q.trace = e.tracer.Start(w.Tuple, w.DSCP(), w.Route, ask.Urgency, w.Sent, e.now)
	}
	e.answers.waiting, e.answers.latest = append(e.answers.waiting, q), e.now
	if ask.Lost && ask.Urgency != wire.Faint && !w.Pinned() {
		e.surveys.alarm.raised = e.surveys.alarm.raised || ask.Urgency == wire.Whole
		if !ask.Queued {
			e.retests.raise(w.Size(), int(w.DSCP()))
		}
	}
}

func (e *Engine) answer() {
	e.answers.waiting = slices.DeleteFunc(e.answers.waiting, func(q question) bool {
		if q.asked > e.host.checked || q.trace != nil && !q.trace.Done {
			return false
		}
		w := &q.window
		answer, trouble := e.sender.Vouch(w, e.now)
		if trouble.Cause != "" {
			e.trouble(trouble)
		}
		path, known := w.Path, w.Path != nil
		if q.trace != nil {
			path, known = new(q.trace.Path()), q.trace.Whole()
			if w.Before != nil {
				e.retraced(w.Before, path)
			}
		}
		if known && answer.Vouch == wire.Left && q.ask.Urgency == wire.Faint && q.ask.Lost && !q.ask.Queued {
			answer.FollowUp = uint32(e.sender.FollowUp(w, path, e.now))
		}
		if now := e.net.Now(); !q.ask.Brief {
			answer.Path, answer.Before = wire.PackPath(path, now), wire.PackPath(w.Before, now)
		}
		e.message(w.Tuple.Src, w.Tuple.Dst, q.header, answer)
		return true
	})
}
