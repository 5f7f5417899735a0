package engine

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/api"
)

const (
	// silence is longer than a round trip with the most delay both ways that is not loss.
	silence       = 2*ledger.Grace + 300*time.Millisecond
	silenceRepeat = 2 * time.Second
	// A silence takes this many peers that do not acknowledge. Fewer may be down together.
	silentPeers  = 3
	silentTuples = 8
)

// address is one of the host's own addresses.
type address struct {
	addr     netip.Addr
	heard    api.Instant
	answered api.Instant // the latest acknowledgement
	reported api.Instant // a silence
	acks     [8]acked    // the latest, since a train may arrive in pieces
	nextAck  int
}

type acked struct {
	peer   netip.Addr
	window uint32
}

func (e *Engine) address(addr netip.Addr) *address {
	for _, a := range e.local {
		if a.addr == addr {
			return a
		}
	}
	return nil
}

// acked reports whether a window was just acknowledged, and notes that it now is.
func (a *address) acked(w acked) bool {
	if slices.Contains(a.acks[:], w) {
		return true
	}
	a.acks[a.nextAck], a.nextAck = w, (a.nextAck+1)%len(a.acks)
	return false
}

// Heard returns the peers that have ended the latest visits.
func (e *Engine) Heard() (peers []netip.Addr) {
	for _, a := range e.local {
		for _, w := range a.acks {
			if e.now.Sub(a.heard) < time.Second && w.peer.IsValid() {
				peers = append(peers, w.peer)
			}
		}
	}
	return peers
}

// watchSilence reports a lasting total loss, which leaves no gaps to count.
// It counts only time in which the host was sending and listening without any trouble.
func (e *Engine) watchSilence(settled api.Instant) {
	for _, a := range e.local {
		// While acknowledgements keep coming, however old, probes are held up and not lost.
		since := e.sender.Acked(a.addr)
		if settled.Sub(since) < silence || settled.Sub(a.answered) < silence-time.Second || settled.Sub(a.reported) < silenceRepeat {
			continue
		}
		tuples := e.sender.Unheard(a.addr, silentTuples)
		s := api.Silence{Addr: a.addr, At: since.Add(e.plan.Tick), Until: settled, Tuples: tuples}
		if settled.Sub(a.heard) > silence-time.Second {
			// Strays show that the link works, and that it is a key or a format that differs.
			s.Deaf, s.At, s.Tuples = true, max(a.heard, e.host.stray), nil
		}
		s.At = max(s.At, e.host.woke, e.host.refused, e.ledger.Blind.Last(), e.sender.Drops.Last())
		if len(tuples) >= silentPeers && min(settled, e.host.checked.Add(CheckEvery)).Sub(s.At) >= silence {
			e.found.Silences = append(e.found.Silences, s)
			a.reported = settled
		}
	}
}
