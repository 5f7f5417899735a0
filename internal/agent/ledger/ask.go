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
			w.welcome = w.urgency() == wire.Faint && w.missing() > 0 && !l.queued(w) && l.followUps.AllowN(now.Time(), 1)
		}
		l.out.Asks = append(l.out.Asks, Ask{w.stream.id, w.number, wire.Ask{
			Urgency: w.urgency(), Brief: w.asks >= briefFrom, Missing: uint8(w.missing()), Queued: l.queued(w), FollowUp: w.welcome,
		}})
		w.firstAsk = cmp.Or(w.firstAsk, now)
		w.nextAsk = now.Add(firstWait << min(w.asks, 3))
		w.asks++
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
