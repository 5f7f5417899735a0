package uplink

import (
	"slices"
	"time"

	"dropsight/internal/api"
)

// neighbours are what LLDP has said. Uplink.mu guards them.
type neighbours struct {
	heard []api.Neighbour
	due   time.Duration // when a heartbeat is to have them next
}

// SetNeighbours gives what the host now hears by LLDP.
func (u *Uplink) SetNeighbours(heard []api.Neighbour) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !slices.Equal(heard, u.neighbours.heard) {
		u.neighbours = neighbours{heard: heard}
	}
}

func (n *neighbours) take(now time.Duration) []api.Neighbour {
	if n.heard == nil || now < n.due {
		return nil
	}
	n.due = now + api.NeighboursEvery
	return n.heard
}
