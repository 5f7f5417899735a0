package trace

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const (
	// startsPerStep spreads out the traces that a whole fleet owes at one moment.
	startsPerStep = 2
	// One trace in everyHopOneIn asks all hops, which checks the topology.
	everyHopOneIn = 16
	// A five-tuple that is traced only once gets startWithin to begin, and is kept for onceKept.
	startWithin, onceKept = 60 * time.Millisecond, 4 * time.Second
	mostOnce              = 48
)

// A trace asks a switch only if that has so many replies left, so a lesser need leaves some for a greater one.
var leastLeft = [...]float64{api.TraceRoutine: 5, api.TraceHarmed: 3, api.TraceSuspect: 2, api.TraceUnknown: 1.2}

// Queue traces five-tuples again and again: those of the greatest need first, and then those that have waited longest.
// It keeps within the host's quota, and within what each switch answers one host. It is not safe for concurrent use.
type Queue struct {
	// Urgent is set when a trace has ended that the locator is waiting for, or should know of. The caller clears it.
	Urgent bool

	send       func(wire.Outgoing) error
	targets    []*Target
	byTuple    map[api.Tuple]*Target
	once       int // the targets that expire
	waiting    []*Target
	quotas     []*quota
	allowances allowances
	patience   patience
	named      bool // some switch has named the port that a probe came in by
	now, swept api.Instant
	started    int
	inFlight   int           // the traces of this step, whose replies the allowances have yet to count
	everyHop   *rate.Limiter // of harmed five-tuples
	jumps      *rate.Limiter
}

// NewQueue returns one that traces nothing before Assign.
func NewQueue(send func(wire.Outgoing) error) *Queue {
	return &Queue{
		send: send, byTuple: map[api.Tuple]*Target{}, allowances: allowances{},
		everyHop: rate.NewLimiter(0.2, 3), jumps: rate.NewLimiter(0.5, 1),
	}
}

// Assign sets the quotas. One that is unchanged keeps its level.
func (q *Queue) Assign(distances []api.Distance) {
	quotas := make([]*quota, len(distances))
	for i, d := range distances {
		quotas[i] = q.quota(d.Hops)
		if quotas[i] == nil || quotas[i].Distance != d {
			quotas[i] = newQuota(d)
		}
	}
	q.quotas = quotas
}

// quota returns the one for paths of a length. A length that the plan does not have takes from the last.
func (q *Queue) quota(hops int) (found *quota) {
	for _, found = range q.quotas {
		if found.Hops == hops {
			break
		}
	}
	return found
}

// Add traces a five-tuple until it is removed.
func (q *Queue) Add(tuple api.Tuple, dscp uint8, route Route, now api.Instant) *Target {
	t := q.target(tuple, dscp, route)
	t.expires = 0
	if t.attempt == nil {
		t.Want(api.TraceUnknown, now)
	}
	return t
}

// Remove ends a target's traces. Once can still find it for a while.
func (q *Queue) Remove(t *Target, now api.Instant) {
	t.expires, t.need, t.dead = now.Add(onceKept), api.TraceRoutine, false
}

// Once traces the five-tuple of a harmed train, if the replies allow it at once. It returns nil if too many wait.
func (q *Queue) Once(tuple api.Tuple, dscp uint8, route Route, whole bool, sent, now api.Instant) *Target {
	t := q.byTuple[tuple]
	if t == nil {
		if q.once >= mostOnce {
			return nil
		}
		q.once++
		t = q.target(tuple, dscp, route)
		t.expires, t.dead = now.Add(onceKept), whole
	}
	t.Route = route // the peer's packets may have shown another distance
	t.Harmed(sent, now)
	return t
}

func (q *Queue) target(tuple api.Tuple, dscp uint8, route Route) *Target {
	t := q.byTuple[tuple]
	if t == nil {
		t = &Target{Tuple: tuple, DSCP: dscp, Route: route}
		q.byTuple[tuple], q.targets = t, append(q.targets, t)
	}
	return t
}

