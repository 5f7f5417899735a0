package identity

import (
	"fmt"
	"net/netip"
	"sync"
	"time"

	"dropsight/internal/api"
)

// Claim is the agent that holds a host's name. The zero value is nobody.
type Claim struct {
	Run    uint64     `cbor:"1,keyasint"`
	Source netip.Addr `cbor:"2,keyasint"`
	Own    bool       `cbor:"3,keyasint,omitempty"` // it has credentials for that host
	Secret uint64     `cbor:"4,keyasint,omitempty"` // see creds.Holder; 0 for an agent that has none
}

// Claimant is an agent that sends a heartbeat under a name.
type Claimant struct {
	Claim
	Name     string // of the host
	Previous uint64
	Goodbye  bool
	// Probing says that peers still get probes from the host, although its heartbeats have stopped.
	Probing bool
	// Owns reports whether the topology gives an address to the host.
	Owns func(netip.Addr) bool
}

// Patience is how long a holder must have been silent to lose its name.
type Patience struct {
	SameSource, Elsewhere time.Duration
	// Since is when the leader began to listen. Earlier silence does not count.
	Since time.Duration
}

// Claims is a leader's record of who holds each name. It is safe for concurrent use, and the zero value is ready.
type Claims struct {
	mu      sync.Mutex
	held    map[api.StableID]holder
	unsaved map[api.StableID]bool
}

type holder struct {
	Claim
	heard time.Duration
}

// Holder returns who has a name. saved returns an earlier leader's record.
func (cs *Claims) Holder(host api.StableID, saved func() Claim) Claim {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if h, known := cs.held[host]; known {
		return h.Claim
	}
	return saved()
}

// Admit gives the claimant the name, unless another agent is running under it. saved returns an earlier leader's record.
func (cs *Claims) Admit(host api.StableID, c Claimant, saved func() Claim, p Patience, now time.Duration) (changed bool, err error) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.held == nil {
		cs.held, cs.unsaved = map[api.StableID]holder{}, map[api.StableID]bool{}
	}
	h, known := cs.held[host]
	if !known {
		h.Claim = saved()
		cs.held[host] = h
	}
	if !h.yields(c, now-max(h.heard, p.Since), p) {
		return false, fmt.Errorf("another agent is running as %s, from %s", c.Name, h.Source)
	}
	if c.Goodbye {
		c.Claim = Claim{}
	}
	cs.held[host] = holder{c.Claim, now}
	if changed = c.Claim != h.Claim; changed {
		cs.unsaved[host] = true
	}
	return changed, nil
}

func (h Claim) yields(c Claimant, quiet time.Duration, p Patience) bool {
	// Any viewer can read a run in a report's id, so only a secret is proof.
	proved := h.Secret != 0 && c.Secret == h.Secret
	likely := h.Secret == 0 && (c.Run == h.Run || c.Previous != 0 && c.Previous == h.Run)
	switch {
	case h == Claim{} || c.Own || quiet >= p.Elsewhere && !c.Probing:
		return true
	case c.Source == h.Source:
		return proved || likely || quiet >= p.SameSource
	case h.Own:
		return false
	}
	// A host with several interfaces can reach each collector from another address.
	return proved || likely && (quiet >= p.SameSource || c.Owns(c.Source)) || c.Owns(c.Source) && !c.Owns(h.Source)
}

// Unsaved returns up to limit claims that have changed, encoded.
func (cs *Claims) Unsaved(limit int) map[api.StableID][]byte {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return drain(cs.unsaved, limit, func(host api.StableID) (data []byte) {
		data, _ = api.Marshal(cs.held[host].Claim) // it always encodes
		return data
	})
}

// drain takes up to limit hosts out of a set, and returns what encode gives for each.
func drain(hosts map[api.StableID]bool, limit int, encode func(host api.StableID) []byte) map[api.StableID][]byte {
	taken := map[api.StableID][]byte{}
	for host := range hosts {
		if len(taken) == limit {
			break
		}
		taken[host] = encode(host)
		delete(hosts, host)
	}
	return taken
}

// ParseClaim reads what Unsaved returned. Anything else is nobody.
func ParseClaim(data []byte) (c Claim) {
	if data == nil || api.Unmarshal(data, &c) != nil {
		return Claim{}
	}
	return c
}
