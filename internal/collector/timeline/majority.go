package timeline

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// If both clocks of every node stood still in a pause, only the agents know. The leader's timeline then moves ahead
// to the latest moment that most of them have reached. Until that is decided, an agent that is ahead gets no answer,
// which would set it back.
const (
	// An agent counts for one or two such periods after its last heartbeat.
	votingPeriod = 10 * time.Second
	// An agent that is ahead waits this long for the others, which is more than witnessWait.
	votingPatience = 5 * time.Second
	longestPause   = 365 * 24 * time.Hour
)

// majority knows which agents are in touch, and which of them are ahead. Its times are on clock.Mono.
type majority struct {
	recent, earlier map[netip.Addr]bool // whose heartbeats were taken in this period, and in the one before
	periodEnds      time.Duration
	opens           time.Duration // before then, a new leader may not have heard of most agents

	ahead map[netip.Addr]time.Duration // since when
	votes map[netip.Addr]api.Instant   // the offsets of those that count
}

// Heard notes that an agent's heartbeat was taken.
func (t *Timeline) Heard(agent netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.agents.heard(agent, clock.Mono())
}

func (m *majority) heard(agent netip.Addr, now time.Duration) {
	if now >= m.periodEnds {
		m.earlier, m.recent, m.periodEnds = m.recent, map[netip.Addr]bool{}, now+votingPeriod
		for agent, since := range m.ahead {
			if now-since > votingPeriod {
				m.withdraw(agent)
			}
		}
	}
	m.recent[agent] = true
}

func (m *majority) size() int { return max(len(m.recent), len(m.earlier)) }

func (m *majority) withdraw(agent netip.Addr) {
	delete(m.ahead, agent)
	delete(m.votes, agent)
}

// vote takes the offset of an agent that is ahead. A stranger's counts only if there is no fleet to outvote.
func (m *majority) vote(agent netip.Addr, offset api.Instant, now time.Duration) {
	if m.ahead == nil {
		m.ahead, m.votes = map[netip.Addr]time.Duration{}, map[netip.Addr]api.Instant{}
	}
	if _, known := m.ahead[agent]; !known {
		m.ahead[agent] = now
	}
	if m.recent[agent] || m.earlier[agent] || m.size() < 2 {
		m.votes[agent] = max(m.votes[agent], offset) // a reading that was slow to come gives too little
	}
}

// reached returns the highest offset that most agents, and at least two, have voted for or passed.
func (m *majority) reached(now time.Duration) (offset api.Instant, ok bool) {
	needed := max(max(m.size(), len(m.votes))/2+1, 2)
	if len(m.votes) < needed || now < m.opens {
		return 0, false
	}
	return slices.Sorted(maps.Values(m.votes))[len(m.votes)-needed], true
}

// followMajority takes an agent's offset, and reports whether that agent must wait for the others.
func (t *Timeline) followMajority(agent netip.Addr, offset api.Instant, now time.Duration) (wait bool) {
	if offset <= t.offset.Add(agree) || offset > t.offset.Add(longestPause) {
		t.agents.withdraw(agent)
		return false
	}
	t.agents.vote(agent, offset, now)
	if t.margin == 0 { // a follower waits for its leader to move
		if reached, ok := t.agents.reached(now); ok {
			t.offset = max(t.offset, reached)
			maps.DeleteFunc(t.agents.votes, func(_ netip.Addr, vote api.Instant) bool { return vote <= t.offset.Add(agree) })
		}
	}
	return offset > t.offset.Add(agree) && now-t.agents.ahead[agent] < votingPatience
}
