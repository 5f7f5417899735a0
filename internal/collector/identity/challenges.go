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
	// challengers each send a token of their own, so that no single one of them can pose as the host.
	challengers   = 2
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
	made  time.Duration
	parts datagrams // by challenger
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
	if !cs.open[id].canBeSent(t, able) || now-cs.open[id].made > challengeLife {
		cs.open[id] = challenge{now, newParts(t, host, able)}
	}
	for challenger, part := range cs.open[id].parts {
		if cs.unsent[challenger] == nil {
			cs.unsent[challenger] = datagrams{}
		}
		cs.unsent[challenger][id] = part
	}
}

func (c challenge) canBeSent(t *topology.Topology, able Able) bool {
	for id := range c.parts {
		if challenger, present := t.DeviceByStable(id); !present || !able(challenger) {
			return false
		}
	}
	return len(c.parts) > 0
}

// newParts chooses the hosts that follow in the topology. With a random choice, an impostor could wait for its own.
func newParts(t *topology.Topology, host topology.DeviceID, able Able) datagrams {
	parts, targets := datagrams{}, t.Probed(host)
	for step := 1; step < len(t.Devices) && len(parts) < challengers; step++ {
		other := topology.DeviceID((int(host) + step) % len(t.Devices))
		if !t.Devices[other].Host || !able(other) {
			continue
		}
		for _, from := range slices.Backward(t.Probed(other)) { // the first address wins
			for _, to := range slices.Backward(targets) {
				if t.Network(from) == t.Network(to) {
					parts[t.StableDevice(other)] = api.Challenge{From: from, To: to, Token: rand.Text()}
				}
			}
		}
	}
	return parts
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
	c := cs.open[host]
	for _, part := range c.parts {
		if !slices.Contains(proofs, part.Token) {
			return false
		}
	}
	return len(c.parts) > 0 && now-c.made <= challengeLife
}
