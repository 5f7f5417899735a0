package sender

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// acks follows visits from their end until they are acknowledged or given up on.
type acks struct {
	ended []visit // whose ack is not yet due, oldest first
	late  []visit // whose ack did not come in time, likewise
	// Late visits move on to one of these, by whether the peer was reminded within remindBy.
	reminded, unreminded []visit
	waiting              []wait
	untold               []visit // late ones that may yet need a train to remind their peers, oldest first
	turn                 int

	due    api.Instant // visits that ended by then have had time for their acks
	missed api.Instant
	racks  []api.RoundTrips
	timed  uint64
}

// AckWait is how long an ack may take. It allows for a tick at each end, and for the host's scheduler.
func (s *Sender) AckWait() time.Duration { return 2*s.plan.Tick + 100*time.Millisecond }

// Missed returns the end of the rotation's latest visit whose ack did not come in time.
func (s *Sender) Missed() api.Instant { return s.acks.missed }

// Doubts reports whether a visit's ack is late, and the visit has yet to be given up.
func (s *Sender) Doubts() bool {
	open := func(v visit) bool { return !v.stream.covers(v.window) }
	return slices.ContainsFunc(s.acks.late, open) || slices.ContainsFunc(s.acks.reminded, open) || slices.ContainsFunc(s.acks.unreminded, open)
}

func (s *Sender) awaitAck(v *visit) {
	st := v.stream
	if st.end = st.next; st.owed == 0 {
		st.owed = v.last
	}
	s.acks.ended = append(s.acks.ended, *v)
}

// Ack takes the ack of a window or a closer.
func (s *Sender) Ack(ack *wire.Arrival, at api.Instant) {
	st := s.lookUp(ack)
	if st == nil {
		return
	}
	// One that later acks have overtaken is timed too, or the slowest paths would never show.
	if micros := int32(uint32(at) - ack.Header.Echo()); micros >= 0 {
		s.acks.sample(st, uint32(micros))
	}
	r := st.find(ack.Header.Window)
	if r != nil && int64(ack.Header.Echo()-uint32(r.sent)) < s.AckWait().Microseconds() { // a closer is sent later
		r.acked = true
	}
	if s.streams[st.pair].answered = at; st.covers(ack.Header.Window) {
		return
	}
	if st.acked, st.owed = ack.Header.Window+1, at; st.covers(st.end - 1) {
		st.owed = 0
	}
}

// collect looks at the visits that ended by the given time.
func (s *Sender) collect(by api.Instant) {
	a, n := &s.acks, 0
	a.due = by
	for ; n < len(a.ended) && a.ended[n].last <= by; n++ {
		v := &a.ended[n]
		st := v.stream
		if s.silent.dead(st.dst) { // it gets no closers, and raises no alarm
			a.late = append(a.late, *v)
			continue
		}
		if st.covers(v.window) {
			a.count(v, true)
			continue
		}
		if a.late, a.untold = append(a.late, *v), append(a.untold, *v); st.burst == nil {
			a.missed = v.last
		}
		if !st.waiting {
			st.waiting, a.waiting = true, append(a.waiting, wait{stream: st})
		}
	}
	a.ended = slices.Delete(a.ended, 0, n)
}

// forget stops waiting for the peers that gone picks.
func (a *acks) forget(gone func(*stream) bool) {
	for _, visits := range []*[]visit{&a.ended, &a.late, &a.reminded, &a.unreminded, &a.untold} {
		*visits = slices.DeleteFunc(*visits, func(v visit) bool {
			if gone(v.stream) {
				v.stream.owed = 0
			}
			return gone(v.stream)
		})
	}
	for _, w := range a.waiting {
		if gone(w.stream) {
			w.stream.owed = 0
		}
	}
}

// Unanswered is an api.Unanswered with what it takes to trace it.
type Unanswered struct {
	api.Unanswered
	Route trace.Route
}

// remindBy leaves a reminder the 2.1 s that it may take to arrive within api.HeardWithin.
const remindBy = api.HeardWithin - 2100*time.Millisecond

