package load

import (
	"sync"

	"dropsight/internal/api"
)

// keptVersions is more than a fleet holds at once.
const keptVersions = 16

// sharedOrders gives all played hosts one copy of what they all hold. A copy each would grow with the square of the fleet.
type sharedOrders struct {
	rosters versions[string, api.Roster]
	settled versions[uint64, api.Settled]
}

// share replaces a reply's parts by the copies that other hosts hold.
func (s *sharedOrders) share(reply *api.HeartbeatReply) {
	if reply.Roster != nil {
		reply.Roster = s.rosters.first(reply.Roster.Version, reply.Roster)
	}
	if reply.Settled != nil {
		reply.Settled = s.settled.first(reply.Settled.Version, reply.Settled)
	}
}

// versions keeps the first copy of each recent version.
type versions[V comparable, T any] struct {
	mu     sync.Mutex
	copies map[V]*T
}

func (v *versions[V, T]) first(version V, own *T) *T {
	v.mu.Lock()
	defer v.mu.Unlock()
	if shared := v.copies[version]; shared != nil {
		return shared
	}
	if v.copies == nil || len(v.copies) == keptVersions {
		v.copies = map[V]*T{}
	}
	v.copies[version] = own
	return own
}
