package client

import (
	"sync"
	"time"

	"dropsight/internal/api"
)

// A reply that sets the origin back by less than this shows only drift, or a change of leader.
const leastSetback = 100 * time.Millisecond

// origin is what the fleet timeline read when clock.Mono was zero, or 0 if that is not known.
type origin struct {
	mu     sync.Mutex
	at     api.Instant
	denied bool // by the last reply
}

func (o *origin) load() api.Instant {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.at
}

// follow moves the origin into the range that a reply allows, but only a second reply in a row sets it back.
// The first may answer a request that waited through a pause of the collectors. They have then yet to hear
// how far the timeline has run on, and only the agents can tell them.
func (o *origin) follow(least, most api.Instant) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.denied = !o.denied && o.at.Sub(most) > leastSetback
	if !o.denied {
		o.at = min(max(o.at, least), most)
	}
}
