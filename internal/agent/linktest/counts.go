package linktest

import (
	"cmp"
	"maps"
	"math/bits"
	"time"

	"dropsight/internal/agent/evidence"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const (
	// A stream that the collector does not ask about is forgotten; sooner if its room is needed.
	// The first outlasts the longest test, in which a five-tuple may get all its probes at the start.
	streamIdle, crowdedIdle = time.Minute, 4 * time.Second
	// These are far more than the tests that run at once need.
	maxStreams = 256
	maxWindows = 1 << 16 // in each
	maxFlips   = 64
	// maxShort trains of a stream are timed. The first may be another fault's.
	maxShort = 3
	// A train is over after so long a silence.
	trainLasts = 10 * time.Millisecond
)

type streamKey struct {
	tuple api.Tuple
	test  uint16
}

// counts are the test probes that have arrived. Each counts once, however often it came.
type counts struct {
	streams map[streamKey]*stream
	// uncounted is the latest arrival that found no room, or has been forgotten. Counts that reach back to it are unknown.
	uncounted api.Instant
}

type stream struct {
	api.BurstCount
	got   [][wire.MaxCount / 64]uint64 // by window
	sent  []uint8                      // likewise; 0 until something of it has arrived
	at    []api.Instant                // likewise: when that was, or when a later one was first heard of
	next  uint32                       // the window after the last that arrived whole
	ttl   uint8
	train wire.Header // the latest
	marks wire.Marks  // of that
	heard api.Instant
}

func (c *counts) add(a *wire.Arrival, now api.Instant) {
	key := streamKey{a.Tuple, uint16(a.Header.Incarnation >> 16)}
	s := c.streams[key]
	if s == nil && len(c.streams) == maxStreams {
		if c.expire(now, crowdedIdle); len(c.streams) == maxStreams {
			c.uncounted = now
			return
		}
	}
	if a.Header.Window >= maxWindows {
		c.uncounted = now
		return
	}
	if s == nil {
		if c.streams == nil {
			c.streams = map[streamKey]*stream{}
		}
		s = &stream{ttl: a.TTL}
		c.streams[key] = s
	}
	for len(s.got) <= int(a.Header.Window) {
		s.got, s.sent, s.at = append(s.got, [wire.MaxCount / 64]uint64{}), append(s.sent, 0), append(s.at, now)
	}
	got, before := &s.got[a.Header.Window], s.received(a.Header.Window)
	s.sent[a.Header.Window] = a.Header.Count
	for i := a.First; i < a.First+a.N; i++ {
		got[i/64] |= 1 << (i % 64)
	}
	after := s.received(a.Header.Window)
	if s.Probes += after - before; after > before && after == int(a.Header.Count) {
		s.Trains++
		if window := a.Header.Window; window >= s.next {
			if window > s.next {
				s.Spells++
			}
			s.next = window + 1
		}
	}
	if a.Header != s.train {
		s.judgeMarks(key)
		s.train = a.Header
	}
	if s.marks.Add(a); a.Own != 0 {
		s.Flips = a.Own.Without(a.Tuple.Src, s.Flips)
		s.Corrupt = min(s.Corrupt, len(s.Flips))
	}
	s.addFlips(a.Flips, min(1, len(a.Flips)))
	s.Detoured, s.heard = s.Detoured || a.TTL != s.ttl, now
}

func (s *stream) addFlips(flips []api.Flip, probes int) {
	if s.Corrupt += probes; len(s.Flips) < maxFlips {
		s.Flips = append(s.Flips, flips...)
	}
}

// judgeMarks ends a train.
func (s *stream) judgeMarks(key streamKey) {
	s.addFlips(s.marks.Take(key.tuple.Src, s.train.DSCP))
	s.marks.Reset()
}

func (s *stream) received(window uint32) int {
	return bits.OnesCount64(s.got[window][0]) + bits.OnesCount64(s.got[window][1])
}

// take returns a stream's counts and its first short trains, and forgets it.
func (c *counts) take(key streamKey, now api.Instant) (count api.BurstCount, short []api.TestLoss) {
	if s := c.streams[key]; s != nil {
		s.judgeMarks(key)
		count = s.BurstCount
		count.Flips = evidence.SumFlips(count.Flips)
		last := uint32(len(s.got) - 1)
		for window := range max(s.next, last) { // the rest of the last may still be on its way
			sent := int(cmp.Or(s.sent[window], s.sent[last])) // a train that was lost whole is taken to be like the last
			if count.Due++; s.received(window) < sent {
				if count.Short == 0 {
					count.FirstShort = int(window)
				}
				count.Short, count.Missing = count.Short+1, count.Missing+sent-s.received(window)
			}
		}
		short = s.short(key.tuple, now)
		delete(c.streams, key)
	}
	return count, short
}

// short returns the first trains that lack probes. The last train counts once the stream has fallen silent.
func (s *stream) short(tuple api.Tuple, now api.Instant) (losses []api.TestLoss) {
	last := len(s.got) - 1
	for window := 0; len(losses) < maxShort && (window < last || window == last && now.Sub(s.heard) >= trainLasts); window++ {
		if sent, got := int(cmp.Or(s.sent[window], s.sent[last])), s.received(uint32(window)); got < sent {
			losses = append(losses, api.TestLoss{Tuple: tuple, Sent: sent, Harmed: sent - got, At: s.at[window]})
		}
	}
	return losses
}

func (c *counts) expire(now api.Instant, idle time.Duration) {
	maps.DeleteFunc(c.streams, func(_ streamKey, s *stream) bool {
		if now.Sub(s.heard) <= idle {
			return false
		}
		c.uncounted = max(c.uncounted, s.heard)
		return true
	})
}
