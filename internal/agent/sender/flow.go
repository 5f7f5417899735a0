package sender

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

const (
	// FlowVisit is the longest from a flow's train to the next one that wants an ack.
	FlowVisit = 140 * time.Millisecond
	// A flow that is further behind than catchUp skips its trains, and says so in its paces.
	catchUp = 100 * time.Millisecond
	// mostPerTick bounds a flow's trains in one tick.
	mostPerTick = 3
)

// Flow is a steady run of trains on one chosen five-tuple. It has a pinned stream of its own.
type Flow struct {
	api.MappedTuple
	// Paces has one entry more for each change of the schedule. The caller may drop the oldest.
	Paces []api.Pace

	visit visit
	pace  api.Pace
	next  int // the number of the next train, counted from the pace's From
	// When the latest train left that is known to have arrived, and the latest that was missed whole.
	arrived, lost api.Instant
	closed        api.Instant
}

type flows struct {
	streams map[uint32]*stream // by id
	open    []*Flow
	closed  []*Flow // that peers may still ask about, oldest first
	serial  uint16
}

// Reaches reports whether a flow may run on a five-tuple.
func (s *Sender) Reaches(t api.Tuple) bool {
	peer := s.streams[pair{t.Src, t.Dst}]
	return peer != nil && peer.planned && peer.maps && s.plan.Mapping != nil && t.Proto == "udp" && s.ports.Has(t)
}

// Open returns a flow that sends nothing yet. The sender must reach its five-tuple.
func (s *Sender) Open(t api.MappedTuple) *Flow {
	all, peer := &s.flows, s.streams[pair{t.Tuple.Src, t.Tuple.Dst}]
	all.serial++
	for all.streams[s.ports.PinMapped(t.Tuple, all.serial)] != nil {
		all.serial++
	}
	if t.Size != 0 {
		overhead := wire.Overhead(t.Tuple.Src)
		t.Size = overhead + min(max(t.Size-overhead, wire.MinSize), s.largest(t.Tuple.Src))
	}
	f := &Flow{MappedTuple: t}
	id := s.ports.PinMapped(t.Tuple, all.serial)
	f.visit.stream = &stream{pair: peer.pair, route: peer.route, ttl: peer.ttl, flow: f, id: id}
	all.streams[id], all.open = f.visit.stream, append(all.open, f)
	return f
}

// Close ends a flow for good.
func (s *Sender) Close(f *Flow, now api.Instant) {
	s.SetPace(f, api.Pace{}, now)
	f.closed = now
	s.flows.open = slices.DeleteFunc(s.flows.open, func(other *Flow) bool { return other == f })
	s.flows.closed = append(s.flows.closed, f)
}

// SetPace changes a flow's schedule, and chooses the pace's From.
func (s *Sender) SetPace(f *Flow, p api.Pace, now api.Instant) {
	p.From = f.pace.From
	p.Rate = min(p.Rate, float32((mostPerTick-1)/s.plan.Tick.Seconds()))
	if p == f.pace {
		return
	}
	p.From = now
	if p.Rate > 0 {
		// Flows that begin together must not send together.
		phase := float64(rotation.Mix(uint64(f.visit.stream.id))>>11) / (1 << 53)
		p.From += api.Instant(1e6 * phase / float64(p.Rate))
	}
	if f.pace.Rate > 0 {
		p.From = min(p.From, f.due())
	}
	p.From = max(p.From, f.pace.From)
	f.begin(p)
	if p.Rate == 0 {
		s.cutVisit(f)
	}
}

func (f *Flow) begin(p api.Pace) { f.pace, f.next, f.Paces = p, 0, append(f.Paces, p) }

// due returns the time of the next train. The rate must not be zero.
func (f *Flow) due() api.Instant {
	return f.pace.From + api.Instant(1e6*float64(f.next)/float64(f.pace.Rate))
}

// cutVisit ends a flow's visit with a closer, since no train will.
func (s *Sender) cutVisit(f *Flow) {
	if f.visit.trains > 0 && s.Reaches(f.Tuple) {
		s.awaitAck(&f.visit)
		s.sendCloser(&wait{stream: f.visit.stream})
	}
	f.visit = visit{stream: f.visit.stream}
}

