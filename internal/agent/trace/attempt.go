package trace

import (
	"math/bits"
	"net/netip"
	"slices"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// attempt is one trace of a target. If a hop stays silent it has a second round.
type attempt struct {
	api.MapTrace
	need   api.TraceNeed
	sent   api.Instant // the latest round
	second bool
	done   bool
	// control is the five-tuple on which the second round has asked a dead target's first silent hop.
	control    api.Tuple
	controlHop int
}

func (q *Queue) start(t *Target, hops uint16, need api.TraceNeed) {
	path := api.Path{At: q.now, Hops: make([]netip.Addr, bits.Len16(t.Route.all()))}
	t.attempt = &attempt{MapTrace: api.MapTrace{Path: path, Dead: t.dead}, need: need}
	q.ask(t, hops)
	if t.attempt.Path.Asked == 0 { // the host sent none
		t.attempt.done, t.need = true, min(need, api.TraceSuspect)
	}
}

func (q *Queue) ask(t *Target, hops uint16) {
	t.attempt.sent = q.now
	for i := range eachHop(hops) {
		if q.send(wire.TraceProbe(t.Tuple, t.DSCP, uint8(i+1))) == nil {
			t.attempt.Path.Asked |= 1 << i
		}
	}
}

// Reply takes a switch's answer. It counts those to anybody else on this host too.
func (q *Queue) Reply(r wire.Reply) {
	hop := r.Distance - 1
	q.allowances.spend(r.From, hop, q.now)
	for _, t := range q.targets {
		if t.running() && t.attempt.second && t.attempt.control == r.Tuple && t.attempt.controlHop == hop {
			q.controlled(t, r)
		}
	}
	t := q.byTuple[r.Tuple]
	if t == nil || t.attempt == nil {
		return
	}
	a, keys := t.attempt, t.Route.keys(q.named)
	before := answered(&a.Path)
	if (a.Path.Asked&^before)&(1<<hop) == 0 {
		return
	}
	q.patience.replied(q.now.Sub(a.sent))
	q.named = q.named || r.Port != 0
	a.Path.Answer(hop, r.From, r.Port)
	if a.second && !a.Dead {
		a.Path.Pieced = a.Path.Pieced || a.Path.At != a.sent && before != 0
		a.Path.At = a.sent
	}
	// An answer that comes after the end still counts if it completes the path.
	completes := before&keys != keys && answered(&a.Path)&keys == keys
	if answered(&a.Path) == a.Path.Asked || a.done && completes {
		q.finish(t)
	}
}

// controlled takes the answer to a control, which counts if it comes from the switch that was expected.
func (q *Queue) controlled(t *Target, r wire.Reply) {
	hop := t.attempt.controlHop
	for _, known := range [...]*Target{t, q.byTuple[r.Tuple]} {
		if known == nil || known.switches[hop].IsValid() && known.switches[hop] != r.From {
			return
		}
	}
	t.attempt.Controlled = 1 << hop
	q.finish(t)
}

// followUp gives a trace whose answers are overdue its second round, or ends it.
func (q *Queue) followUp(t *Target) {
	a := t.attempt
	if q.now.Sub(a.sent) < q.patience.wait() {
		return
	}
	silent := a.Path.Asked &^ answered(&a.Path)
	for i := range eachHop(silent) {
		// The switch has either spent a reply that was lost, or has fewer left than was thought.
		if !a.Dead && t.switches[i].IsValid() {
			q.allowances.spend(t.switches[i], i, q.now)
		}
	}
	keys := silent & t.Route.keys(q.named)
	// The hops beside a silent one may stand in for it.
	again := q.spare(t, (keys<<1|keys|keys>>1)&t.Route.all()&^answered(&a.Path), leastLeft[api.TraceHarmed])
	switch {
	case a.second:
		q.finish(t)
	case a.Dead && q.askControl(t):
		a.second = true
	case !a.Dead && again != 0:
		a.second = true
		q.ask(t, again)
	default:
		q.finish(t)
	}
}

// askControl asks the first switch that a dead target's trace has not reached, on a five-tuple that works.
func (q *Queue) askControl(t *Target) bool {
	a := t.attempt
	reached := bits.Len16(answered(&a.Path))
	beyond := a.Path.Asked >> reached
	if beyond == 0 {
		return false
	}
	hop := reached + bits.TrailingZeros16(beyond)
	suits := func(c *Target) bool { return !c.dead && c.expires == 0 && c != t && t.meets(c, hop) }
	i := slices.IndexFunc(q.targets, suits)
	if i < 0 {
		return false
	}
	control := q.targets[i]
	a.control, a.controlHop, a.sent = control.Tuple, hop, q.now
	return q.send(wire.TraceProbe(control.Tuple, t.DSCP, uint8(hop+1))) == nil
}

func (q *Queue) finish(t *Target) {
	a, keys := t.attempt, t.Route.keys(q.named)
	a.done = true
	trace := a.MapTrace
	trace.Path.Hops, trace.Path.Ports = slices.Clone(a.Path.Hops), slices.Clone(a.Path.Ports)
	trace.Controlled &^= answered(&trace.Path)
	if answered(&a.Path)&keys == a.Path.Asked&keys {
		t.failures = 0
	} else {
		t.failures++
	}
	if t.failures == 1 && !a.Dead && t.expires == 0 {
		t.Want(a.need, q.now)
	}
	awaited := a.need >= api.TraceSuspect && len(t.Traces) > 0
	moved := t.record(trace, keys)
	q.Urgent = q.Urgent || t.expires == 0 && (moved || awaited)
}
