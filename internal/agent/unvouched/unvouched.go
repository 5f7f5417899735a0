// Package unvouched remembers the times for which a host cannot vouch.
package unvouched

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
)

// Memory is how far back a Log answers. Nobody vouches for anything older.
const Memory = time.Minute

// Span is a stretch of trouble.
type Span struct {
	From, Until api.Instant
	// Own is set if the trouble concerns only that one of the host's addresses.
	Own netip.Addr
	// Peer is set if it concerns only what is sent to that one.
	Peer netip.Addr
	// Cause is set if the trouble is only worth reporting once it has cost a probe.
	Cause  api.Cause
	Detail string
	// Exact says that the trouble cannot have begun before From. A device's counters, unlike the ring's, may lag.
	Exact bool
	// Whole says that the trouble took all that came in its time, and so no probe of a train that came before or after.
	Whole bool
	// Doubtful says that the trouble keeps the host from vouching, but does not explain the loss of part of a train.
	Doubtful bool
}

// Log is a host's recent trouble. The zero value has none.
type Log struct {
	spans []Span     // by Until
	own   netip.Addr // see Of
	peer  netip.Addr // see To
}

// Of returns a view that leaves out the trouble of the host's other addresses. It holds until the next Add.
func (l *Log) Of(own netip.Addr) *Log { return &Log{spans: l.spans, own: own} }

// To narrows a view: it leaves out the trouble with other single peers.
func (l *Log) To(peer netip.Addr) *Log { return &Log{l.spans, l.own, peer} }

// ToMost leaves out the trouble with any single peer.
func (l *Log) ToMost() *Log { return l.To(netip.IPv6Unspecified()) }

func (l *Log) shows(s *Span) bool { return agree(s.Own, l.own) && agree(s.Peer, l.peer) }

// agree takes the zero address for any.
func agree(a, b netip.Addr) bool { return a == b || !a.IsValid() || !b.IsValid() }

func (l *Log) overlaps(s *Span, from, until api.Instant) bool {
	return s.Until >= from && s.From <= until && l.shows(s)
}

// Add records trouble that ended no earlier than any before it.
func (l *Log) Add(s Span) {
	l.spans = slices.DeleteFunc(l.spans, func(old Span) bool {
		alike := old.Own == s.Own && old.Peer == s.Peer &&
			old.Cause == s.Cause && old.Exact == s.Exact && old.Whole == s.Whole && old.Doubtful == s.Doubtful
		if alike && old.Until >= s.From {
			s.From, s.Until = min(s.From, old.From), max(s.Until, old.Until)
			return true
		}
		return s.Until.Sub(old.Until) > 2*Memory
	})
	l.spans = append(l.spans, s)
}

// During returns the latest trouble that overlaps the given time, if any does.
func (l *Log) During(from, until api.Instant) (Span, bool) {
	for _, s := range slices.Backward(l.spans) {
		if l.overlaps(&s, from, until) {
			return s, true
		}
	}
	return Span{}, false
}

// OnlyDoubtful reports whether all trouble in the given time is Doubtful.
func (l *Log) OnlyDoubtful(from, until api.Instant) bool {
	return !slices.ContainsFunc(l.spans, func(s Span) bool { return l.overlaps(&s, from, until) && !s.Doubtful })
}

// Spares reports whether all trouble in the given time is Whole, and clear of a train that arrived from first to last.
func (l *Log) Spares(from, until, first, last api.Instant) bool {
	const edge = 2 * time.Millisecond // a train that was cut is the last or the first to arrive
	return !slices.ContainsFunc(l.spans, func(s Span) bool {
		return l.overlaps(&s, from, until) && (!s.Whole || s.Until.Add(edge) >= first && s.From.Add(-edge) <= last)
	})
}

// Began returns when the earliest trouble that overlaps the given time began, or until if there is none.
// It sets spans that are not Exact back by lag.
func (l *Log) Began(from, until api.Instant, lag time.Duration) api.Instant {
	began := until
	for _, s := range l.spans {
		if s.Until >= from && l.shows(&s) {
			began = min(began, s.earliest(0, lag))
		}
	}
	return began
}

func (s *Span) earliest(exact, lag time.Duration) api.Instant {
	if s.Exact {
		return s.From.Add(-exact)
	}
	return s.From.Add(-lag)
}

// Last returns when the latest trouble ended.
func (l *Log) Last() (last api.Instant) {
	for _, s := range l.spans {
		if l.shows(&s) {
			last = max(last, s.Until)
		}
	}
	return last
}

// Widened appends the log's spans to spans, each beginning earlier: by exact if it is Exact, or else by lag.
func (l *Log) Widened(spans []Span, exact, lag time.Duration) []Span {
	for _, s := range l.spans {
		if l.shows(&s) {
			spans = append(spans, Span{From: s.earliest(exact, lag), Until: s.Until})
		}
	}
	return spans
}