// Step follows up the traces that are under way, and begins others.
func (q *Queue) Step(now api.Instant) {
	q.now, q.inFlight = now, 0
	q.forget()
	q.waiting = q.waiting[:0]
	for _, t := range q.targets {
		if t.running() {
			q.followUp(t)
		} else if t.due() <= now {
			q.waiting = append(q.waiting, t)
		}
	}
	slices.SortStableFunc(q.waiting, func(a, b *Target) int {
		return cmp.Or(cmp.Compare(b.urgency(), a.urgency()), cmp.Compare(a.due(), b.due()))
	})
	for _, t := range q.waiting {
		if q.inFlight < startsPerStep && q.tryToStart(t) {
			q.inFlight++
		}
	}
}

func (q *Queue) forget() {
	q.once = 0
	q.targets = slices.DeleteFunc(q.targets, func(t *Target) bool {
		if t.expires == 0 {
			return false
		}
		if q.now.Sub(t.wanted) >= startWithin {
			t.need = api.TraceRoutine
		}
		if !t.running() && (q.now > t.expires || t.attempt == nil && t.need == api.TraceRoutine) {
			delete(q.byTuple, t.Tuple)
			return true
		}
		q.once++
		return false
	})
	if q.now.Sub(q.swept) >= time.Second {
		q.swept = q.now
		q.allowances.forgetFull(q.now)
	}
}

// tryToStart begins a target's trace if the quota and its switches allow it.
func (q *Queue) tryToStart(t *Target) bool {
	need, quota := t.urgency(), q.quota(t.Route.Hops)
	if quota == nil {
		return false
	}
	payer := quota.payer(need, q.now)
	keys := t.Route.keys(q.named)
	if payer == nil {
		return false
	}
	spare := q.spare(t, keys, leastLeft[need])
	// A key hop at either end is shared by many paths. The middle one says most, so a first trace does not wait.
	partial := spare != keys && t.attempt == nil && spare&(1<<(t.Route.Hops/2)) != 0
	if partial {
		keys = spare
	} else if spare != keys && !q.jumpsAhead(t, keys) {
		return false
	}
	hops := keys | q.extraHops(t, need)
	q.started++
	t.tried, t.need = q.now, api.TraceRoutine
	if hops == 0 {
		return false
	}
	payer.AllowN(q.now.Time(), 1)
	q.start(t, hops, need)
	if partial {
		t.need = need
	}
	return true
}

// jumpsAhead lets a target go before the greater needs that have long kept it waiting. Few may.
func (q *Queue) jumpsAhead(t *Target, keys uint16) bool {
	const longest = 10 * time.Second
	return q.now.Sub(t.tried) > longest && t.expires == 0 && q.spare(t, keys, leastLeft[api.TraceUnknown]) == keys &&
		q.jumps.AllowN(q.now.Time(), 1)
}

// extraHops returns the hops to ask besides the key hops.
func (q *Queue) extraHops(t *Target, need api.TraceNeed) uint16 {
	harmed := need == api.TraceHarmed || need == api.TraceSuspect
	switch {
	case t.dead, t.Route.unplanned() && harmed:
		return q.spare(t, t.Route.all(), leastLeft[api.TraceSuspect])
	case q.started%everyHopOneIn == 0, harmed && q.everyHop.AllowN(q.now.Time(), 1):
		return q.spare(t, t.Route.all(), leastLeft[api.TraceHarmed]+1)
	}
	return 0
}

// spare returns those of a target's hops whose switches have so many replies left.
func (q *Queue) spare(t *Target, hops uint16, least float64) (spare uint16) {
	for i := range eachHop(hops) {
		if q.allowances.left(t.switches[i], i, q.now) >= least+float64(q.inFlight) {
			spare |= 1 << i
		}
	}
	return spare
}
