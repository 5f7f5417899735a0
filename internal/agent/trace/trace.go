// Package trace finds the path of a five-tuple with TTL-limited probes. It does no I/O.
//
// Switches answer few of these, so a Tracer asks for no more than its budget,
// and skips the hops that the topology already fixes when the budget is short.
package trace

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const (
	// keep is how long a trace takes slow replies and serves repeated questions.
	keep = 5 * time.Second
	// Repeats is how often in a row a survey is repeated at once, while each takes another path than the last.
	Repeats = 3
	// After so many unanswered traces, a switch is taken to have no replies left for this host.
	exhausted, yieldFor = 3, time.Second
	// hushFor lasts from one volley to the next.
	hushFor = 400 * time.Millisecond
	// quietFor lasts from one round of the search for the cabling to the next.
	quietFor = 2 * time.Second
)

// Route is what the plan knows about the way to a rack.
type Route struct {
	Rack    int
	Hops    int
	KeyHops uint16
	Bundled uint16
}

func (r Route) all() uint16 { return uint16(1<<min(r.Hops, wire.MaxDistance) - 1) }

// Trace is the tracing of one five-tuple.
type Trace struct {
	// Done is set once waiting longer is unlikely to help. Path may still gain slow replies.
	Done bool

	tuple   api.Tuple
	dscp    uint8
	route   Route
	urgency wire.Urgency
	salt    uint64 // the same in all its probes, so that they take one path
	rounds  int
	sent    api.Instant // the latest round
	path    api.Path
}

// Path returns what is known so far.
func (t *Trace) Path() api.Path {
	path := t.path
	path.Hops, path.Ports = slices.Clone(path.Hops), slices.Clone(path.Ports)
	return path
}

// Whole reports whether every key hop, and at least one hop, has answered.
func (t *Trace) Whole() bool {
	key := t.route.KeyHops & t.route.all()
	return t.answered()&key == key && t.answered() != 0
}

// Answered reports whether any hop has answered.
func (t *Trace) Answered() bool { return t.answered() != 0 }

func (t *Trace) answered() (mask uint16) {
	for i, hop := range t.path.Hops {
		if hop.IsValid() {
			mask |= 1 << i
		}
	}
	return mask
}

// Tracer is not safe for concurrent use.
type Tracer struct {
	send     func(wire.Outgoing) error
	budget   budget
	patience patience
	retraces retraces
	stepped  api.Instant
	traces   map[api.Tuple]*Trace
	queue    []*Trace    // the same traces, oldest first
	silent   int         // traces of harmed trains in a row that a key hop has left unanswered
	silentAt api.Instant // the latest of those
	yields   api.Instant // until then such traces give way
	hushed   api.Instant // until then surveys and the traces of lost trains do
	quiet    api.Instant // until then all traces do
	named    bool        // some switch has named the port that a probe came in by
}

// New returns a Tracer with no budget yet.
func New(send func(wire.Outgoing) error) *Tracer {
	return &Tracer{send: send, budget: newBudget(), retraces: retraces{reports: rate.NewLimiter(retraceRate, 2*mostLost)}, traces: map[api.Tuple]*Trace{}}
}

// Start traces a five-tuple that was harmed. It returns nil if the budget does not allow it.
// A repeated call gets the same Trace.
func (tr *Tracer) Start(tuple api.Tuple, dscp uint8, route Route, urgency wire.Urgency, harmed, now api.Instant) *Trace {
	if t := tr.traces[tuple]; t != nil && t.path.At >= harmed {
		return t
	}
	if urgency != wire.Whole && tr.givesWay(now) {
		return nil
	}
	// Where a whole train went missing, it matters where the trace dies.
	hops := route.KeyHops
	if urgency == wire.Whole || tr.budget.quiet(now) {
		hops = route.all()
	}
	return tr.start(&Trace{tuple: tuple, dscp: dscp, route: route, urgency: urgency}, hops, now)
}

// Yield says that a test wants replies for a while. A switch that has stopped answering this host gives about one a second,
// and a heavy fault's hits would take each as it comes.
func (tr *Tracer) Yield(now api.Instant) { tr.yields = now.Add(yieldFor) }

// givesWay reports whether harmed trains go untraced for a test's sake. Only their traces can show that switches answer again,
// so a silence counts for no longer than a switch takes to earn a reply.
func (tr *Tracer) givesWay(now api.Instant) bool {
	return now < tr.yields && tr.silent >= exhausted && now.Sub(tr.silentAt) < time.Second/askerRate
}

