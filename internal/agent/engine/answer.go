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
	window sender.Window
	asked  api.Instant
	trace  *trace.Trace
}

// question starts on an answer. The trace goes out at once, before the route can move.
func (e *Engine) question(a *wire.Arrival, ask wire.Ask) {
	self, peer, h := a.Tuple.Dst, a.Tuple.Src, &a.Header
	header := wire.Header{Kind: wire.KindAnswer, Incarnation: h.Incarnation, Window: h.Window}
	w, ok := e.sender.Window(self, peer, h)
	if !ok {
		e.message(self, peer, header, wire.Answer{Vouch: wire.Unsure})
		return
	}
	if len(e.answers.waiting) == maxQuestions {
		return
	}
	if w.Route.Hops == 0 { // there is no topology, so the way back has to tell
		w.Route.Hops, w.Route.KeyHops = max(0, wire.TTL-int(a.TTL)), ^uint16(0)
	}
	q := question{header: header, window: w, asked: e.now}
	if !ask.Brief {
		q.trace = e.tracer.Start(w.Tuple, w.DSCP(), w.Route, ask.Urgency, w.Sent, e.now)
	}
	e.answers.waiting, e.answers.latest = append(e.answers.waiting, q), e.now
	if ask.Urgency == wire.Whole {
		e.surveys.alarm(e.plan.Survey, e.now)
	}
}

func (e *Engine) answer() {
	e.answers.waiting = slices.DeleteFunc(e.answers.waiting, func(q question) bool {
		if q.asked > e.host.checked || q.trace != nil && !q.trace.Done {
			return false
		}
		answer, trouble := e.sender.Vouch(&q.window, e.now)
		if trouble.Cause != "" {
			e.trouble(trouble)
		}
		if q.trace != nil {
			path := q.trace.Path()
			answer.Asked, answer.Hops, answer.TraceAge = path.Asked, path.Hops, uint32(e.net.Now()-path.At)
		}
		e.message(q.window.Tuple.Src, q.window.Tuple.Dst, q.header, answer)
		return true
	})
}
