package identity

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"dropsight/internal/api"
)

// Claim is the agent that holds a host, or held it last. The zero value is nobody.
type Claim struct {
	Run     uint64     `cbor:"1,keyasint"`
	Source  netip.Addr `cbor:"2,keyasint"`
	Own     bool       `cbor:"3,keyasint,omitempty"` // it has credentials for that host
	Secret  uint64     `cbor:"4,keyasint,omitempty"` // see creds.Holder; 0 for an agent that has none
	Stopped bool       `cbor:"6,keyasint,omitempty"` // it has said goodbye; older releases used the key 5

	Former     FormerHolders `cbor:"9,keyasint,omitzero"`
	Released   bool          `cbor:"10,keyasint,omitempty"` // an operator has left the host to the next agent
	Challenger bool          `cbor:"11,keyasint,omitempty"` // as in api.Heartbeat
}

// Vacant reports whether nobody holds the host.
func (h Claim) Vacant() bool { return h == Claim{} || h.Released }

// Claimant is an agent that sends a heartbeat under a name.
type Claimant struct {
	Claim
	Name     string // of the host
	Previous uint64
	At       api.Instant // of the heartbeat
	// Proven says that it has answered the challenges to the host's address.
	Proven bool
	// Suspect says that it may be a revoked machine, and so gets even a vacant host only with proof.
	Suspect bool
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
	taken   map[api.StableID]bool // of those, the hosts that have passed to another agent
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

// Admit gives the claimant the host, unless it is another agent's. saved returns an earlier leader's record.
func (cs *Claims) Admit(host api.StableID, c Claimant, saved func() Claim, p Patience, now time.Duration) (changed bool, err error) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.prepare()
	h, known := cs.held[host]
	if !known {
		h.Claim = saved()
		cs.held[host] = h
	}
	if err := h.yield(c, now-max(h.heard, p.Since), p); err != nil {
		return false, err
	}
	c.Former = h.Former
	if h.Secret != c.Secret || h.Run != c.Run && h.Run != c.Previous { // machines from one image share a secret
		c.Former = h.Former.with(h.Secret, c.At)
	}
	if h.Claim != (Claim{}) && (h.Secret != c.Secret || c.Own && !h.Own && h.Source != c.Source) {
		cs.taken[host] = true
	}
	cs.held[host] = holder{c.Claim, now}
	if changed = c.Claim != h.Claim; changed {
		cs.unsaved[host] = true
	}
	return changed, nil
}

// ErrUnproven means that a host's agent is down, and that the claimant may have the host once it is Proven.
var ErrUnproven = errors.New("this agent has yet to prove that it has that host's address")

func (h Claim) yield(c Claimant, quiet time.Duration, p Patience) error {
	// Any viewer can read a run in a report's id, so only a secret is proof.
	hasSecret := h.Secret != 0 && c.Secret == h.Secret
	knowsRun := h.Secret == 0 && (c.Run == h.Run || c.Previous != 0 && c.Previous == h.Run)
	silent := h.Stopped || quiet >= p.Elsewhere
	down := h.Stopped || silent && !c.Probing
	atHome := c.Owns(c.Source)
	switch {
	case c.Own || h.Released || h.Vacant() && (!c.Suspect || c.Proven || atHome):
		return nil
	case h.Vacant():
		return fmt.Errorf("%s has had no agent, a revoked host has agent.pem too, and %w", c.Name, ErrUnproven)
	case c.Source == h.Source && (hasSecret || knowsRun || down || quiet >= p.SameSource):
		return nil
	case down && (hasSecret || atHome):
		return nil
	case silent && c.Proven:
		return nil // the probes that peers get may be its own, as after a restore
	case !h.Own && (hasSecret || atHome && (knowsRun || !c.Owns(h.Source))):
		return nil // a host with several interfaces can reach each collector from another address
	case silent:
		return fmt.Errorf("%s last ran from %s with another data directory, and %w", c.Name, h.Source, ErrUnproven)
	}
	return fmt.Errorf("another agent is running as %s, from %s", c.Name, h.Source)
}

// Release leaves a host to whichever agent claims it next.
func (cs *Claims) Release(host api.StableID, saved Claim, at api.Instant) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.prepare()
	cs.held[host], cs.unsaved[host] = holder{Claim: cmp.Or(cs.held[host].Claim, saved).ReleasedAt(at)}, true
}

// ReleasedAt returns the claim as Release leaves it.
func (h Claim) ReleasedAt(at api.Instant) Claim {
	return Claim{Released: true, Former: h.Former.with(h.Secret, at)}
}

// MovedAway notes that a host's saved holder has taken another. If the host's agent still runs, that was a copy of it.
func (cs *Claims) MovedAway(host api.StableID, saved Claim, p Patience, at api.Instant, now time.Duration) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.prepare()
	h := cmp.Or(cs.held[host], holder{Claim: saved})
	if h.Secret == saved.Secret && (h.Stopped || now-max(h.heard, p.Since) >= p.SameSource) {
		h.Former = h.Former.with(h.Secret, at)
		cs.held[host], cs.unsaved[host] = h, true
	}
}

// WasTaken reports, once, that a host from Unsaved has passed to another agent.
func (cs *Claims) WasTaken(host api.StableID) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	taken := cs.taken[host]
	if !cs.unsaved[host] {
		delete(cs.taken, host)
	}
	return taken
}

func (cs *Claims) prepare() {
	if cs.held == nil {
		cs.held, cs.unsaved = map[api.StableID]holder{}, map[api.StableID]bool{}
		cs.taken = map[api.StableID]bool{}
	}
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
