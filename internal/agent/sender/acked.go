package sender

import (
	"cmp"
	"net/netip"
	"slices"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// Outcome is what became of a routine visit.
type Outcome struct {
	Ended api.Instant
	// Missed says that it got no ack of its own. A later ack covers lost visits too.
	Missed bool
	// Reached says that its peer has acknowledged something since, and so is alive and has a way back.
	Reached bool
	// Routed says that its peer is not known to be on the link.
	Routed bool
}

// Outcomes are in order of time.
type Outcomes []Outcome

// Where returns those that keep picks.
func (all Outcomes) Where(keep func(Outcome) bool) Outcomes {
	return slices.DeleteFunc(slices.Clone(all), func(o Outcome) bool { return !keep(o) })
}

// Routed returns the visits that needed a router.
func (all Outcomes) Routed() Outcomes { return all.Where(func(o Outcome) bool { return o.Routed }) }

// Reached returns the visits whose peers cannot be what lost them.
func (all Outcomes) Reached() Outcomes { return all.Where(func(o Outcome) bool { return o.Reached }) }

// Missed counts the visits that got no ack.
func (all Outcomes) Missed() (n int) {
	for _, o := range all {
		if o.Missed {
			n++
		}
	}
	return n
}

// Acked counts the others.
func (all Outcomes) Acked() int { return len(all) - all.Missed() }

// Misses reports whether there were visits, and at least one in n of them was missed.
func (all Outcomes) Misses(n int) bool { return len(all) > 0 && all.Missed()*n >= len(all) }

// Outcomes returns an address's visits that ended within a time, and whose acks are due. No peers stands for all.
// It knows those of the last 15 s, and the latest to each peer.
func (s *Sender) Outcomes(own netip.Addr, peers []netip.Addr, from, until api.Instant) (all Outcomes) {
	until = min(until, s.acks.due)
	streams := s.peers
	if len(peers) > 0 {
		streams = make([]*stream, len(peers))
		for i, peer := range peers {
			streams[i] = s.streams[pair{own, peer}]
		}
	}
	for _, st := range streams {
		if st == nil || st.src != own || !st.planned {
			continue
		}
		for i := len(st.log) - 1; i >= 0 && st.log[i].sent > from; i-- {
			if r := &st.log[i]; r.ends && !r.refused && r.sent < until {
				all = append(all, Outcome{r.sent, !r.acked, r.acked || st.answered > r.sent, st.ttl != wire.TTL})
			}
		}
	}
	slices.SortFunc(all, func(a, b Outcome) int { return cmp.Compare(a.Ended, b.Ended) })
	return all
}

// Answered returns when a peer last acknowledged a visit from an address, or 0. The zero peer stands for any.
func (s *Sender) Answered(own, peer netip.Addr) (last api.Instant) {
	if st := s.streams[pair{own, peer}]; st != nil {
		return st.answered
	}
	for _, st := range s.peers {
		if st.src == own && !peer.IsValid() {
			last = max(last, st.answered)
		}
	}
	return last
}

// SameRack reports whether the roster has a peer in the rack of one of the host's addresses.
func (s *Sender) SameRack(own, peer netip.Addr) bool {
	return slices.ContainsFunc(s.silent.roster.Racks, func(rack []netip.Addr) bool {
		return slices.Contains(rack, own) && slices.Contains(rack, peer)
	})
}

// Awaited yields the own and the peer's address of each stream whose ack is late.
func (s *Sender) Awaited(yield func(own, peer netip.Addr) bool) {
	for _, w := range s.acks.waiting {
		if !yield(w.stream.src, w.stream.dst) {
			return
		}
	}
}