// sortLate tells the visits whose peers have been reminded in time from the others.
func (a *acks) sortLate(now api.Instant) {
	for ; len(a.late) > 0 && now.Sub(a.late[0].first) >= remindBy; a.late = a.late[1:] {
		if v := a.late[0]; v.stream.reminded >= v.first && v.stream.reminded.Sub(v.first) <= remindBy {
			a.reminded = append(a.reminded, v)
		} else {
			a.unreminded = append(a.unreminded, v)
		}
	}
}

// overdue takes the visits that have waited long enough for their acks.
func (a *acks) overdue(now api.Instant) (visits []visit) {
	take := func(queue *[]visit, wait time.Duration) {
		for ; len(*queue) > 0 && now.Sub((*queue)[0].last) >= wait; *queue = (*queue)[1:] {
			visits = append(visits, (*queue)[0])
		}
	}
	take(&a.unreminded, api.UnansweredAtLast)
	take(&a.reminded, api.UnansweredAfter)
	return visits
}

// Unanswered returns the visits that have had no ack for api.UnansweredAfter, and that left the host whole.
// All acks and Drops up to now must be known. listening says whether an address has been, since a given time.
func (s *Sender) Unanswered(now api.Instant, listening func(netip.Addr, api.Instant) bool) (out []Unanswered) {
	a := &s.acks
	for _, v := range a.overdue(now) {
		st, peer := v.stream, s.streams[v.stream.pair]
		// While acks keep coming, however old, probes are held up and not lost.
		if st.covers(v.window) || peer.answered.Sub(v.last) > overdueAfter {
			a.count(&v, true)
			continue
		}
		trickled := s.silent.dead(st.dst)
		if v.doubtful || v.first <= max(s.rekeyed, s.Drops.Of(st.src).To(st.dst).Last()) || !peer.planned && !trickled ||
			!listening(st.src, v.first) {
			continue
		}
		a.count(&v, false)
		if st.reminded <= v.last && !trickled || st.burst != nil && st.burst.before == nil {
			continue
		}
		w := s.window(st, v.window, record{})
		out = append(out, Unanswered{api.Unanswered{
			Tuple: w.Tuple, Size: int(v.size) + wire.Overhead(st.src), Trains: v.trains, Sent: v.probes, At: v.first, Lasted: v.last.Sub(v.first), Before: w.Before,
			Channel: v.channel,
		}, w.Route})
		if v.last.Sub(v.first) > drawnOut {
			out[len(out)-1].Until = v.last
		}
	}
	return out
}

// rack returns nil for a burst, and for a stream whose rack has a number in an earlier roster.
func (a *acks) rack(st *stream) *api.RoundTrips {
	if !st.planned {
		return nil
	}
	return &a.racks[st.route.Rack]
}

func (a *acks) count(v *visit, answered bool) {
	switch rack := a.rack(v.stream); {
	case rack == nil:
	case answered:
		rack.Answered++
	default:
		rack.Unanswered++
		rack.UnansweredProbes += v.probes
	}
}

// sample keeps a few of each rack's round trips. Once it has enough, a new one replaces one of them at random.
func (a *acks) sample(st *stream, micros uint32) {
	const inAll, perRack = 256, 16
	rack := a.rack(st)
	if rack == nil {
		return
	}
	a.timed++
	if len(rack.Micros) < min(perRack, 1+inAll/len(a.racks)) {
		rack.Micros = append(rack.Micros, micros)
	} else if i := rotation.Mix(a.timed) % uint64(max(rack.Answered, len(rack.Micros))+1); i < uint64(len(rack.Micros)) {
		rack.Micros[i] = micros
	}
}

// RoundTrips returns what has become of the visits to each rack since the last call.
func (s *Sender) RoundTrips() (trips []api.RoundTrips) {
	for i, rack := range s.acks.racks {
		if rack.Rack = i; rack.Answered+rack.Unanswered > 0 {
			trips, s.acks.racks[i] = append(trips, rack), api.RoundTrips{}
		}
	}
	return trips
}
