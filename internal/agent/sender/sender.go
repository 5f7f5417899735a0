// Package sender sends the rotation's trains and remembers them, so that it can vouch for each.
// It does no I/O. Times are on one monotonic timeline, the sender's.
//
// A visit is a few windows to one peer, one a tick. Each window carries the summary of the one
// before. The last wants an ack; without one, closers carry its summary until it is heard.
// A burst is a visit that keeps to one five-tuple, on a pinned stream of its own.
package sender

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// A send that takes longer than stall has a stamp that cannot be trusted.
const stall = 15 * time.Millisecond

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
	// MTUs take the place of the plan's for some of the host's addresses.
	MTUs map[netip.Addr]int
	// Limit, if not zero, is the most probes to send.
	Limit uint64
	// Pace is the share of the planned rate to send.
	Pace float64
	// Meter is the way out for everything else that the host sends.
	Meter Meter

	ports       rotation.Ports
	incarnation uint32

	plan    *api.Assignment
	channel api.Channel // that it sends on
	rekeyed api.Instant
	rate    float64          // probes a second in the rotation
	streams map[pair]*stream // all that this run ever sent on
	sources map[netip.Addr]*source
	peers   []*stream // those in the plan, as the order numbers them
	order   rotation.Order

	credit    float64 // probes that may be sent
	ticked    api.Instant
	visits    []visit
	recent    recent
	bursts    bursts
	followUps followUps
	acks      acks
	silent    silentPeers
	watched   watched
	buf       []byte
}

// visit counts what has been sent of a visit or a burst.
type visit struct {
	stream         *stream
	left           int // windows
	trains, probes int
	first, last    api.Instant
	window         uint32      // the latest
	size           uint16      // and its payload length
	reminds        bool        // it says that an ack is overdue, even if that is another stream's
	doubtful       bool        // a send failed or stalled
	channel        api.Channel // of the first train
}

// New returns a Sender with nobody to probe. The incarnation must differ from that of earlier runs.
func New(net Network, ports rotation.Ports, incarnation uint32) *Sender {
	return &Sender{
		Pace: 1, Meter: Meter{Network: net}, ports: ports, incarnation: incarnation,
		streams: map[pair]*stream{}, sources: map[netip.Addr]*source{}, watched: watched{},
		followUps: followUps{rests: map[string]rest{}},
		bursts:    bursts{streams: map[uint32]*stream{}, serial: uint16(incarnation)},
	}
}

// Tick sends what is due. It returns the last error, if the host refused anything.
func (s *Sender) Tick(now api.Instant) error {
	s.reviewSilent(now)
	// After a stall the sender carries on. It does not make up for lost time in one burst.
	rate := s.Pace * s.rate
	s.credit = min(s.credit+rate*now.Sub(s.ticked).Seconds(), rate*3*s.plan.Tick.Seconds())
	s.ticked = now

	err := cmp.Or(s.sendReminders(now), s.sendBursts(now))
	idle := len(s.visits) == 0
	// A visit that has begun is finished, even if the plan has run out of peers.
	for i := 0; (s.credit > 0 || len(s.peers) == 0) && s.Meter.room(now); i++ {
		if i == len(s.visits) {
			if len(s.peers) == 0 {
				break
			}
			length := s.plan.Visit
			if idle {
				length -= i % length // so that some visit ends in every tick
			}
			s.visits = append(s.visits, visit{stream: s.peers[s.order.Next()], left: length})
		}
		if sendErr := s.sendRotation(&s.visits[i]); sendErr != nil {
			err = sendErr
		}
	}
	s.sendClosers(len(s.visits), now)
	s.visits = slices.DeleteFunc(s.visits, func(v visit) bool { return v.left == 0 })
	return err
}

func (s *Sender) sendRotation(v *visit) error {
	st := v.stream
	slot := s.ports.Slot(st.src, st.dst, st.next)
	count, size := s.shape(&slot)
	if v.left--; s.Limit != 0 {
		if s.Sent+uint64(s.plan.Train) >= s.Limit {
			v.left = 0 // this window may be the last
		}
		if count = int(min(uint64(count), s.Limit-s.Sent)); count == 0 {
			s.credit = 0
			return nil
		}
	}
	s.credit -= float64(count)
	s.recent.add(st)
	r, err := s.sendWindow(v, &slot, count, size, s.class(st.next))
	if sent := &st.route.source.sent; r.refused {
		sent.Void(r.sent, r.sent)
	} else if !r.stalled {
		sent.Add(r.sent, count)
	}
	return err
}

// shape returns the count and the payload length of a window of the rotation.
func (s *Sender) shape(slot *rotation.Slot) (count, size int) {
	largest := s.largest(slot.Tuple.Src)
	if count, size = slot.Shape(s.train(), largest); s.Size != 0 {
		size = min(s.Size, largest)
		count = rotation.Count(s.train(), size, false)
	}
	return s.Meter.shorten(slot.Tuple, s.fit(count), size), size
}

