package ledger

import (
	"math/bits"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

type windowKey struct {
	stream *stream
	number uint32
}

// window is a window that did not arrive whole, clean and on time in one piece.
type window struct {
	windowKey
	opened api.Instant
	wake   api.Instant // Step has nothing to do before this

	// As sent. While gap is set, only the sender knows.
	gap         *gap
	count, dscp uint8
	size        uint16
	at          api.Instant // when it arrived, or should have

	got   [wire.MaxCount / 64]uint64
	late  int
	delay time.Duration
	// lateAlone says that no lull accounts for the delay.
	lateAlone bool
	timing
	ttls    []ttlCount
	marks   wire.Marks
	corrupt int // probes whose flips are not yet reported
	flipAt  api.Instant
	flips   []api.Flip

	// The sender's side.
	asks         int
	firstAsk     api.Instant
	nextAsk      api.Instant
	earliest     api.Instant // that it can have been sent, or 0 if that is not known
	welcome      bool        // a follow-up is
	untraced     bool        // it was late, and is worth no trace
	postponed    bool
	answered     bool
	called       bool // see Ledger.outlived
	vouch        wire.Vouch
	path, before *api.Path
	followUp     uint32

	stage  stage
	warned bool
	short  bool // counted in Ledger.Short
	// fate is the counter that the missing probes went to, once judged.
	fate *uint64
}

type stage uint8

const (
	waiting  stage = iota // for probes, the sender's word, or the end of Grace
	retraced              // complete but late, and waiting for a trace that was as slow
	judged
)

// gap is a run of windows of which nothing arrived. Positions give the sum of their counts.
type gap struct {
	anchor  anchor
	probes  int // in windows whose count is not known
	windows int // open ones among those
}

func (w *window) received() int { return bits.OnesCount64(w.got[0]) + bits.OnesCount64(w.got[1]) }

func (w *window) missing() int { return max(0, int(w.count)-w.received()) }

func (w *window) mostlyArrived() bool { return w.gap == nil && w.missing() <= w.received() }

// bound works out when the window was sent at the earliest. The sender gave it this age, after it was first asked.
func (w *window) bound(age time.Duration) {
	const drift = 5 * time.Millisecond // between two poor clocks, while an answer is awaited
	if age >= 0 {
		w.earliest = w.firstAsk.Add(-age - drift)
	}
}

// open returns nil if there are too many windows.
func (l *Ledger) open(s *stream, number uint32, at api.Instant) *window {
	if len(l.queue) == maxWindows {
		return nil
	}
	var w *window
	if n := len(l.spare); n > 0 {
		w, l.spare = l.spare[n-1], l.spare[:n-1]
	} else {
		w = new(window)
	}
	*w = window{windowKey: windowKey{s, number}, opened: at, at: at, wake: at.Add(settle), ttls: w.ttls[:0], marks: w.marks}
	w.marks.Reset()
	l.windows[w.windowKey] = w
	l.queue = append(l.queue, w)
	return w
}

func (l *Ledger) release(w *window) {
	const maxSpare = 256
	delete(l.windows, w.windowKey)
	if len(l.spare) < maxSpare {
		l.spare = append(l.spare, w)
	}
}

// reveal opens the windows that h shows to be missing.
func (l *Ledger) reveal(s *stream, h *wire.Header, at api.Instant) {
	g := &gap{anchor: s.best, probes: int(h.Start() - s.start)}
	l.Due += uint64(g.probes)
	since := max(s.heard, at.Add(-2*Grace))
	if s.id.Pinned {
		since = at.Add(-revealLag) // it has no earlier visit
	}
	// After its own trouble a receiver need not ask: it could not vouch anyway.
	if _, blind := l.blind(s).During(since, at); blind {
		l.Counters.HostSide += uint64(g.probes)
		// What was lost well before the trouble has shown already.
		s.tally.Void(max(since, l.blind(s).Began(since, at, Grace).Add(-revealLag)), at)
		l.excuse(s, since, at)
		return
	}
	for i := range min(h.Window-s.next, maxGap) {
		if w := l.open(s, s.next+i, at); w != nil {
			w.gap = g
			g.windows++
		}
	}
	if g.windows == 0 {
		l.Counters.Unknown += uint64(g.probes)
		s.tally.Void(at.Add(-revealLag), at)
	}
}

// describe records what a window held, and takes it out of its gap.
func (l *Ledger) describe(w *window, count, dscp uint8, size uint16) {
	w.count, w.dscp, w.size = count, dscp, size
	if w.gap != nil {
		w.stream.tally.Add(w.at, int(count))
	}
	l.leaveGap(w, &l.Counters.Unknown)
}

// leaveGap charges a gap's unexplained probes to fate when its last window leaves.
func (l *Ledger) leaveGap(w *window, fate *uint64) {
	g := w.gap
	if g == nil {
		return
	}
	w.gap = nil
	g.probes -= int(w.count)
	if g.windows--; g.windows == 0 {
		*fate += uint64(max(0, g.probes))
	}
}

// fill adds an arrival to its window.
func (l *Ledger) fill(w *window, a *wire.Arrival, at api.Instant, delay time.Duration, timed bool) {
	if w.count == 0 {
		w.at = at.Add(-delay)
		l.describe(w, a.Header.Count, a.Header.DSCP, a.Header.Size)
	}
	before := w.received()
	for i := a.First; i < a.First+a.N; i++ {
		w.got[i/64] |= 1 << (i % 64)
	}
	added := w.received() - before
	l.Counters.Duplicate += uint64(a.N - added)
	if added > 0 {
		if before > 0 && at.Sub(w.last.at) >= leastGrace {
			l.reordered = at
		}
		l.timeArrival(w, anchor{at, a.Header.Sent}, delay, timed)
		if w.missing() == 0 {
			l.tellWhole(a)
		}
	}

	switch {
	case added == 0:
	case w.fate != nil:
		*w.fate -= uint64(added)
		l.Counters.Late += uint64(added)
		if w.fate == &l.Counters.Lost {
			l.out.Recalls = append(l.out.Recalls, api.Recall{Tuple: a.Tuple, At: w.at, Count: added})
		}
	case delay >= Slow:
		l.Counters.Late += uint64(added)
		if delay-l.Stalls.Longest(at.Add(-delay), at) >= Slow {
			w.late, w.delay = w.late+added, max(w.delay, delay)
			w.lateAlone = w.lateAlone || !l.lulls.explain(at, delay)
		}
	default:
		l.Counters.Received += uint64(added)
	}

	l.noteFlips(w, a, at)
	w.wake = min(w.wake, at.Add(settle))
}
