package ledger

import (
	"cmp"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const (
	briefFrom = 4 // asks
	// In a storm, one question covers a visit, or a stream's windows of this long.
	visitWait, batchWait = 60 * time.Millisecond, 200 * time.Millisecond
)

// Ask is a question for a stream's sender.
type Ask struct {
	Stream Stream
	Window uint32
	wire.Ask
}

// Header returns the header to send the question with.
func (a *Ask) Header() wire.Header { return a.Stream.header(wire.KindAsk, a.Window) }

// ask puts the question to the sender until it answers.
func (l *Ledger) ask(w *window, now api.Instant) {
	if w.answered {
		w.wake = w.at.Add(Grace)
		return
	}
	if w.asks == 0 && l.postpone(w, now) {
		return
	}
	if now >= w.nextAsk && (w.asks == 0 || l.retries.AllowN(now.Time(), 1)) {
		if w.firstAsk == 0 {
			w.welcome = w.urgency() == wire.Faint && w.missing() > 0 && !l.queued(w) && l.Invitations.Allow(now)
		}
		l.out.Asks = append(l.out.Asks, Ask{w.stream.id, w.number, wire.Ask{
			Urgency: w.urgency(), Brief: w.asks >= briefFrom || w.untraced, Missing: uint8(w.missing()), Queued: l.queued(w), FollowUp: w.welcome,
			More: l.joinAsk(w, now),
		}})
		w.asked(now)
	}
	w.wake = min(w.nextAsk, now.Add(firstWait)) // an answer about a later window may settle this one
}

func (w *window) urgency() wire.Urgency {
	switch harmed := w.missing() + w.corrupt; {
	case w.received() == 0:
		return wire.Whole
	case harmed > 2 || harmed == 0:
		return wire.Heavy
	}
	return wire.Faint
}

// postpone keeps a storm from tripling the traffic. Beyond a budget, only the newest of a stream's
// lossy windows is asked about, since the answer speaks for those before it.
func (l *Ledger) postpone(w *window, now api.Instant) bool {
	s := w.stream
	if !w.postponed {
		if w.received() == 0 || w.missing() == 0 || w.corrupt > 0 || l.firstAsks[w.urgency()].AllowN(now.Time(), 1) {
			return false
		}
		w.postponed, s.lossy, s.postponed = true, w.number, cmp.Or(s.postponed, now)
	}
	switch {
	case s.lossy != w.number:
		w.asks, w.nextAsk = 1, now.Add(4*batchWait)
	case now.Sub(w.opened) >= visitWait || now.Sub(s.postponed) >= batchWait:
		s.postponed = 0
		return false
	}
	w.wake = now.Add(visitWait / 2)
	return true
}

// joinAsk adds the windows that follow w in its gap to the question about w, and returns how many.
// An outage then costs messages by the stream, not by the train. Those of a short gap each get their own trace.
func (l *Ledger) joinAsk(w *window, now api.Instant) (more uint8) {
	const longGap = 4 // windows
	if w.gap == nil || w.gap.windows < longGap || w.asks >= briefFrom {
		return 0
	}
	for ; more < wire.MaxMore; more++ {
		next := l.windows[windowKey{w.stream, w.number + 1 + uint32(more)}]
		if next == nil || next.gap != w.gap || next.answered || now < next.nextAsk {
			break
		}
		next.asked(now)
	}
	return more
}

func (w *window) asked(now api.Instant) {
	w.firstAsk = cmp.Or(w.firstAsk, now)
	w.nextAsk = now.Add(firstWait << min(w.asks, 3))
	w.asks++
}

// Answer takes a sender's answer to an Ask.
func (l *Ledger) Answer(id Stream, h *wire.Header, answer *wire.Answer, at api.Instant) {
	s := l.streams.find(id)
	if l.takeTerms(s, h, at) {
		return
	}
	for i, more := range answer.More {
		if w := l.windows[windowKey{s, h.Window + 1 + uint32(i)}]; w != nil {
			l.answered(w, more, h.Sent)
		}
	}
	w := l.windows[windowKey{s, h.Window}]
	if w == nil {
		return
	}
	if w.welcome && !w.answered && answer.FollowUp == 0 {
		l.Invitations.Declined(at)
	}
	l.answered(w, answer.Untraced(), h.Sent)
	w.path, w.before = cmp.Or(answer.Path.Unpack(at), w.path), cmp.Or(answer.Before.Unpack(at), w.before)
	w.followUp = max(w.followUp, answer.FollowUp)
	if answer.Earlier > 0 {
		s.left(h.Window-uint32(answer.Earlier), h.Window)
	}
}

// answered takes the word that a window's sender gave at the given time, on its own clock.
func (l *Ledger) answered(w *window, word wire.Untraced, given uint32) {
	// A later answer can only take the first back: its sender has found a drop, or has restarted and will find none.
	// It may be unsure for another reason, since it takes a call (see awaitsWord) for a question about delay.
	if forgotten := word.Count == 0; !w.answered || word.Vouch == wire.Dropped || forgotten {
		w.vouch = word.Vouch
	}
	w.answered, w.wake = true, 0
	if word.Count > 0 && !w.called {
		w.bound(time.Duration(int32(given-word.Sent)) * time.Microsecond)
	}
	if w.gap != nil && word.Count > 0 && word.Count <= wire.MaxCount {
		w.at = w.gap.anchor.due(word.Sent)
		l.describe(w, word.Count, word.DSCP, word.Size)
	}
	if w.vouch == wire.Left && w.missing() > 0 {
		w.stream.lost = max(w.stream.lost, w.at)
	}
}
