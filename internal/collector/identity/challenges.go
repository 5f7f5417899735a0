package identity

import (
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

const (
	// challengers each send a token of their own. Some may have a dead cable, and an agent keeps eight tokens.
	challengers = 6
	// tokensNeeded keeps any single challenger from posing as the host.
	tokensNeeded  = 2
	challengeLife = 30 * time.Second
)

// Challenges lets an agent prove that it has a host's address, which the collectors themselves may be unable to reach.
// It is safe for concurrent use, and the zero value is ready. See journal/posing-as-a-dead-host.md.
type Challenges struct {
	mu     sync.Mutex
	open   map[api.StableID]challenge // by the host that is claimed
	unsent map[api.StableID]datagrams // by challenger, and then likewise
}

type datagrams map[api.StableID]api.Challenge

type challenge struct {
	made   time.Duration
	parts  datagrams // by challenger
	needed int       // of their tokens
}

// Able reports whether a host's agent can send a challenge.
type Able func(topology.DeviceID) bool

// Ask has a host's challenge sent once more.
func (cs *Challenges) Ask(t *topology.Topology, host topology.DeviceID, able Able, now time.Duration) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.open == nil {
		cs.open, cs.unsent = map[api.StableID]challenge{}, map[api.StableID]datagrams{}
	}
	id := t.StableDevice(host)
	c, open := cs.open[id]
	if !open || now-c.made > challengeLife {
		c = challenge{made: now}
	}
	cs.open[id] = c.withChallengers(t, host, able)
	for challenger, part := range cs.open[id].parts {
		if cs.unsent[challenger] == nil {
			cs.unsent[challenger] = datagrams{}
		}
		cs.unsent[challenger][id] = part
	}
}

// withChallengers chooses the nearest hosts in the topology. With a random choice, an impostor could wait for its
// own. One token is enough only if the topology has no second peer, never because few agents have been heard.
func (c challenge) withChallengers(t *topology.Topology, host topology.DeviceID, able Able) challenge {
	parts, peers := datagrams{}, 0
	for step := 1; step < len(t.Devices) && len(parts) < challengers; step++ {
		distance := (step + 1) / 2
		if step%2 == 0 { // both sides take turns, since the next rack may be cut off
			distance = len(t.Devices) - distance
		}
		other := topology.DeviceID((int(host) + distance) % len(t.Devices))
		part, reaches := datagramBetween(t, other, host)
		if !reaches {
			continue
		}
		peers++
		if !able(other) {
			continue
		}
		id := t.StableDevice(other)
		part.Token = c.parts[id].Token
		if part != c.parts[id] {
			part.Token = rand.Text()
		}
		parts[id] = part
	}
	return challenge{c.made, parts, min(peers, tokensNeeded)}
}

// datagramBetween takes the first addresses that share a network.
func datagramBetween(t *topology.Topology, sender, host topology.DeviceID) (api.Challenge, bool) {
	if !t.Devices[sender].Host {
		return api.Challenge{}, false
	}
	for _, from := range t.Probed(sender) {
		for _, to := range t.Probed(host) {
			if t.Network(from) == t.Network(to) {
				return api.Challenge{From: from, To: to}, true
			}
		}
	}
	return api.Challenge{}, false
}

// Take returns what a host's agent is to send.
func (cs *Challenges) Take(challenger api.StableID) []api.Challenge {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	unsent := cs.unsent[challenger]
	delete(cs.unsent, challenger)
	return slices.Collect(maps.Values(unsent))
}

// Met reports whether proofs has every token of a host's challenge.
func (cs *Challenges) Met(host api.StableID, proofs []string, now time.Duration) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c, returned := cs.open[host], 0
	for _, part := range c.parts {
		if slices.Contains(proofs, part.Token) {
			returned++
		}
	}
	return returned > 0 && returned >= c.needed && now-c.made <= challengeLife
}
