// Package timeline keeps a node's reading of the fleet timeline: its monotonic clock plus an offset.
//
// The leader's offset is the definition. Followers copy it through short exchanges, so the next leader carries on
// from the same point. A wall clock is consulted only when no node has a reading from its present boot, or to bear out an agent after a standstill.
package timeline

import (
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// drift is the most by which two hosts' clocks are taken to differ in rate.
const drift = 500e-6

// Reading is a node's view of the timeline.
type Reading struct {
	Now api.Instant `json:"now"`
	// Tied is when the node last knew the leader's reading. It is 0 if Now is a guess from the wall clock.
	Tied api.Instant `json:"tied"`
	// Skew is how far the group's wall clock is ahead of Now.
	Skew time.Duration `json:"skew"`
}

// Sample is another node's Reading, taken between two moments of clock.Mono.
type Sample struct {
	Reading
	Sent, Received time.Duration
	Wall           time.Time // that node's own; zero from an older version
	Address        string
}

func (s Sample) margin() time.Duration { return (s.Received - s.Sent) / 2 }
func (s Sample) offset() api.Instant   { return s.Now.Add(-s.Sent - s.margin()) }

// Timeline is safe for concurrent use.
type Timeline struct {
	path string

	mu     sync.Mutex
	offset api.Instant
	tied   api.Instant
	margin time.Duration // how far off the offset may have been at tied; 0 if that is not known
	saved  record

	wall      groupClock
	steady    steadiness
	witnesses map[api.StableID]api.Instant // agents' offsets
	unchecked map[string]uncheckedReading
	agents    majority
	inherited bool // a guess was corrected by a skew on record
}

// Now returns the present moment.
func (t *Timeline) Now() api.Instant { return t.Read().Now }

// Read returns the present moment, and how far to trust it.
func (t *Timeline) Read() Reading {
	t.mu.Lock()
	defer t.mu.Unlock()
	return Reading{t.offset.Add(clock.Mono()), t.tied, t.wall.skew}
}

// Follow takes a sample of the leader. A slow exchange is ignored while an earlier one is still the better, unless it contradicts it.
func (t *Timeline) Follow(s Sample) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wall = groupClock{skew: s.Skew}
	if s.offset() > t.offset.Add(agree) { // the leader has made up for a pause, so a later one starts new waits
		t.agents.ahead, t.agents.votes = nil, nil
	}
	margin := t.margin + time.Duration(float64(s.Now.Sub(t.tied).Abs())*drift)
	if t.margin == 0 || s.margin() <= margin || s.offset().Sub(t.offset).Abs() > s.margin()+margin {
		t.offset, t.tied, t.margin = s.offset(), s.Now, max(s.margin(), 1)
	}
	t.noteSteady(clock.Read())
}

// Lead fixes the offset for a term. It goes by whichever node was last tied to a leader.
// If all can only guess, it goes by the agents, or else by a guess that no single clock can move.
// It never starts before floor, the latest moment on record.
func (t *Timeline) Lead(others []Sample, floor api.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	guesses := []api.Instant{t.offset}
	for _, s := range others {
		guesses = append(guesses, s.offset())
		if s.Tied > t.tied.Add(time.Duration(float64(s.margin())/drift)) {
			t.offset, t.tied, t.wall.skew = s.offset(), s.Tied, s.Skew
		}
	}
	if t.tied == 0 {
		t.offset = t.choose(guesses)
	}
	mono := clock.Mono()
	t.offset = max(t.offset, floor.Add(-mono))
	t.tied, t.margin = t.offset.Add(mono), 0
	t.agents.opens, t.agents.ahead, t.agents.votes = mono+witnessWait, nil, nil
}

// Tie notes that this node still leads.
func (t *Timeline) Tie() {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := clock.Read()
	t.tied = t.offset.Add(now.Mono)
	t.noteSteady(now)
}