// Hush leaves the switches' replies to an inquiry for a while. Surveys and the traces of lost trains,
// which a total loss sets off, would take each as it comes.
func (tr *Tracer) Hush(now api.Instant) { tr.hushed = now.Add(hushFor) }

// Quiet leaves all the switches' replies to the search for the cabling for a while.
func (tr *Tracer) Quiet(now api.Instant) { tr.quiet = now.Add(quietFor) }

// Survey traces a five-tuple from end to end, if the budget has room to spare.
func (tr *Tracer) Survey(tuple api.Tuple, dscp uint8, route Route, now api.Instant) *Trace {
	return tr.start(&Trace{tuple: tuple, dscp: dscp, route: route, urgency: surveying}, route.all(), now)
}

// Sample traces the key hops of a five-tuple. Harmed trains cannot crowd it out, so the caller must keep to a rate.
func (tr *Tracer) Sample(tuple api.Tuple, dscp uint8, route Route, now api.Instant) *Trace {
	return tr.start(&Trace{tuple: tuple, dscp: dscp, route: route, urgency: sampling}, route.KeyHops, now)
}

func (tr *Tracer) start(t *Trace, hops uint16, now api.Instant) *Trace {
	if now < tr.quiet || now < tr.hushed && (t.urgency == wire.Whole || t.urgency == surveying) {
		return nil
	}
	if tr.named {
		t.route.KeyHops, hops = t.route.KeyHops|t.route.Bundled, hops|t.route.Bundled
	}
	t.salt = uint64(now)
	t.path = api.Path{At: now, Hops: make([]netip.Addr, bits.Len16(t.route.all()))}
	if !tr.ask(t, hops, now) {
		return nil
	}
	tr.traces[t.tuple] = t
	tr.queue = append(tr.queue, t)
	return t
}

// ask sends a round of probes, and reports whether any left.
func (tr *Tracer) ask(t *Trace, hops uint16, now api.Instant) (asked bool) {
	for hops = tr.budget.take(t, hops&t.route.all(), now); hops != 0; hops &= hops - 1 {
		i := bits.TrailingZeros16(hops)
		if tr.send(wire.SaltedTraceProbe(t.tuple, t.dscp, uint8(i+1), t.salt)) == nil {
			t.path.Asked |= 1 << i
			asked = true
		}
	}
	t.rounds++
	t.sent = now
	return asked
}

// Reply takes a switch's answer.
func (tr *Tracer) Reply(r wire.Reply) {
	t := tr.traces[r.Tuple]
	if t == nil || t.path.Asked&(1<<(r.Distance-1)) == 0 || t.path.Hops[r.Distance-1].IsValid() {
		return
	}
	tr.patience.replied(tr.stepped.Sub(t.sent))
	t.path.Pieced = t.path.Pieced || t.path.At != t.sent && t.answered() != 0
	t.path.Answer(r.Distance-1, r.From, r.Port)
	t.path.At, tr.named = t.sent, tr.named || r.Port != 0
	if t.urgency <= wire.Heavy && t.route.KeyHops&(1<<(r.Distance-1)) != 0 {
		tr.silent = 0
	}
	t.Done = t.Done || t.answered() == t.path.Asked
}

// Step gives unanswered hops a second round, and ends traces that have had theirs.
func (tr *Tracer) Step(now api.Instant) {
	tr.stepped = now
	tr.queue = slices.DeleteFunc(tr.queue, func(t *Trace) bool {
		waited := now.Sub(t.sent)
		if !t.Done && waited >= tr.patience.wait() {
			// The hops beside a silent one may stand in for it. In a storm, though, a switch is silent because
			// it has been asked too much, and the budget is better spent on first rounds for other five-tuples.
			storm := t.urgency <= wire.Heavy && tr.budget.replies.TokensAt(now.Time()) < float64(tr.budget.replies.Burst())/2
			if t.rounds == 1 && t.urgency <= wire.Heavy && !t.Whole() {
				tr.silent, tr.silentAt = tr.silent+1, now
			}
			t.Done = t.rounds > 1 || storm || !tr.ask(t, ^t.answered(), now)
		}
		if waited > keep && tr.traces[t.tuple] == t {
			delete(tr.traces, t.tuple)
		}
		return waited > keep
	})
}
