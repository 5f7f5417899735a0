// Package sender sends the rotation's trains and remembers them, so that it can vouch for each.
// It does no I/O. Times are on one monotonic timeline, the sender's.
//
// A visit is a few windows to one peer, one a tick. Each window carries the summary of the one
// before. The last wants an ack; without one, closers carry its summary until it is heard.
package sender

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

const (
	// maxSend is the most bytes in one send: what fits an IP packet before it is segmented.
	maxSend = 65000
	// A send that takes longer than stall has a stamp that cannot be trusted.
	stall = 15 * time.Millisecond
)

// Network is where a Sender's packets go.
type Network interface {
	// Send returns an error if the host may not have taken all of it.
	Send(wire.Outgoing) error
	// MaxSegments is the most datagrams that one Send may carry.
	MaxSegments() int
	// Now reads the clock. Each train is stamped by itself, since a tick's sends can take a while.
	Now() api.Instant
}

// Sender is not safe for concurrent use.
type Sender struct {
	// Sent counts the probes that the host took.
	Sent uint64
	// Drops is when the host may have dropped probes after taking them. The caller adds to it.
	Drops unvouched.Log
	// Size, if not zero, replaces the rotation's mix of payload lengths.
	Size int
	// Limit, if not zero, is the most probes to send.
	Limit uint64

	net         Network
	ports       rotation.Ports
	incarnation uint32

	plan    *api.Assignment
	rekeyed api.Instant
	rate    float64
	streams map[pair]*stream // all that this run ever sent on
	sources map[netip.Addr]*source
	peers   []*stream // those in the plan, as the order numbers them
	order   rotation.Order

	credit  float64 // probes that may be sent
	ticked  api.Instant
	visits  []visit
	ended   []wait // whose ack is not yet due, oldest first
	unacked []wait // overdue, taking turns
	buf     []byte
}

type pair struct{ src, dst netip.Addr }

type visit struct {
	stream *stream
	left   int // windows
}

// New returns a Sender with nobody to probe. The incarnation must differ from that of earlier runs.
func New(net Network, ports rotation.Ports, incarnation uint32) *Sender {
	return &Sender{net: net, ports: ports, incarnation: incarnation, streams: map[pair]*stream{}, sources: map[netip.Addr]*source{}}
}

// Assign replaces the peers and rates. The assignment must have a key.
func (s *Sender) Assign(roster *api.Roster, a *api.Assignment, now api.Instant) {
	if s.plan != nil && s.plan.Keys[0] != a.Keys[0] {
		s.rekeyed = now
	}
	absent := map[netip.Addr]bool{}
	for _, addr := range a.Absent {
		absent[addr] = true
	}
	for _, src := range a.Sources {
		absent[src.Addr] = true
	}
	for _, src := range s.sources {
		if len(s.peers) == 0 {
			src.acked = now // nobody was owed an ack
		}
	}
	var peers []rotation.Peer
	s.plan, s.rate, s.peers = a, 0, nil
	for _, src := range a.Sources {
		if s.sources[src.Addr] == nil {
			s.sources[src.Addr] = &source{acked: now}
		}
		for _, share := range src.Shares {
			if share.Rate <= 0 || share.Rack < 0 || share.Rack >= len(roster.Racks) {
				continue
			}
			route := &trace.Route{Rack: share.Rack, Hops: share.Hops, KeyHops: share.KeyHops}
			for _, dst := range roster.Racks[share.Rack] {
				if absent[dst] {
					continue
				}
				st := s.stream(pair{src.Addr, dst})
				st.route = route
				s.peers = append(s.peers, st)
				peers = append(peers, rotation.Peer{Src: src.Addr, Dst: dst, Weight: share.Rate})
				s.rate += share.Rate
			}
		}
	}
	s.order.Set(peers)
}

func (s *Sender) stream(p pair) *stream {
	st := s.streams[p]
	if st == nil {
		st = &stream{pair: p}
		s.streams[p] = st
	}
	return st
}

