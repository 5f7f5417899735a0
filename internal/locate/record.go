package locate

import (
	"fmt"
	"hash/fnv"
	"time"

	"dropsight/internal/api"
)

// A record is what has been published about an episode or a host.
type record struct {
	id      string
	state   api.State // empty until it is first published
	opened  time.Time
	born    api.Instant // when it last changed state, or woke up
	sent    api.Instant
	changed bool // since it was last published
	urgent  bool // and the change should not wait
}

// closeAfter is how long a finding stays open after its last evidence.
const closeAfter = 10 * time.Second

// slowest is the longest that a change waits to be published.
const slowest = time.Minute

// due reports whether to publish the record in state. Every update is a replicated write,
// so mere changes of detail slow down as a finding ages.
func (r *record) due(state api.State, now api.Instant) bool {
	interval := min(max(now.Sub(r.born)/8, time.Second), slowest)
	return state != r.state || r.urgent || r.changed && now.Sub(r.sent) >= interval
}

// publish starts a finding for the record. about tells it from others that are opened in the same Step.
func (l *Locator) publish(r *record, state api.State, w window, about string) api.Finding {
	if r.id == "" {
		l.opened++
		hash := fnv.New64a()
		fmt.Fprintln(hash, about, w.from, l.wall.UnixNano(), l.opened)
		r.id, r.opened = fmt.Sprintf("%012x", hash.Sum64()>>16), l.wall
	}
	if r.state != state || l.now.Sub(r.sent) > 2*slowest {
		r.born = l.now
	}
	r.state, r.sent, r.changed, r.urgent = state, l.now, false, false
	return api.Finding{
		ID: r.id, State: state, Opened: r.opened, From: w.from, Until: w.until, Through: l.seq,
		Started: l.wall.Add(w.from.Sub(l.now)), LastSeen: l.wall.Add(w.until.Sub(l.now)),
	}
}

func recordOf(f *api.Finding) record { return record{id: f.ID, state: f.State, opened: f.Opened} }
