// Package ledger is the receiver's accounting. It rebuilds what should have arrived from the
// positions that probes carry, and decides what became of each probe that did not.
//
// It does no I/O and compares no clocks. Times are on one monotonic timeline, the receiver's.
// A loss is reported only if the sender vouches that the probe left, the receiver vouches that
// it was listening, and Grace has passed. See Ledger.listened for the one exception.
package ledger

import (
	"math"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"dropsight/internal/agent/tally"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

const (
	// Grace is how long a missing probe may take: 2 s, and a margin for the way through the receiver.
	Grace = 2100 * time.Millisecond
	// leastGrace will do for a few probes of a train, if the ring then overflows and the fabric is not known to reorder.
	leastGrace = 100 * time.Millisecond
	// Slow is the extra one-way delay from which a probe counts as late.
	Slow = 20 * time.Millisecond

	maxWindows = 1 << 13 // open at once; the probes of any more are unknown
	maxGap     = 256     // windows opened for one gap, likewise
	maxStreams = 1 << 18
	streamIdle = 10 * unvouched.Memory
	sweepEvery = 15 * time.Second
	// A stream first heard this early in its life is counted from its start.
	youngStream = 16
)

// peer is what the streams from one address have in common.
type peer struct {
	rotation  *stream     // the latest that is not pinned, if any
	ttl       uint8       // what its packets usually arrive with
	formerTTL uint8       // what they did before
	rerouted  api.Instant // when that changed
}

// Ledger is not safe for concurrent use.
type Ledger struct {
	// Counters are kept up to date, except for Sent and Stray.
	Counters api.Counters
	// Short counts trains as soon as they are found to lack probes, whatever the verdict will be.
	Short uint64
	// Due counts the probes that are known to have been sent to the host, as soon as a header shows them.
	Due uint64
	// Blind is when the receiver may have missed arrivals. The caller adds to it before Step.
	Blind unvouched.Log
	// Covered is the time up to which Blind is complete. No later loss is reported. A caller whose counters lag sets it before Step.
	Covered api.Instant
	// MTUs are set for the host's addresses that take less than the fleet. Longer probes that go missing are its own doing.
	MTUs map[netip.Addr]int
	// Mistimed is the latest time at which arrivals may have been given wrong times. Those show no delay.
	Mistimed api.Instant
	// Stalls are taken off any delay. The caller adds to them before it passes in the arrivals.
	Stalls unvouched.Stalls
	// Paused, if set, reports whether orders keep the host and a peer from talking.
	Paused func(peer netip.Addr) bool
	// Whole, if set, is told of each window of a rotation once all of its probes have arrived.
	Whole func(t api.Tuple, window uint32)

	ports      rotation.Ports
	streams    streams
	peers      map[netip.Addr]peer
	now, swept api.Instant
	heard      map[netip.Addr]*tally.Series // by own address
	usual      usualDelays
	reordered  api.Instant // when part of a train last came well apart from the rest
	held       heldTrains
	lulls      lulls
	freeze     freeze
	thawed     api.Instant // the end of the latest

	windows map[windowKey]*window
	queue   []*window // the same windows, oldest first
	spare   []*window

	firstAsks           [wire.Whole]*rate.Limiter // by urgency
	Invitations         Invitations
	retries, flipTraces *rate.Limiter
	delayHits           *LateSample
	loose               []api.Hit  // corruption outside any window
	markFlips           []api.Flip // the latest in a train's TOS bytes
	markFlipped         api.Instant
	ttlFlipped          [8]api.Instant // the latest flip of each bit
	out                 Output
}

// New returns the ledger of a receiver that began to listen at now.
func New(ports rotation.Ports, now api.Instant) *Ledger {
	l := &Ledger{
		Covered:     math.MaxInt64,
		ports:       ports,
		peers:       map[netip.Addr]peer{},
		windows:     map[windowKey]*window{},
		swept:       now,
		heard:       map[netip.Addr]*tally.Series{},
		retries:     rate.NewLimiter(200, 200), // so that an outage cannot multiply the load
		firstAsks:   [...]*rate.Limiter{wire.Faint: rate.NewLimiter(60, 60), wire.Heavy: rate.NewLimiter(30, 30)},
		Invitations: NewInvitations(),
		flipTraces:  rate.NewLimiter(20, 20),
		delayHits:   NewLateSample(),
	}
	l.Blind.Add(unvouched.Span{From: now.Add(-unvouched.Memory), Until: now})
	return l
}

// Probes accounts for probes, or a closer, that arrived at the given time.
func (l *Ledger) Probes(a *wire.Arrival, at api.Instant) {
	h := &a.Header
	l.lulls.arrival(at)
	if h.Overdue {
		l.out.Unheard = append(l.out.Unheard, api.Unheard{Src: a.Tuple.Src, Dst: a.Tuple.Dst, At: at, Until: at})
	}
	s := l.stream(StreamOf(a.Tuple.Src, a.Tuple.Dst, h), h, at)
	if s == nil {
		l.Message(a, at)
		return
	}
	l.watchFreeze(s, h.Sent, at, int32(h.Window-s.next) > 0)
	delay, timed := s.clock(h.Sent, at, l.Mistimed)
	fresh := int32(h.Window-s.next) >= 0
	if fresh {
		if h.Window != s.next {
			l.reveal(s, h, at)
			s.wordless = wordless{since: at}
		}
		s.next, s.start = h.Window, h.Start()
	}
	s.heard = at
	if h.Kind == wire.KindCloser {
		l.Message(a, at)
		return
	}
	if s.wordless.heard += a.N; fresh {
		s.wordless.trains, s.wordless.due = s.wordless.trains+1, s.wordless.due+int(h.Count)
		s.next++
		l.Due += uint64(h.Count)
		s.start += uint32(h.Count)
		s.tally.Add(at, int(h.Count))
		if a.N == int(h.Count) && len(a.Flips) == 0 && a.TTL == s.ttl && delay < Slow {
			l.Counters.Received += uint64(a.N)
			l.tellWhole(a)
			if timed && !s.id.Pinned {
				l.timeClean(s, h.Size, anchor{at, h.Sent}, delay)
			}
			return
		}
	}

	w := l.windows[windowKey{s, h.Window}]
	if w == nil && fresh {
		if w = l.open(s, h.Window, at); w == nil {
			l.Counters.Unknown += uint64(h.Count) // any more of them will look like duplicates
			s.tally.Void(at, at)
		}
	}
	if w == nil {
		l.Counters.Duplicate += uint64(a.N)
		l.Message(a, at)
		return
	}
	l.fill(w, a, at, delay, timed)
}

func (l *Ledger) tellWhole(a *wire.Arrival) {
	if l.Whole != nil && !a.Header.Pinned {
		l.Whole(a.Tuple, a.Header.Window)
	}
}

// stream returns nil if there are too many.
func (l *Ledger) stream(id Stream, h *wire.Header, at api.Instant) *stream {
	s := l.streams.find(id)
	if s == nil && l.streams.n < maxStreams {
		s = &stream{id: id, ttl: l.peers[id.Src].ttl, wordless: wordless{since: at}}
		if !id.Pinned {
			from := l.peers[id.Src]
			from.rotation = s
			s.tally, l.peers[id.Src] = l.series(id.Dst), from
			if h.Window > youngStream {
				s.next, s.start = h.Window, h.Start()
			}
		}
		l.streams.add(s)
	}
	return s
}

func (l *Ledger) forgetIdleStreams(now api.Instant) {
	if now.Sub(l.swept) < sweepEvery {
		return
	}
	l.swept = now
	l.streams.deleteFunc(func(s *stream) bool {
		idle := now.Sub(s.heard)
		if idle > streamIdle && l.peers[s.id.Src].rotation == s {
			delete(l.peers, s.id.Src)
		}
		return idle > streamIdle || s.id.Pinned && idle > recallFor
	})
}
