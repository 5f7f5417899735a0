package timeline

import (
	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// maxUnchecked bounds the readings that wait until the node can tell whose they are.
const maxUnchecked = 1024

// Caller is the sender of a request that bears a reading of the timeline.
type Caller struct {
	Key string // the same for all its requests
	// Host returns the host that the caller has been admitted as, or the empty id, or why the node cannot tell.
	Host func() (api.StableID, error)
}

type uncheckedReading struct {
	Caller
	offset api.Instant
}

// Consider is the only way in for agents' readings. One counts only if its caller is admitted, and then as that of
// its host. leader is the node that leads, or "". It reports whether the request must be declined for now.
func (t *Timeline) Consider(c Caller, reading api.Instant, leader func() string) (wait bool) {
	offset := reading.Add(-clock.Mono())
	t.mu.Lock()
	guessing, ahead, voting := t.tied == 0, offset > t.offset.Add(agree), len(t.agents.ahead) > 0
	t.mu.Unlock()
	if !guessing && !ahead && !voting {
		return false
	}
	host, err := c.Host()
	leading := leader()
	t.mu.Lock()
	t.agents.noteLeader(leading)
	if err != nil && guessing && len(t.unchecked) < maxUnchecked {
		if t.unchecked == nil {
			t.unchecked = map[string]uncheckedReading{}
		}
		t.unchecked[c.Key] = uncheckedReading{c, offset}
	}
	t.mu.Unlock()
	if err != nil {
		return ahead && !guessing
	}
	return host != "" && t.witness(host, offset.Add(clock.Mono()))
}

// checkCallers takes in the readings that came before the node could read its store.
func (t *Timeline) checkCallers() {
	t.mu.Lock()
	unchecked := t.unchecked
	if t.unchecked = nil; t.tied != 0 {
		unchecked = nil
	}
	t.mu.Unlock()
	for _, r := range unchecked {
		if host, _ := r.Host(); host != "" {
			t.witness(host, r.offset.Add(clock.Mono()))
		}
	}
}
