package engine

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
)

// address is one of the host's own addresses.
type address struct {
	addr    netip.Addr
	heard   api.Instant
	acks    [8]acked // the latest, since a train may arrive in pieces
	nextAck int
}

type acked struct {
	peer           netip.Addr
	stream, window uint32
}

func (e *Engine) address(addr netip.Addr) *address {
	for _, a := range e.local {
		if a.addr == addr {
			return a
		}
	}
	return nil
}

// lastHeard returns when the latest packet from a peer came.
func (e *Engine) lastHeard() (heard api.Instant) {
	for _, a := range e.local {
		heard = max(heard, a.heard)
	}
	return heard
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