// Tick sends what is due. It returns the last error, if the host refused anything.
func (s *Sender) Tick(now api.Instant) (err error) {
	// After a stall the sender carries on. It does not make up for lost time in one burst.
	s.credit += s.rate * min(now.Sub(s.ticked), 3*s.plan.Tick).Seconds()
	s.ticked = now

	idle := len(s.visits) == 0
	// A visit that has begun is finished, even if the plan has run out of peers.
	for i := 0; s.credit > 0 || len(s.peers) == 0; i++ {
		if i == len(s.visits) {
			if len(s.peers) == 0 {
				break
			}
			length := s.plan.Visit
			if idle {
				length -= i % length // so that some visit ends in every tick
			}
			s.visits = append(s.visits, visit{s.peers[s.order.Next()], length})
		}
		v := &s.visits[i]
		v.left--
		if s.Limit != 0 && s.Sent+uint64(s.plan.Train) >= s.Limit {
			v.left = 0 // this window may be the last
		}
		if sendErr := s.sendWindow(v.stream, v.left == 0); sendErr != nil {
			err = sendErr
		}
	}
	s.sendClosers(len(s.visits), now)
	s.visits = slices.DeleteFunc(s.visits, func(v visit) bool { return v.left == 0 })
	return err
}

func (s *Sender) sendWindow(st *stream, closing bool) (err error) {
	slot := s.ports.Slot(st.src, st.dst, st.next)
	size, count := slot.Size, min(s.plan.Train, wire.MaxCount)
	if s.Size != 0 {
		size = s.Size
	} else if size == rotation.FullSize {
		size, count = max(wire.MinSize, s.plan.MTU-wire.Overhead(st.src)), count/4
	}
	size = min(size, s.plan.MTU-wire.Overhead(st.src))
	count = max(1, min(count, maxSend/size))
	if s.Limit != 0 {
		if count = int(min(uint64(count), s.Limit-s.Sent)); count == 0 {
			s.credit = 0
			return nil
		}
	}
	segments := s.net.MaxSegments()
	if segments > 1 {
		count = min(count, segments)
	}

	now := s.net.Now()
	h := s.summary(st, wire.KindProbe, now)
	h.Closing, h.Unsegmented = closing, segments == 1
	h.Count, h.Size, h.DSCP = uint8(count), uint16(size), s.class(st.next)
	s.buf = wire.Train(s.buf, &h, &slot, &s.plan.Keys[0])
	out := wire.Outgoing{Tuple: slot.Tuple, DSCP: h.DSCP, TTL: wire.TTL, Payload: s.buf}
	if h.Unsegmented || count == 1 {
		for i := 0; i < count && err == nil; i++ {
			out.Payload = s.buf[i*size:][:size]
			err = s.net.Send(out)
		}
	} else {
		out.Segment = size
		err = s.net.Send(out)
	}

	s.credit -= float64(count)
	if err == nil {
		s.Sent += uint64(count)
	}
	stalled := s.net.Now().Sub(now) > stall
	st.record(record{sent: now, size: h.Size, count: h.Count, dscp: h.DSCP, refused: err != nil, stalled: stalled})
	if closing {
		s.awaitAck(st, now)
	}
	return err
}

// summary starts the header of a stream's next window.
func (s *Sender) summary(st *stream, kind wire.Kind, now api.Instant) wire.Header {
	return wire.Header{
		Kind: kind, Incarnation: s.incarnation, Window: st.next,
		PrevStart: st.prevStart, PrevCount: st.prevCount, Sent: uint32(now),
	}
}

// class walks the classes out of step with the sizes, so that each class meets every size.
func (s *Sender) class(window uint32) uint8 {
	if len(s.plan.Classes) == 0 {
		return 0
	}
	return uint8(s.plan.Classes[(window%16+window/16)%uint32(len(s.plan.Classes))])
}
