package ledger

import (
	"net/netip"
	"time"

	"dropsight/internal/agent/tally"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// revealLag is how long a train that is lost whole is taken to go unnoticed, until its sender says when it left.
const revealLag = 400 * time.Millisecond

// Harm is the earliest times in a set of harmed trains. Zero stands for none.
type Harm struct {
	first, unwarned api.Instant
}

// Add puts a train in the set.
func (h *Harm) Add(at api.Instant, warned bool) {
	if h.first = earlier(h.first, at); !warned {
		h.unwarned = earlier(h.unwarned, at)
	}
}

// Join puts another set's trains in this one.
func (h *Harm) Join(other Harm) {
	h.first, h.unwarned = earlier(h.first, other.first), earlier(h.unwarned, other.unwarned)
}

// Limit returns until, or the first harm before it that the collector does not know of.
// It has had the warnings about trains from warnedSince on.
func (h *Harm) Limit(until, warnedSince api.Instant) api.Instant {
	if h.first < warnedSince {
		return earlier(until, h.first)
	}
	return earlier(until, h.unwarned)
}

func earlier(a, b api.Instant) api.Instant {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

func (l *Ledger) series(own netip.Addr) *tally.Series {
	if l.heard[own] == nil {
		l.heard[own] = new(tally.Series)
	}
	return l.heard[own]
}

// Heard returns the spans in which an own address was listening, apart from the gaps.
// They stop short of the first harmed train that is still being judged, unless it was warned of from warnedSince on.
// A train whose sender does not answer leaves a gap instead, so that one dead peer cannot hold them up.
func (l *Ledger) Heard(own netip.Addr, from, until, warnedSince api.Instant, gaps []unvouched.Span) []api.Span {
	// Losses just before the receiver's trouble are excused too.
	gaps = l.Blind.Of(own).Widened(gaps, l.graceBeforeStall(), Grace)
	if l.freeze.likely {
		gaps = append(gaps, l.freeze.span())
	}
	var harm Harm
	for _, w := range l.queue {
		lossy := w.stage != judged && (w.gap != nil || w.missing() > 0) && w.vouch != wire.Dropped
		switch {
		case w.stream.id.Dst != own:
		case w.corrupt > 0:
			harm.Add(w.at, false)
		case !lossy:
		case w.answered || l.now.Sub(w.opened) < Grace:
			harm.Add(w.earliestHarm(), w.warned)
		case w.hidesHarm():
			gaps = append(gaps, unvouched.Span{From: w.earliestHarm(), Until: w.at})
		}
	}
	return l.series(own).Spans(from, harm.Limit(until, warnedSince), gaps)
}

// Void leaves a time out of the spans that Heard returns.
func (l *Ledger) Void(own netip.Addr, at api.Instant) { l.series(own).Void(at, at) }

func (w *window) earliestHarm() api.Instant {
	if w.gap != nil {
		return w.at.Add(-revealLag)
	}
	return w.at
}

// hidesHarm reports whether the pair would pass for healthy if this window were never reported.
func (w *window) hidesHarm() bool {
	return !w.stream.id.Pinned && w.at.Sub(w.stream.lost).Abs() > Grace
}
