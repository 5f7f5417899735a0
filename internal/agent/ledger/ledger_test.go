package ledger

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

var (
	ports = rotation.Ports{First: api.DefaultPort}
	id    = Stream{netip.MustParseAddr("198.18.0.2"), netip.MustParseAddr("198.18.1.2"), 7, false}
)

const (
	step  = 20 * time.Millisecond
	begin = api.Instant(10e6)
)

// script is one stream's windows, one a step, and when each probe arrives.
type script struct {
	headers  map[uint32]wire.Header
	arrivals []timed
	lost     map[api.Tuple]int
	sent     uint64
	warned   map[api.Tuple]int
}

type timed struct {
	at api.Instant
	wire.Arrival
}

// newScript starts just short of where the window number, the position and the sender's clock wrap.
// The first and the last window arrive whole.
func newScript(seed uint64, windows int) *script {
	r := rand.New(rand.NewPCG(seed, 0))
	s := &script{headers: map[uint32]wire.Header{}, lost: map[api.Tuple]int{}, warned: map[api.Tuple]int{}}
	h := wire.Header{Incarnation: id.Incarnation, Size: 64, Window: math.MaxUint32 - r.Uint32N(100), PrevStart: math.MaxUint32 - r.Uint32N(5000), Sent: math.MaxUint32 - r.Uint32N(2e6)}
	hole := 0
	for i := range windows {
		h.Count = uint8(1 + r.IntN(wire.MaxCount))
		s.headers[h.Window], s.sent = h, s.sent+uint64(h.Count)
		tuple, at := ports.Slot(id.Src, id.Dst, h.Window).Tuple, begin.Add(time.Duration(i)*step)
		if hole = max(0, hole-1); r.IntN(25) == 0 {
			hole = r.IntN(20)
		}
		harm := i > 0 && i < windows-1
		for index := range int(h.Count) {
			a := timed{at, wire.Arrival{Tuple: tuple, Header: h, First: index, N: 1, TTL: 60}}
			if harm && (hole > 0 || r.IntN(300) == 0) {
				s.lost[tuple]++
				continue
			}
			if harm && r.IntN(100) == 0 {
				a.at = at.Add(time.Duration(r.Int64N(int64(2 * time.Second))))
			}
			s.arrivals = append(s.arrivals, a)
			if r.IntN(100) == 0 {
				a.at = a.at.Add(time.Duration(r.Int64N(int64(8 * time.Second))))
				s.arrivals = append(s.arrivals, a)
			}
		}
		h.Window, h.PrevStart, h.PrevCount, h.Sent = h.Window+1, h.Start(), h.Count, h.Sent+uint32(step.Microseconds())
	}
	slices.SortStableFunc(s.arrivals, func(a, b timed) int { return int(a.at - b.at) })
	return s
}

// play returns the loss reported by five-tuple. A nil vouch leaves every ask unanswered.
func (s *script) play(l *Ledger, vouch *wire.Vouch) map[api.Tuple]int {
	reported := map[api.Tuple]int{}
	arrivals := s.arrivals
	for now := begin; now < begin.Add(50*time.Second); now = now.Add(step) {
		for ; len(arrivals) > 0 && arrivals[0].at <= now; arrivals = arrivals[1:] {
			l.Probes(&arrivals[0].Arrival, arrivals[0].at)
		}
		out := l.Step(now)
		for _, ask := range out.Asks {
			if h := s.headers[ask.Window]; vouch != nil {
				l.Answer(ask.Stream, &h, &wire.Answer{Vouch: *vouch, Count: h.Count, Size: h.Size, Sent: h.Sent}, now)
			}
		}
		for _, h := range out.Warnings {
			s.warned[h.Tuple]++
		}
		for _, h := range out.Hits {
			if h.Kind == api.Loss {
				reported[h.Tuple] += h.Harmed
			}
		}
	}
	return reported
}

func (s *script) totalLost() (n uint64) {
	for _, count := range s.lost {
		n += uint64(count)
	}
	return n
}

func TestVouchedLossIsExactAcrossWraps(t *testing.T) {
	for seed := range uint64(100) {
		s, l := newScript(seed, 200), New(ports, 0)
		reported := s.play(l, new(wire.Left))
		for tuple, n := range s.lost {
			if s.warned[tuple] > 1 {
				t.Fatalf("seed %d: %d warnings of %v", seed, s.warned[tuple], tuple)
			}
			if reported[tuple] != n {
				t.Fatalf("seed %d: %v lost %d, reported %d", seed, tuple, n, reported[tuple])
			}
		}
		c := l.Counters
		if len(reported) != len(s.lost) || len(s.warned) == 0 || c.Lost != s.totalLost() || c.Received+c.Late+c.Lost != s.sent || c.Unknown+c.HostSide > 0 {
			t.Fatalf("seed %d: %d five-tuples reported of %d; %d sent; %+v", seed, len(reported), len(s.lost), s.sent, c)
		}
		if len(l.windows)+len(l.queue) > 0 {
			t.Fatalf("seed %d: %d windows are still held", seed, len(l.queue))
		}
	}
}

