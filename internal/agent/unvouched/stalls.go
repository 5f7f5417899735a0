package unvouched

import (
	"time"

	"dropsight/internal/api"
)

// Stalls are the latest times between two ticks of which the second came late. The host's kernel may have waited for a CPU
// together with the agent. It then sends and stamps packets late, which looks like time on the wire.
type Stalls struct {
	spans [32]struct{ from, until api.Instant }
	added int
}

// Add takes the latest.
func (s *Stalls) Add(from, until api.Instant) {
	span := &s.spans[s.added%len(s.spans)]
	span.from, span.until = from, until
	s.added++
}

// Longest returns the longest part of a time that one of them takes up. The kernel ran at each tick, so no packet waited through two.
func (s *Stalls) Longest(from, until api.Instant) (longest time.Duration) {
	for _, span := range s.spans {
		longest = max(longest, min(span.until, until).Sub(max(span.from, from)))
	}
	return longest
}

// Total returns how much of a time they take up together.
func (s *Stalls) Total(from, until api.Instant) (total time.Duration) {
	for _, span := range s.spans {
		total += max(min(span.until, until).Sub(max(span.from, from)), 0)
	}
	return total
}
