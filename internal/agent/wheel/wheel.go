// Package wheel is the rotation's small wheel: the few five-tuples that get most of a host's probes, and whose paths
// it keeps tracing. It does no I/O. Times are on the host's monotonic clock.
//
//	wheel.go   which five-tuples there are
//	rates.go   how much each sends
//	orders.go  what the locator asks for
//	news.go    what it is told
package wheel

import (
	"slices"
	"time"

	"dropsight/internal/agent/sender"
	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

const (
	// A five-tuple is used without a trace after so long, if it is planned, or else after briefTraceWait.
	traceWait, briefTraceWait = 4 * time.Second, 200 * time.Millisecond
	// lastTraceWait is how long one that has stopped is kept for its last trace.
	lastTraceWait = time.Second
)

// Wheel is not safe for concurrent use.
type Wheel struct {
	// Traces is the host's one queue of traces.
	Traces *trace.Queue

	sender *sender.Sender
	ports  rotation.Ports
	now    api.Instant
	class  uint8 // that traces are sent in

	plan     []sender.SmallWheel
	assigned uint64 // the sender's number for that plan
	limits   Limits
	stale    bool // the rates need working out again

	tuples  []*tuple // in order of ID
	byTuple map[api.Tuple]*tuple
	ended   []*tuple // oldest first
	lastID  api.MapID

	drawn uint64 // counts the random draws
	news  news
}

// tuple is a mapped five-tuple.
type tuple struct {
	*sender.Flow
	id     api.MapID
	target *trace.Target
	stage  stage
	since  api.Instant // when it reached that stage

	probes, cost float64 // as from sender.MeanTrain
	weight       float64 // as in api.MapOrder
	// raises are the orders for its rate that still hold. Without any, one that is not planned stops.
	raises []raise

	told told
}

// raise is the least trains/s to send up to some time.
type raise struct {
	trains float64
	until  api.Instant
}

func (t *tuple) wanted() (trains float64) {
	for _, r := range t.raises {
		trains = max(trains, r.trains)
	}
	return trains
}

type stage uint8

const (
	tracing stage = iota // it waits for its first trace
	sending
	stopped // it waits for its last trace
	ended
)

func (t *tuple) planned() bool { return t.Origin == api.OriginPlanned }

// New returns a wheel that needs an Assign. The seed must differ from that of earlier ones.
func New(s *sender.Sender, ports rotation.Ports, seed uint32) *Wheel {
	return &Wheel{
		Traces: trace.NewQueue(s.Meter.Send), sender: s, ports: ports, byTuple: map[api.Tuple]*tuple{},
		lastID: api.MapID(seed % (1 << 15)), drawn: uint64(seed) << 32, news: news{whole: true},
	}
}

// Assign follows the sender's. Without a Mapping, every five-tuple ends.
func (w *Wheel) Assign(a *api.Assignment, now api.Instant) {
	w.now = now
	if a.Mapping != nil {
		w.Traces.Assign(a.Mapping.Distances)
	}
	if len(a.Classes) > 0 {
		w.class = uint8(a.Classes[0])
	}
	w.followPlan()
}

// followPlan keeps the five-tuples that the sender's plan still has.
func (w *Wheel) followPlan() {
	plan, assigned := w.sender.SmallWheels()
	if assigned == w.assigned {
		return
	}
	w.plan, w.assigned, w.stale = plan, assigned, true
	planned := map[api.Tuple]bool{}
	for _, small := range plan {
		for _, five := range small.Tuples {
			planned[five] = true
		}
	}
	for _, t := range w.tuples {
		if !w.sender.Reaches(t.Tuple) || t.planned() != planned[t.Tuple] {
			w.end(t)
			continue
		}
		t.probes, t.cost = w.sender.MeanTrain(t.Flow)
		t.target.Route, _ = w.sender.Route(t.Tuple.Src, t.Tuple.Dst)
	}
	w.sweep()
	for _, small := range plan {
		for _, five := range small.Tuples {
			w.add(api.MappedTuple{Tuple: five})
		}
	}
}

// add returns nil if the five-tuple is mapped already, or cannot be.
func (w *Wheel) add(spec api.MappedTuple) *tuple {
	if w.byTuple[spec.Tuple] != nil || !w.sender.Reaches(spec.Tuple) {
		return nil
	}
	class := w.class
	if spec.OneClass {
		class = spec.DSCP
	}
	route, _ := w.sender.Route(spec.Tuple.Src, spec.Tuple.Dst)
	w.lastID++
	t := &tuple{Flow: w.sender.Open(spec), id: w.lastID, since: w.now, weight: 1}
	t.target = w.Traces.Add(spec.Tuple, class, route, w.now)
	t.probes, t.cost = w.sender.MeanTrain(t.Flow)
	w.tuples, w.byTuple[spec.Tuple] = append(w.tuples, t), t
	return t
}

// Step comes before the sender's Tick.
func (w *Wheel) Step(limits Limits, now api.Instant) {
	w.now = now
	w.followPlan()
	// The fault may be over by the time that these are reported as unanswered.
	for _, lost := range w.sender.Unreached() {
		w.Traces.Once(lost.Tuple, lost.DSCP(), lost.Route, true, lost.Sent, now)
	}
	for _, t := range w.tuples {
		w.advance(t)
	}
	w.sweep()
	w.Traces.Step(now)
	if w.stale || limits != w.limits {
		w.limits, w.stale = limits, false
		w.setRates()
	}
}

// Harmed takes a receiver's question about a train of either wheel.
// It returns the target that has the train's traces, or nil if there will be none.
func (w *Wheel) Harmed(train *sender.Window, ask wire.Ask, now api.Instant) *trace.Target {
	whole := ask.Urgency == wire.Whole
	if flow := train.Flow(); flow != nil && whole {
		flow.Lost(train.Sent)
	}
	if ask.Brief {
		return nil
	}
	return w.Traces.Once(train.Tuple, train.DSCP(), train.Route, whole, train.Sent, now)
}

// advance moves a five-tuple on to its next stage when that is due.
func (w *Wheel) advance(t *tuple) {
	waited := w.now.Sub(t.since)
	switch t.stage {
	case tracing:
		if t.target.Tried() || waited >= traceWait || !t.planned() && waited >= briefTraceWait {
			t.stage, t.since, w.stale = sending, w.now, true
			for i := range t.raises {
				t.raises[i].until = t.raises[i].until.Add(min(waited, briefTraceWait))
			}
		}
	case sending:
		t.target.SetDead(w.sender.Dead(t.Flow, w.now), w.now)
		w.expire(t)
	case stopped:
		if waited >= lastTraceWait {
			w.end(t)
		}
	case ended:
	}
}

// expire drops the raises whose time is up.
func (w *Wheel) expire(t *tuple) {
	before := len(t.raises)
	t.raises = slices.DeleteFunc(t.raises, func(r raise) bool { return r.until <= w.now })
	w.stale = w.stale || len(t.raises) < before
	if len(t.raises) == 0 && !t.planned() {
		t.stage, t.since = stopped, w.now
		t.target.Want(api.TraceHarmed, w.now)
	}
}

func (w *Wheel) end(t *tuple) {
	w.sender.Close(t.Flow, w.now)
	w.Traces.Remove(t.target, w.now)
	delete(w.byTuple, t.Tuple)
	t.stage, t.since, w.stale = ended, w.now, true
	w.ended = append(w.ended, t)
}

// sweep drops the five-tuples that have ended from the list, and in time from memory.
func (w *Wheel) sweep() {
	const mostEnded = 512
	w.tuples = slices.DeleteFunc(w.tuples, func(t *tuple) bool { return t.stage == ended })
	for len(w.ended) > mostEnded || len(w.ended) > 0 && w.now.Sub(w.ended[0].since) > api.TallyMemory {
		w.news.whole = w.news.whole || !w.ended[0].told.ended
		w.ended = w.ended[1:]
	}
}
