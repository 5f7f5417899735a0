package ledger

import (
	"net/netip"
	"time"

	"dropsight/internal/agent/tally"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// Stream is the probes from one run of an agent, from one address to another.
type Stream struct {
	Src, Dst    netip.Addr
	Incarnation uint32
	Pinned      bool
}

// StreamOf returns the stream from src to dst that h belongs to, or is about.
func StreamOf(src, dst netip.Addr, h *wire.Header) Stream {
	return Stream{src, dst, h.Incarnation, h.Pinned}
}

func (s Stream) header(kind wire.Kind, window uint32) wire.Header {
	return wire.Header{Kind: kind, Pinned: s.Pinned, Incarnation: s.Incarnation, Window: window}
}

// stream is where a Stream has got to. Windows and positions wrap.
type stream struct {
	id     Stream
	chain  *stream // the next with the same incarnation
	next   uint32  // the first window not yet heard of
	start  uint32  // its position
	heard  api.Instant
	best   anchor        // the quickest recent arrival
	behind time.Duration // the delay that has lasted so long that best has it too
	tally  *tally.Series // nil for a pinned stream

	wordless wordless

	// Windows from leftFrom up to leftEnd are known to have left their sender whole.
	leftFrom, leftEnd uint32
	lost              api.Instant   // the latest loss that its sender vouched for
	postponed         api.Instant   // since when a question has been put off, or zero
	lossy             uint32        // the newest window whose question was
	hold              time.Duration // for how long after a window its sender may retract
	heldUntil         api.Instant   // a word that was given on those terms may be retracted until then
	answered          api.Instant   // when the latest answer came
	nextCall          api.Instant   // when it may next be asked for a sign of life

	ttl uint8 // a copy of the sender's usual TTL
}

// anchor ties the sender's clock to the receiver's, for a moment.
type anchor struct {
	at   api.Instant
	sent uint32
}

// due returns when something sent at the given time would arrive, were it as quick as the anchor.
func (a anchor) due(sent uint32) api.Instant { return a.at + api.Instant(int32(sent-a.sent)) }

// left notes that the windows from one number up to another left whole.
func (s *stream) left(from, end uint32) {
	if int32(from-s.leftEnd) > 1 || int32(from-s.leftFrom) < 0 || s.leftFrom == s.leftEnd {
		s.leftFrom = from
	}
	s.leftEnd = end
}

// clock returns how much slower an arrival was than the quickest one sent about then.
// Only probes sent close together are compared, so drift between the clocks does not matter.
// It reports false if there was nothing to compare with.
func (s *stream) clock(sent uint32, at, mistimed api.Instant) (time.Duration, bool) {
	due := s.best.due(sent)
	stale := s.best.at <= mistimed || due.Sub(s.best.at) > time.Second || at.Sub(s.best.at) > 2*Grace
	if stale || at < due {
		if lag := at.Sub(due); s.best.at != 0 && (lag >= Slow || lag < 0) {
			s.behind = max(s.behind+lag, 0)
		}
		s.best = anchor{at, sent}
		return 0, !stale
	}
	return at.Sub(due), true
}

// streams finds a stream by its incarnation, which is random and far cheaper to hash than two addresses.
type streams struct {
	chains map[uint32]*stream
	n      int
}

func (all *streams) find(id Stream) *stream {
	s := all.chains[id.Incarnation]
	for s != nil && s.id != id {
		s = s.chain
	}
	return s
}

func (all *streams) add(s *stream) {
	if all.chains == nil {
		all.chains = map[uint32]*stream{}
	}
	s.chain, all.chains[s.id.Incarnation] = all.chains[s.id.Incarnation], s
	all.n++
}

func (all *streams) deleteFunc(del func(*stream) bool) {
	for incarnation, first := range all.chains {
		for link := &first; *link != nil; {
			if s := *link; del(s) {
				*link = s.chain
				all.n--
			} else {
				link = &s.chain
			}
		}
		if all.chains[incarnation] = first; first == nil {
			delete(all.chains, incarnation)
		}
	}
}
