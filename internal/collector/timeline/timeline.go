// Package timeline keeps a node's reading of the fleet timeline: its monotonic clock plus an offset.
//
// The leader's offset is the definition. Followers copy it through short exchanges, so the next leader carries on
// from the same point. A wall clock is consulted only when no node has a reading from its present boot.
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
}

// Sample is another node's Reading, taken between two moments of clock.Mono.
type Sample struct {
	Reading
	Sent, Received time.Duration
}

func (s Sample) doubt() time.Duration { return (s.Received - s.Sent) / 2 }
func (s Sample) offset() api.Instant  { return s.Now.Add(-s.Sent - s.doubt()) }

// Timeline is safe for concurrent use.
type Timeline struct {
	path string

	mu     sync.Mutex
	offset api.Instant
	tied   api.Instant
	doubt  time.Duration // how far off the offset may have been at tied; 0 if that is not known
	saved  record
}

// Now returns the present moment.
func (t *Timeline) Now() api.Instant { return t.Read().Now }

// Read returns the present moment, and how far to trust it.
func (t *Timeline) Read() Reading {
	t.mu.Lock()
	defer t.mu.Unlock()
	return Reading{t.offset.Add(clock.Mono()), t.tied}
}

// Follow takes a sample of the leader. A slow exchange is ignored while an earlier one is still the better, unless it contradicts it.
func (t *Timeline) Follow(s Sample) {
	t.mu.Lock()
	defer t.mu.Unlock()
	doubt := t.doubt + time.Duration(float64(s.Now.Sub(t.tied).Abs())*drift)
	if t.doubt == 0 || s.doubt() <= doubt || s.offset().Sub(t.offset).Abs() > s.doubt()+doubt {
		t.offset, t.tied, t.doubt = s.offset(), s.Now, max(s.doubt(), 1)
	}
}

// Lead fixes the offset for a term of office. It goes by whichever node was last tied to a leader,
// and never starts before floor, the latest moment on record.
func (t *Timeline) Lead(others []Sample, floor api.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range others {
		if s.Tied > t.tied.Add(time.Duration(float64(s.doubt())/drift)) {
			t.offset, t.tied = s.offset(), s.Tied
		}
	}
	mono := clock.Mono()
	t.offset = max(t.offset, floor.Add(-mono))
	t.tied, t.doubt = t.offset.Add(mono), 0
}

// Tie notes that this node still leads.
func (t *Timeline) Tie() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.tied = t.offset.Add(clock.Mono())
}
