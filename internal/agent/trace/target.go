package trace

import (
	"math"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const (
	// A target is traced every routineEvery, as far as replies allow. One that draws none waits up to four times that.
	routineEvery = 2 * time.Second
	// A path that has moved often moves back, with no loss to show it. It is traced twice as often for unsettledFor.
	unsettledFor = time.Minute
	// questionEvery holds while a target loses everything.
	questionEvery = time.Second
	// leastApart is the least time between a target's traces, unless its path has become unknown.
	leastApart = 300 * time.Millisecond
	// keptTraces bounds a target's history.
	keptTraces = 24
)

// Target is a five-tuple that a Queue traces.
type Target struct {
	Tuple api.Tuple
	DSCP  uint8
	Route Route
	// Traces are the latest, oldest first. Dropped counts those before them.
	Traces  []api.MapTrace
	Dropped int

	expires api.Instant // if it is traced only once
	dead    bool
	need    api.TraceNeed
	wanted  api.Instant // when the need was last stated
	tried   api.Instant
	moved   api.Instant
	// failures counts the traces in a row that a key hop has left unanswered.
	failures int
	// switches are those that answered since the path last changed.
	switches [wire.MaxDistance]netip.Addr
	attempt  *attempt // the latest
}

// Want asks for a trace ahead of the routine ones.
func (t *Target) Want(need api.TraceNeed, now api.Instant) {
	t.need, t.wanted = max(t.need, min(need, api.TraceUnknown)), now
}

// Harmed asks for a trace, unless one has begun since a harmed train was sent.
func (t *Target) Harmed(sent, now api.Instant) {
	if t.tried < sent {
		t.Want(api.TraceHarmed, now)
	}
}

// SetDead says whether the five-tuple loses all its trains. One that recovers may have done so on another path.
func (t *Target) SetDead(dead bool, now api.Instant) {
	if dead != t.dead {
		t.Want(api.TraceSuspect, now)
	}
	t.dead = dead
}

// Tried reports whether the path has been traced, or has twice failed to show.
func (t *Target) Tried() bool {
	return t.Route.KeyHops == 0 || len(t.Traces) > 0 && t.failures != 1
}

// Pending reports whether a trace that was wanted at the given time is under way, or may begin at any moment.
// The target may be nil.
func (t *Target) Pending(wanted, now api.Instant) bool {
	switch {
	case t == nil, now.Sub(wanted) > startWithin+2*LongestWait:
		return false
	case t.running():
		return t.tried.Sub(wanted) <= startWithin
	}
	return t.need > api.TraceRoutine && t.due() <= now && now.Sub(wanted) < startWithin
}

func (t *Target) running() bool { return t.attempt != nil && !t.attempt.done }

// urgency is the need with which the target waits for its turn.
func (t *Target) urgency() api.TraceNeed {
	if t.dead && t.expires == 0 {
		return max(t.need, api.TraceSuspect)
	}
	return t.need
}

// due returns the earliest time for the next trace.
func (t *Target) due() api.Instant {
	wait := routineEvery * time.Duration(min(1+t.failures/2, 4))
	switch {
	case t.expires != 0 && t.need == api.TraceRoutine:
		return math.MaxInt64
	case t.need == api.TraceUnknown && t.failures == 0, t.tried == 0:
		return t.tried
	case t.need > api.TraceRoutine:
		wait = leastApart * time.Duration(min(1+t.failures/2, 4))
	case t.dead:
		wait = questionEvery
	case t.moved != 0 && t.tried.Sub(t.moved) < unsettledFor:
		wait /= 2
	}
	return t.tried.Add(wait)
}

// record adds a trace to the history, and reports whether it shows another path than the one known.
func (t *Target) record(trace api.MapTrace, keys uint16) (moved bool) {
	for i, hop := range trace.Path.Hops {
		moved = moved || hop.IsValid() && t.switches[i].IsValid() && hop != t.switches[i]
	}
	if moved {
		t.moved = trace.Path.At
		clear(t.switches[:])
	}
	for i, hop := range trace.Path.Hops {
		if hop.IsValid() {
			t.switches[i] = hop
		}
	}
	if n := len(t.Traces); n > 0 && repeats(&trace, &t.Traces[n-1], keys) {
		t.Traces[n-1].Held = trace.Path.At
		return false
	}
	if len(t.Traces) == keptTraces {
		t.Traces = slices.Delete(t.Traces, 0, 1)
		t.Dropped++
	}
	t.Traces = append(t.Traces, trace)
	return moved
}

// repeats reports whether a trace says only that an earlier one still holds.
func repeats(trace, earlier *api.MapTrace, keys uint16) bool {
	now, then := &trace.Path, &earlier.Path
	if trace.Dead || earlier.Dead || then.Pieced || answered(now)&keys != keys || answered(now) == 0 ||
		len(now.Hops) != len(then.Hops) {
		return false
	}
	for i, hop := range now.Hops {
		if hop.IsValid() && (hop != then.Hops[i] || now.Port(i) != then.Port(i)) {
			return false
		}
	}
	return true
}

func answered(p *api.Path) (hops uint16) {
	for i, hop := range p.Hops {
		if hop.IsValid() {
			hops |= 1 << i
		}
	}
	return hops
}

// Around returns the last trace before a moment in which the key hops answered, and the first trace after it.
func (t *Target) Around(at api.Instant) (before, after *api.Path) {
	keys := t.Route.keys(false)
	for i := range t.Traces {
		trace := &t.Traces[i]
		for _, p := range [...]*api.Path{new(trace.Path), lastRepeat(trace, t.Route.keys(true))} {
			switch {
			case p == nil:
			case p.At >= at:
				return before, p
			case answered(p)&keys == keys:
				before = p
			}
		}
	}
	return before, nil
}

// lastRepeat returns what the trace at the time Held is sure to have drawn, or nil if there was none.
func lastRepeat(trace *api.MapTrace, keys uint16) *api.Path {
	first := &trace.Path
	keys &= answered(first)
	if trace.Held == 0 || keys == 0 {
		return nil
	}
	p := &api.Path{At: trace.Held, Asked: keys, Hops: make([]netip.Addr, len(first.Hops))}
	for i := range eachHop(keys) {
		p.Answer(i, first.Hops[i], first.Port(i))
	}
	return p
}

// meets reports whether another target is known to cross the same switch at a hop.
func (t *Target) meets(other *Target, hop int) bool {
	if other.Tuple.Src != t.Tuple.Src || hop >= other.Route.Hops {
		return false
	}
	if t.switches[hop].IsValid() && other.switches[hop].IsValid() {
		return t.switches[hop] == other.switches[hop]
	}
	keys, sameRack := t.Route.KeyHops, t.Route == other.Route
	switch {
	case (keys|other.Route.KeyHops)&(1<<hop) != 0:
		return false
	case hop == 0, hop == t.Route.Hops-1 && sameRack:
		return true
	case keys != other.Route.KeyHops, keys>>hop == 0 && !sameRack:
		return false
	}
	// The key hops fix the others.
	for i := range eachHop(keys) {
		if !t.switches[i].IsValid() || t.switches[i] != other.switches[i] {
			return false
		}
	}
	return true
}

// keys returns the hops that a trace must ask. named says that answers give their ports.
// Where the plan does not know the way, that is the middle hop, and the others are asked as replies allow.
func (r Route) keys(named bool) uint16 {
	switch {
	case r.unplanned():
		return 1 << (r.Hops / 2) & r.all()
	case named:
		return (r.KeyHops | r.Bundled) & r.all()
	}
	return r.KeyHops & r.all()
}

func (r Route) unplanned() bool { return r.KeyHops == math.MaxUint16 }

// eachHop yields the numbers of the bits that are set.
func eachHop(hops uint16) func(func(int) bool) {
	return func(yield func(int) bool) {
		for rest := hops; rest != 0 && yield(bits.TrailingZeros16(rest)); {
			rest &= rest - 1
		}
	}
}