// Scheduled returns the time up to which every flow has kept to its paces.
func (s *Sender) Scheduled(now api.Instant) api.Instant {
	for _, f := range s.flows.open {
		if f.pace.Rate > 0 {
			now = min(now, f.due())
		}
	}
	return now
}

// sendFlows goes before the large wheel, which has no schedule to keep.
func (s *Sender) sendFlows(now api.Instant) (err error) {
	all := &s.flows
	for _, f := range all.open {
		if f.pace.Rate == 0 || f.due() > now {
			continue
		}
		if now.Sub(f.due()) > catchUp+s.plan.Tick {
			s.skip(f, now)
		}
		for n := 0; n < mostPerTick && f.due() <= now && s.Meter.room(now); n++ {
			err = cmp.Or(s.sendFlow(f), err)
		}
	}
	for len(all.closed) > 0 && now.Sub(all.closed[0].closed) > remember {
		delete(all.streams, all.closed[0].visit.stream.id)
		all.closed = all.closed[1:]
	}
	return err
}

// skip leaves out the trains that a flow is late with.
func (s *Sender) skip(f *Flow, now api.Instant) {
	pace := f.pace
	s.SetPace(f, api.Pace{}, now)
	s.SetPace(f, pace, now)
}

func (s *Sender) sendFlow(f *Flow) error {
	v, st := &f.visit, f.visit.stream
	first := cmp.Or(v.first, f.due())
	f.next++
	v.left = 0
	if f.due().Sub(first) <= FlowVisit {
		v.left = 1
	}
	slot := s.ports.Pinned(st.src, st.dst, st.id, st.next)
	count, size := s.flowShape(f, &slot)
	dscp := f.DSCP
	if !f.OneClass {
		dscp = s.class(st.next)
	}
	r, err := s.sendWindow(v, &slot, count, size, dscp)
	if r.refused {
		st.route.source.sent.Void(r.sent, r.sent)
	}
	if v.left == 0 {
		*v = visit{stream: st}
	}
	return err
}

// flowShape returns the count and the payload length of a flow's window.
func (s *Sender) flowShape(f *Flow, slot *rotation.Slot) (count, size int) {
	train, largest := min(max(s.plan.Mapping.Train, 1), wire.MaxCount), s.largest(f.Tuple.Src)
	count, size = slot.Shape(train, largest)
	if f.Size != 0 {
		size = min(f.Size-wire.Overhead(f.Tuple.Src), largest)
		count = rotation.Count(train, size, size >= rotation.LongFrom)
	}
	return s.Meter.shorten(f.Tuple, s.fit(count), size), size
}

// MeanTrain returns the probes in a flow's mean train, and how many of the usual mix would take as many bytes.
func (s *Sender) MeanTrain(f *Flow) (probes, cost float64) {
	const windows = 32 // two rounds of the lengths
	bytes := 0.0
	for window := range uint32(windows) {
		slot := s.ports.Pinned(f.Tuple.Src, f.Tuple.Dst, f.visit.stream.id, window)
		count, size := s.flowShape(f, &slot)
		probes += float64(count) / windows
		bytes += float64(count) * frameSize(f.Tuple, size) / windows
	}
	return probes, bytes / frameSize(f.Tuple, int(s.MeanPayload()))
}

// Lost takes the peer's word that nothing has come of the train that left at the given time.
func (f *Flow) Lost(sent api.Instant) { f.lost = max(f.lost, sent) }

// Dead reports whether a flow seems to lose all its trains.
func (s *Sender) Dead(f *Flow, now api.Instant) bool {
	owed := f.visit.stream.owed
	return f.pace.Rate > 0 && (f.lost > f.arrived || owed != 0 && now.Sub(owed) >= 2*s.AckWait())
}

// Unacked returns when a flow's first train left that its peer may not know of, or 0 if no ack is late.
func (s *Sender) Unacked(f *Flow, now api.Instant) api.Instant {
	st := f.visit.stream
	if st.owed == 0 || now.Sub(st.owed) < s.AckWait() {
		return 0
	}
	if r := st.find(st.acked); r != nil {
		return r.sent
	}
	return st.owed.Add(-FlowVisit)
}

// Unreached returns the last windows of the large wheel's visits whose first closers have got no ack in this tick.
func (s *Sender) Unreached() []Window { return s.acks.unreached }
