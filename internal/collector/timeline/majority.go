package timeline

import (
	"maps"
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
	recent, earlier map[api.StableID]bool // whose heartbeats were taken in this period, and in the one before
	periodEnds      time.Duration
	opens           time.Duration // before then, a new leader may not have heard of most agents

	leader string                         // under which these were gathered
	ahead  map[api.StableID]time.Duration // since when
	votes  map[api.StableID]api.Instant   // the offsets of those that count
}

// Heard notes that a host's heartbeat was taken.
func (t *Timeline) Heard(agent api.StableID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.agents.heard(agent, clock.Mono())
}

func (m *majority) heard(agent api.StableID, now time.Duration) {
	if now >= m.periodEnds {
		m.earlier, m.recent, m.periodEnds = m.recent, map[api.StableID]bool{}, now+votingPeriod
		for agent, since := range m.ahead {
			if now-since > votingPeriod {
				m.withdraw(agent)
			}
		}
	}
	if agent != "" { // a leader of an older release does not say
		m.recent[agent] = true
	}
}

// noteLeader starts every wait anew unless the same node still leads: nothing is decided without a leader.
func (m *majority) noteLeader(leader string) {
	if leader == "" || leader != m.leader {
		m.leader, m.ahead, m.votes = leader, nil, nil
	}
}

func (m *majority) size() int { return max(len(m.recent), len(m.earlier)) }

func (m *majority) withdraw(agent api.StableID) {
	delete(m.ahead, agent)
	delete(m.votes, agent)
}

// vote takes the offset of an agent that is ahead. A stranger's counts only if there is no fleet to outvote.
func (m *majority) vote(agent api.StableID, offset api.Instant, now time.Duration) {
	if m.ahead == nil {
		m.ahead, m.votes = map[api.StableID]time.Duration{}, map[api.StableID]api.Instant{}
	}
	since, known := m.ahead[agent]
	if !known || now-since > votingPeriod {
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
func (t *Timeline) followMajority(agent api.StableID, offset api.Instant, now time.Duration) (wait bool) {
	if offset <= t.offset.Add(agree) || offset > t.offset.Add(longestPause) {
		t.agents.withdraw(agent)
		return false
	}
	t.agents.vote(agent, offset, now)
	if t.margin == 0 { // a follower waits for its leader to move
		if reached, ok := t.agents.reached(now); ok {
			t.offset = max(t.offset, reached)
			maps.DeleteFunc(t.agents.votes, func(_ api.StableID, vote api.Instant) bool { return vote <= t.offset.Add(agree) })
		}
	}
	return offset > t.offset.Add(agree) && now-t.agents.ahead[agent] < votingPatience
}
