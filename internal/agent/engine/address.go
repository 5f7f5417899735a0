package engine

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
)

// address is one of the host's own addresses.
type address struct {
	addr        netip.Addr
	heard       api.Instant
	heardRouted api.Instant // the latest packet that came through a router
	solicited   api.Instant // the end of the latest reading in which a neighbour kept asking for it
	down        api.Instant // the end of the latest reading with an outage of its interfaces
	discarded   api.Instant // and of the latest in which they discarded arrivals
	misrouted   bool        // in the latest reading
	convicted   bool        // it has heard peers for all that, so a later silence is not its cable's
	delivers    bool        // it has had acks for all that, so its peers do not give up on it
	unresolved  bool        // in the latest reading, sends were refused and no router delivered
	oldMACKept  bool        // no router has delivered since the host got a new Ethernet address
	cutAt       api.Instant // heardRouted, as of the latest noteCut
	cutAtOnce   bool        // most routed visits were acknowledged until then
	acks        [8]acked    // the latest, since a train may arrive in pieces
	nextAck     int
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

// addresses returns those of the given addresses that are in use, or all if none is given.
func (e *Engine) addresses(only []netip.Addr) []*address {
	if len(only) == 0 {
		return e.local
	}
	return slices.DeleteFunc(slices.Clone(e.local), func(a *address) bool { return !slices.Contains(only, a.addr) })
}

// deaf reports whether the address has heard nobody for a while.
func (a *address) deaf(now api.Instant) bool { return now.Sub(a.heard) > time.Second }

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