func TestNoLossWithoutBothHostsWord(t *testing.T) {
	for name, c := range map[string]struct {
		vouch    *wire.Vouch
		blind    bool
		hostSide bool
	}{
		"no answer":        {},
		"sender unsure":    {vouch: new(wire.Unsure)},
		"sender dropped":   {vouch: new(wire.Dropped), hostSide: true},
		"receiver dropped": {vouch: new(wire.Left), blind: true, hostSide: true},
	} {
		for seed := range uint64(20) {
			s, l := newScript(seed, 200), New(ports, 0)
			if c.blind {
				l.Blind.Add(unvouched.Span{From: begin, Until: begin.Add(4 * time.Second)})
			}
			reported := s.play(l, c.vouch)
			n := l.Counters
			missing, other := n.Unknown, n.HostSide
			if c.hostSide {
				missing, other = other, missing
			}
			if len(reported)+len(s.warned) > 0 || n.Lost+other > 0 || missing < s.totalLost() || n.Received+n.Late+missing != s.sent {
				t.Fatalf("%s, seed %d: reported %v of %d lost; %+v", name, seed, reported, s.totalLost(), n)
			}
		}
	}
}

func TestAHugeGapIsBounded(t *testing.T) {
	l := New(ports, 0)
	a := wire.Arrival{Tuple: ports.Slot(id.Src, id.Dst, 0).Tuple, Header: wire.Header{Count: 1}, N: 1}
	for range 100 {
		l.Probes(&a, begin)
		a.Header.Window, a.Header.PrevStart = a.Header.Window+1e6, a.Header.PrevStart+1e6
	}
	if len(l.queue) > maxWindows {
		t.Errorf("%d windows are open", len(l.queue))
	}
}

func TestMistimedArrivalsShowNoDelay(t *testing.T) {
	for _, wrong := range []time.Duration{-40 * time.Millisecond, 40 * time.Millisecond} {
		l := New(ports, 0)
		for i := range uint32(20) {
			at := begin.Add(time.Duration(i) * 100 * time.Millisecond)
			h := wire.Header{Count: 1, Window: i, PrevStart: i, Sent: uint32(at)}
			if i == 5 {
				l.Mistimed, at = at.Add(50*time.Millisecond), at.Add(wrong)
			}
			l.Probes(&wire.Arrival{Tuple: ports.Slot(id.Src, id.Dst, i).Tuple, Header: h, N: 1}, at)
		}
		if l.Counters.Received != 20 {
			t.Errorf("off by %v: %+v", wrong, l.Counters)
		}
	}
}

// A train arrives 1 s after the receiver was blind, without one probe. That may have come first, if the others were late.
func TestBlindnessExcusesOnlyWhatWasSentBeforeItEnded(t *testing.T) {
	for delay, lost := range map[time.Duration]uint64{0: 1, 900 * time.Millisecond: 1, 1100 * time.Millisecond: 0} {
		l, at := New(ports, 0), begin.Add(time.Second)
		l.Blind.Add(unvouched.Span{From: begin.Add(-time.Second), Until: begin})
		const skew = 123456789
		h := wire.Header{Incarnation: id.Incarnation, Size: 64, Count: 8, Window: 100, Sent: uint32(at.Add(-delay)) + skew}
		l.Probes(&wire.Arrival{Tuple: ports.Slot(id.Src, id.Dst, h.Window).Tuple, Header: h, First: 1, N: 7, TTL: 60}, at)
		for now := at; now < at.Add(3*time.Second); now = now.Add(step) {
			for range l.Step(now).Asks {
				answered := now.Add(step)
				l.Answer(id, &wire.Header{Window: h.Window, Sent: uint32(answered) + skew}, &wire.Answer{Vouch: wire.Left, Count: h.Count, Sent: h.Sent}, answered)
			}
		}
		if c := l.Counters; c.Lost != lost || c.HostSide != 1-lost {
			t.Errorf("after a delay of %v: %+v", delay, c)
		}
	}
}

// A sender vouches for a loss on the terms that it may retract for 3 s, and does so late in that time.
// Meanwhile it has answered about another window, for which it needed no terms.
func TestAnAnswerWithoutTermsDoesNotShortenAnEarlierHold(t *testing.T) {
	l := New(ports, 0)
	h := wire.Header{Incarnation: id.Incarnation, Size: 64, Count: 8, Window: 100, Sent: uint32(begin)}
	l.Probes(&wire.Arrival{Tuple: ports.Slot(id.Src, id.Dst, h.Window).Tuple, Header: h, First: 1, N: 7, TTL: 60}, begin)
	for now := begin; now < begin.Add(5*time.Second); now = now.Add(step) {
		l.Step(now)
		header := h.About(wire.KindAnswer)
		switch header.Sent = uint32(now); now.Sub(begin) {
		case 2 * step:
			header.SetHold(3 * time.Second)
			l.Answer(id, &header, &wire.Answer{Vouch: wire.Left, Count: h.Count, Sent: h.Sent}, now)
		case time.Second:
			header.Window++
			l.Answer(id, &header, &wire.Answer{Vouch: wire.Unsure, Count: h.Count}, now)
		case 2800 * time.Millisecond:
			l.Answer(id, new(h.Retraction()), &wire.Answer{Vouch: wire.Dropped}, now)
		}
	}
	if c := l.Counters; c.Lost != 0 || c.HostSide != 1 {
		t.Errorf("%+v", c)
	}
}
