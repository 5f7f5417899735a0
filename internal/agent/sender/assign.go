package sender

import (
	"net/netip"
	"slices"

	"dropsight/internal/agent/tally"
	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// source is one of the sender's own addresses.
type source struct {
	sent  tally.Series
	rates []float32 // as in api.Tally
}

// route is the way from a source to a rack.
type route struct {
	trace.Route
	source *source
}

// Assign replaces the peers and rates. The assignment must have a key.
// Nothing more is expected of a peer that leaves the plan.
func (s *Sender) Assign(roster *api.Roster, a *api.Assignment, now api.Instant) {
	if s.plan != nil && !slices.Contains(a.Keys, s.plan.Keys[0]) { // the fleet had stopped accepting the key that it signed with
		s.rekeyed = now
	}
	if s.plan == nil || s.plan.Roster != a.Roster || len(s.acks.racks) != len(roster.Racks) {
		s.acks.racks = make([]api.RoundTrips, len(roster.Racks))
	}
	if s.plan == nil {
		s.ticked = now
	}
	s.plan, s.channel = a, api.ChannelOf(s.ports.First, a.Keys[0])
	s.Meter.assign(a)
	s.silent.assign(roster, a.Silent)
	absent := map[netip.Addr]bool{}
	for _, addr := range a.Absent {
		absent[addr] = true
	}
	for _, src := range a.Sources {
		absent[src.Addr] = true
	}
	for _, st := range s.peers {
		st.planned = false
	}

	s.rate, s.peers = 0, s.peers[:0]
	var peers []rotation.Peer
	var bytes float64 // a second
	for _, src := range a.Sources {
		from := s.source(src.Addr)
		from.rates = make([]float32, len(roster.Racks))
		train, size := rotation.Means(s.fit(s.train()), s.largest(src.Addr))
		for _, share := range src.Shares {
			if a.Paused || share.Rate <= 0 || share.Rack < 0 || share.Rack >= len(roster.Racks) {
				continue
			}
			way := &route{trace.Route{Rack: share.Rack, Hops: share.Hops, KeyHops: share.KeyHops, Bundled: share.Bundled}, from}
			for _, dst := range roster.Racks[share.Rack] {
				if absent[dst] {
					continue
				}
				st := s.stream(pair{src.Addr, dst})
				st.route, st.planned = way, !s.silent.dead(dst)
				if !st.planned {
					s.silent.trickle = append(s.silent.trickle, st)
					continue
				}
				s.peers = append(s.peers, st)
				peers = append(peers, rotation.Peer{Src: src.Addr, Dst: dst, Weight: share.Rate})
				from.rates[share.Rack] = float32(share.Rate / train)
				s.rate += share.Rate
				bytes += share.Rate * frameSize(api.Tuple{Src: src.Addr}, int(size+1))
			}
		}
	}
	s.order.Set(peers)
	if most := rotationShare / sustained * s.Meter.all.rate; most > 0 && bytes > most {
		s.slowDown(most / bytes)
	}
	s.followUps.budget.rate, s.followUps.budget.burst = followUpShare*s.rate, followUpBurst.Seconds()*s.rate
	gone := func(st *stream) bool { return a.Paused || absent[st.dst] || s.silent.dead(st.dst) }
	toGone := func(v visit) bool { return gone(v.stream) }
	s.visits, s.bursts.running = slices.DeleteFunc(s.visits, toGone), slices.DeleteFunc(s.bursts.running, toGone)
	s.acks.forget(gone)
}

func (s *Sender) slowDown(factor float64) {
	s.rate *= factor
	for _, src := range s.sources {
		for i := range src.rates {
			src.rates[i] *= float32(factor)
		}
	}
}

func (s *Sender) source(addr netip.Addr) *source {
	if s.sources[addr] == nil {
		s.sources[addr] = new(source)
	}
	return s.sources[addr]
}

func (s *Sender) stream(p pair) *stream {
	st := s.streams[p]
	if st == nil {
		st = &stream{pair: p, id: s.incarnation}
		s.streams[p] = st
	}
	return st
}

// Rate returns the probes a second in the rotation.
func (s *Sender) Rate() float64 { return s.rate }

// Rates returns an own address's part of an api.Tally.
func (s *Sender) Rates(own netip.Addr) []float32 { return s.source(own).rates }

// Void takes a time out of an own address's Spans.
func (s *Sender) Void(own netip.Addr, from, until api.Instant) { s.source(own).sent.Void(from, until) }

// Spans returns the spans in which an own address's trains left whole, apart from the gaps.
func (s *Sender) Spans(own netip.Addr, from, until api.Instant, gaps []unvouched.Span) []api.Span {
	return s.source(own).sent.Spans(from, until, s.Drops.Of(own).ToMost().Widened(gaps, queued, queued))
}
