package engine

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/agent/sender"
	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// A dead rack leaves visits unanswered at every other host, for as long as it lasts. So they are reported in batches:
// at once for a rack that is new to it, and then with waits that grow with the fleet.
const (
	maxBatch        = 64 // of unanswered visits, and of lost acks
	firstBatchWait  = 500 * time.Millisecond
	leastLastWait   = 2 * time.Second
	lastWaitPerPeer = 4 * time.Millisecond
	mostLastWait    = 16 * time.Second
	// A peer that has acknowledged nothing for goneAfter is taken to be gone.
	goneAfter = 8 * time.Second
)

// outages are the visits and acks that were lost altogether, and are not yet reported.
type outages struct {
	visits   []unansweredVisit
	unheard  []api.Unheard
	batches  backoff
	lastWait time.Duration
	racks    map[int]api.Instant // the latest unanswered visit to each
	reached  map[int]api.Instant // the latest trace of such a visit that got to the rack's own switch
	news     bool                // the batch has a rack that was answering before
	flushed  api.Instant
}

type unansweredVisit struct {
	api.Unanswered
	rack  int
	trace *trace.Trace
	// unkeyed says that IPsec discarded packets meanwhile. The visit is then in doubt, unless its trace clears it.
	unkeyed bool
}

func (o *outages) assign(roster *api.Roster) {
	peers := 0
	for _, rack := range roster.Racks {
		peers += len(rack)
	}
	o.lastWait = min(max(time.Duration(peers)*lastWaitPerPeer, leastLastWait), mostLastWait)
}

// listeningAt reports whether the host has been running since the given time, and an address has missed no arrival.
// The zero address stands for all of them.
func (e *Engine) listeningAt(own netip.Addr, since api.Instant) bool {
	return since > max(e.ledger.Blind.Of(own).Last(), e.gaps.Last())
}

func (e *Engine) watchOutages(settled api.Instant) {
	o := &e.outages
	for _, u := range e.sender.Unanswered(min(settled, e.host.known(), e.acksCovered()), e.listeningAt) {
		ended := u.At.Add(u.Lasted)
		if e.mayHaveMoved(u.Tuple, u.At, ended) {
			e.doubtWhole(u.Tuple.Src, u.Sent, u.At, ended, whileUnread)
			continue
		}
		unkeyed := e.unkeyedDuring(u.Tuple.Dst, u.At, ended)
		u.OnlyProbes = e.ledger.OnlyProbes(u.Tuple.Dst, ended)
		news := e.now.Sub(o.racks[u.Route.Rack]) > 2*mostLastWait
		o.racks[u.Route.Rack], o.news = e.now, o.news || news
		i := slices.IndexFunc(o.visits, func(v unansweredVisit) bool {
			return v.unkeyed == unkeyed && evidence.SamePeer(&v.Unanswered, &u.Unanswered)
		})
		if i >= 0 {
			evidence.AddVisits(&o.visits[i].Unanswered, &u.Unanswered)
		} else if len(o.visits) < maxBatch || news && len(o.visits) < 2*maxBatch {
			o.visits = append(o.visits, e.traceVisit(&u, unkeyed))
		}
	}
	if len(o.visits)+len(o.unheard) == 0 || len(o.visits) > 0 && e.tracing(&o.visits[0]) {
		return
	}
	o.batches.raised = true
	if o.batches.due(firstBatchWait, o.lastWait, e.now) || o.news && e.now.Sub(o.flushed) >= firstBatchWait {
		e.flushOutages()
	}
}

func (e *Engine) traceVisit(u *sender.Unanswered, unkeyed bool) unansweredVisit {
	v := unansweredVisit{Unanswered: u.Unanswered, rack: u.Route.Rack, unkeyed: unkeyed}
	if unkeyed || !e.tracedEnough(u) {
		v.trace = e.tracer.Start(u.Tuple, 0, u.Route, wire.Whole, u.At, e.now)
	}
	return v
}

// tracedEnough reports whether a visit's peer is gone, while traces get as far as its rack. More would show the same,
// and use up the few answers that switches give, which the hits of other faults need.
func (e *Engine) tracedEnough(u *sender.Unanswered) bool {
	since := max(e.sender.Answered(u.Tuple.Src, u.Tuple.Dst), e.gaps.Last())
	holds := leastLastWait
	if u.Before != nil { // a retest, of which many come at once
		holds = mostLastWait
	}
	return e.now.Sub(since) > goneAfter && e.now.Sub(e.outages.reached[u.Route.Rack]) < holds
}

// tracing reports whether a visit waits for its trace, or for the readings that passedIPsec needs.
func (e *Engine) tracing(v *unansweredVisit) bool {
	return v.trace != nil && (!v.trace.Done || v.unkeyed && e.host.checked.Sub(v.trace.Path().At) < CheckEvery)
}

func (e *Engine) flushOutages() {
	o := &e.outages
	o.visits = slices.DeleteFunc(o.visits, func(v unansweredVisit) bool {
		if e.tracing(&v) {
			return false
		}
		if v.trace != nil {
			v.Path = new(v.trace.Path())
			if hops := v.Path.Hops; len(hops) > 0 && hops[len(hops)-1].IsValid() {
				o.reached[v.rack] = max(o.reached[v.rack], v.Path.At)
			}
		}
		if v.unkeyed && !e.passedIPsec(&v) {
			e.doubtWhole(v.Tuple.Src, v.Sent, v.At, max(v.Until, v.At.Add(v.Lasted)), whileUnkeyed)
		} else {
			e.found.Unanswered = append(e.found.Unanswered, v.Unanswered)
		}
		return true
	})
	o.news, o.flushed = o.news && len(o.visits) > 0, e.now
	e.flushUnheard()
}

// flushUnheard hands the lost acks to the next report. Heartbeats have told of those up to the last one.
func (e *Engine) flushUnheard() {
	for _, u := range e.outages.unheard {
		e.told.found.Add(u.At, true)
		e.told.found.Add(max(u.At, e.told.beat), false)
	}
	e.found.Unheard, e.outages.unheard = append(e.found.Unheard, e.outages.unheard...), nil
}

func (e *Engine) noteUnheard(u api.Unheard) {
	const leastOverdue = 500 * time.Millisecond
	if !e.listeningAt(u.Dst, u.At.Add(-leastOverdue)) || e.unkeyedDuring(u.Src, u.At.Add(-2*CheckEvery), u.At) {
		// The host's own trouble may have held the ack up. This may also be the only word of a visit that came after it.
		e.ledger.Void(u.Dst, u.At)
		return
	}
	o := &e.outages
	switch i := slices.IndexFunc(o.unheard, func(old api.Unheard) bool { return old.Src == u.Src && old.Dst == u.Dst }); {
	case i >= 0:
		o.unheard[i].Until = max(o.unheard[i].Until, u.Until)
	case len(o.unheard) < maxBatch:
		o.unheard = append(o.unheard, u)
	default:
		e.ledger.Void(u.Dst, u.At) // it cannot be told, so nothing is claimed of that time
	}
}

// Unheard returns the lost acks that wait for a report.
func (e *Engine) Unheard() []api.Unheard { return slices.Clone(e.outages.unheard) }
