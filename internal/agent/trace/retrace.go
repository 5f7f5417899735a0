package trace

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// The trace of a train that was lost whole dies with it, so its five-tuple is traced again until a trace gets through.
// Routes may have moved by then. So it is reported with controls: five-tuples of the same hosts, drawn at random and traced beside it.

const (
	// The latest mostLost five-tuples wait, for up to lostFor. In the long run retraceRate get controls each second.
	mostLost, lostFor, retraceRate = 16, time.Minute, 2
	// After a trace that does not get through, the next waits for retraceRest, and longer as the losses grow old.
	retraceRest, restPerAge = 500 * time.Millisecond, 8
	// Its controls start within sideBySide of the trace, besides the wait for replies.
	controlsEach, sideBySide = 3, 200 * time.Millisecond
)

type retraces struct {
	waiting []*lost     // oldest first
	next    api.Instant // when one may be traced again
	reports *rate.Limiter
}

// lost is a five-tuple that has lost a whole train.
type lost struct {
	tuple     api.Tuple
	dscp      uint8
	route     Route
	at, tried api.Instant

	trace    *Trace // nil while it waits for its turn
	controls []*Trace
}

// Lost takes a train that was lost whole, after Start has had its chance to trace it.
func (tr *Tracer) Lost(tuple api.Tuple, dscp uint8, route Route, at api.Instant) {
	r := &tr.retraces
	if route.KeyHops == 0 || slices.ContainsFunc(r.waiting, func(l *lost) bool { return l.tuple == tuple }) {
		return
	}
	l := &lost{tuple: tuple, dscp: dscp, route: route, at: at}
	if t := tr.traces[tuple]; t != nil && t.path.At >= at {
		l.trace = t
	}
	r.waiting = append(r.waiting[max(0, len(r.waiting)+1-mostLost):], l)
}

// Retracing reports whether any lost five-tuple is waiting.
func (tr *Tracer) Retracing() bool { return len(tr.retraces.waiting) > 0 }

// Retrace follows each Step, and returns the controls that have ended. draw returns a random five-tuple between the hosts of another.
// It traces one lost five-tuple at a time, so a loss that lasts costs two traces a second at most.
func (tr *Tracer) Retrace(now api.Instant, draw func(like api.Tuple) api.Tuple) (controls []api.Survey) {
	r := &tr.retraces
	r.waiting = slices.DeleteFunc(r.waiting, func(l *lost) bool {
		if l.trace != nil && tr.compare(l, now, draw) {
			controls = append(controls, l.surveys()...)
			return true
		}
		return now.Sub(l.at) > lostFor
	})
	busy := slices.ContainsFunc(r.waiting, func(l *lost) bool { return l.trace != nil && l.tried != 0 })
	if len(r.waiting) == 0 || busy || now < r.next || r.reports.TokensAt(now.Time()) < 1 {
		return controls
	}
	l := slices.MinFunc(r.waiting, func(a, b *lost) int { return cmp.Or(cmp.Compare(a.tried, b.tried), cmp.Compare(b.at, a.at)) })
	if l.trace == nil {
		if l.trace = tr.once(l, l.tuple, surveying, now); l.trace != nil {
			l.tried = now
		}
	}
	return controls
}

// once traces the key hops, in one round.
func (tr *Tracer) once(l *lost, tuple api.Tuple, urgency wire.Urgency, now api.Instant) *Trace {
	return tr.start(&Trace{tuple: tuple, dscp: l.dscp, route: l.route, urgency: urgency, rounds: 1}, l.route.KeyHops, now)
}

// compare follows a five-tuple's trace with controls, and reports whether those have ended.
func (tr *Tracer) compare(l *lost, now api.Instant, draw func(api.Tuple) api.Tuple) bool {
	r, t := &tr.retraces, l.trace
	if l.controls != nil {
		return !slices.ContainsFunc(l.controls, func(c *Trace) bool { return !c.Done })
	}
	if !t.Done && !t.Whole() {
		return false
	}
	if t.Whole() && !t.path.Pieced && now.Sub(t.path.At) <= sideBySide+tr.patience.slow && r.reports.AllowN(now.Time(), 1) {
		for range controlsEach {
			if c := tr.once(l, draw(l.tuple), wire.Heavy, now); c != nil {
				l.controls = append(l.controls, c)
			}
		}
	}
	if l.controls == nil {
		if l.trace = nil; l.tried != 0 {
			r.next = now.Add(max(retraceRest, now.Sub(l.at)/restPerAge))
		}
	}
	return false
}

// surveys returns the controls that were answered.
func (l *lost) surveys() (surveys []api.Survey) {
	path := l.trace.Path()
	lost := &api.Retrace{Tuple: l.tuple, Asked: path.Asked, Hops: path.Hops, Ports: path.Ports}
	for _, c := range l.controls {
		if c.Whole() {
			surveys = append(surveys, api.Survey{Tuple: c.tuple, Path: c.Path(), Lost: lost})
		}
	}
	return surveys
}
