package sender

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

const (
	// deadAfter is how long a peer that the collectors call silent must be silent here too.
	deadAfter = 10 * time.Second
	// trickleRate is the probes a second that the whole fleet sends to a dead address. Its switch hands each to its CPU.
	trickleRate = 4
	// reviewEvery bounds how often the rotation is set up anew for peers that die or return.
	reviewEvery = 250 * time.Millisecond
)

// silentPeers are those that the collectors have lost. One that does not answer either is dead: it leaves
// the rotation, and gets only a single probe now and then. Any packet from it brings it back.
//
// The sender cannot go by its own acks alone. A peer behind a black hole gives none, and must be probed in full.
type silentPeers struct {
	peers    map[netip.Addr]*silentPeer
	roster   *api.Roster
	trickle  []*stream     // those to dead peers that the plan has
	period   time.Duration // between the probes of one
	reviewed api.Instant
}

type silentPeer struct {
	heard api.Instant
	dead  bool
}

func (p *silentPeers) assign(roster *api.Roster, silent []netip.Addr) {
	before, senders := p.peers, 0
	p.peers, p.roster, p.trickle = make(map[netip.Addr]*silentPeer, len(silent)), roster, nil
	for _, addr := range silent {
		p.peers[addr] = cmp.Or(before[addr], new(silentPeer))
	}
	for _, rack := range roster.Racks {
		senders += len(rack)
	}
	p.period = time.Duration(max(senders, trickleRate)) * time.Second / trickleRate
}

func (p *silentPeers) dead(addr netip.Addr) bool {
	peer := p.peers[addr]
	return peer != nil && peer.dead
}

// Heard notes a packet from a peer.
func (s *Sender) Heard(addr netip.Addr, at api.Instant) {
	if peer := s.silent.peers[addr]; peer != nil {
		peer.heard = at
	}
	if w := s.watched[addr]; w != nil {
		w.heard = at
	}
}

// reviewSilent takes dead peers out of the rotation, puts those back that have returned, and sends the trickle.
func (s *Sender) reviewSilent(now api.Instant) {
	p := &s.silent
	if now.Sub(p.reviewed) < reviewEvery {
		return
	}
	for i, st := range p.trickle {
		phase := time.Duration(rotation.Mix(uint64(s.incarnation)<<32|uint64(i)) % uint64(p.period))
		if (now.Sub(0)+phase)/p.period != (p.reviewed.Sub(0)+phase)/p.period {
			s.sendOne(st)
		}
	}
	p.reviewed = now
	s.watched.expire(now)
	changed := false
	for addr, peer := range p.peers {
		dead := (peer.heard == 0 || now.Sub(peer.heard) >= deadAfter) && (peer.dead || !s.answers(addr, now))
		changed, peer.dead = changed || dead != peer.dead, dead
	}
	if changed {
		s.Assign(p.roster, s.plan, now)
	}
}

// sendOne sends a visit of one probe. It is reported if it goes unanswered: the peer may come back and say that it
// listened all along, and the finding for its dead cable must then last until that moment.
func (s *Sender) sendOne(st *stream) {
	slot := s.ports.Slot(st.src, st.dst, st.next)
	// A refusal here is one that the trains meet too, and report.
	_, _ = s.sendWindow(&visit{stream: st, reminds: true}, &slot, 1, wire.MinSize, s.class(st.next))
}

// answers reports whether a peer acknowledges the visits from some address. Those may be a minute apart.
func (s *Sender) answers(peer netip.Addr, now api.Instant) bool {
	return slices.ContainsFunc(s.plan.Sources, func(src api.Source) bool {
		st := s.streams[pair{src.Addr, peer}]
		return st != nil && st.answered != 0 && (st.owed == 0 || now.Sub(st.owed) < deadAfter)
	})
}