func (s *Sender) train() int { return min(s.plan.Train, wire.MaxCount) }

func (s *Sender) largest(src netip.Addr) int {
	return max(wire.MinSize, cmp.Or(s.MTUs[src], s.plan.MTU)-wire.Overhead(src))
}

// fit shortens a train to what one send can carry.
func (s *Sender) fit(count int) int {
	if segments := s.Meter.MaxSegments(); segments > 1 {
		return min(count, segments)
	}
	return count
}

// sendWindow sends a stream's next window, which ends the visit if none is left.
func (s *Sender) sendWindow(v *visit, slot *rotation.Slot, count, size int, dscp uint8) (record, error) {
	st, now := v.stream, s.Meter.Now()
	h := st.summary(wire.KindProbe, v.left == 0, now)
	h.Count, h.Size, h.DSCP = uint8(count), uint16(size), dscp
	if h.Overdue = h.Overdue || v.reminds; h.Overdue {
		s.streams[st.pair].told = now
	}
	err := s.sendTrain(&h, slot)

	r := record{sent: now, size: h.Size, count: h.Count, dscp: dscp, refused: err != nil, stalled: s.Meter.Now().Sub(now) > stall}
	r.ends = v.left == 0
	st.record(r, s.plan.Visit)
	if v.trains == 0 {
		v.first, v.channel = now, s.channel
	}
	v.trains, v.probes, v.last, v.window, v.size = v.trains+1, v.probes+count, now, h.Window, h.Size
	if v.doubtful = v.doubtful || r.refused || r.stalled; v.left == 0 {
		s.awaitAck(v)
	}
	return r, err
}

func (s *Sender) sendTrain(h *wire.Header, slot *rotation.Slot) error {
	h.Unsegmented = s.Meter.MaxSegments() == 1
	s.buf = wire.Train(s.buf, h, slot, &s.plan.Keys[0])
	out := wire.Outgoing{Tuple: slot.Tuple, DSCP: h.DSCP, TTL: wire.TTL, Payload: s.buf}
	out.ECT = slices.Contains(s.plan.ECT, int(h.DSCP))
	err := s.Meter.sendTrain(out, int(h.Size), h.Unsegmented)
	if err == nil && h.Kind == wire.KindProbe {
		s.Sent += uint64(h.Count)
	}
	return err
}

// Spare returns the probes/s that the limit on bandwidth leaves beside the rotation.
func (s *Sender) Spare() float64 {
	if s.Meter.limit == 0 {
		return math.Inf(1)
	}
	ipv6 := api.Tuple{Src: netip.IPv6Unspecified()}
	return max(rotationShare*s.Meter.all.rate/frameSize(ipv6, int(s.MeanPayload()))-s.rate, 0)
}

// MeanPayload returns the mean length of a probe's payload.
func (s *Sender) MeanPayload() float64 {
	_, payload := rotation.Means(s.train(), s.largest(netip.IPv6Unspecified()))
	return payload
}

// SendTest sends one train of a link test on one of the rotation's five-tuples, in its mix of lengths and classes.
// The test's number is the top half of the header's Incarnation. No probes are sent if the orders leave no room.
func (s *Sender) SendTest(b api.Burst, test uint16, window uint32) (probes int, err error) {
	t, now := b.Tuple, s.Meter.Now()
	if !s.Meter.room(now) {
		return 0, nil
	}
	h := wire.Header{Kind: wire.KindTest, Pinned: true, Incarnation: s.ports.Pin(t, test), Window: window, Sent: uint32(now), DSCP: s.class(window)}
	slot := h.Slot(s.ports, t.Src, t.Dst)
	if b.FullSize {
		slot.Band = rotation.Full
	} else if b.Band != 0 {
		slot.Band = min(rotation.Band(b.Band), rotation.Full)
	}
	count, size := s.shape(&slot)
	if b.Size != 0 {
		if size = b.Size - wire.Overhead(t.Src); size < wire.MinSize || size > s.largest(t.Src) {
			return 0, nil
		}
		count = s.Meter.shorten(t, s.fit(rotation.Count(s.train(), size, size >= rotation.LongFrom)), size)
	}
	count = min(count, b.Probes)
	h.Count, h.Size = uint8(count), uint16(size)
	return count, s.sendTrain(&h, &slot)
}

// class walks the classes out of step with the lengths, so that each class meets every length.
func (s *Sender) class(window uint32) uint8 {
	if len(s.plan.Classes) == 0 {
		return 0
	}
	return uint8(s.plan.Classes[(window%16+window/16)%uint32(len(s.plan.Classes))])
}
