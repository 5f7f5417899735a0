package trace

import (
	"slices"
	"time"
)

const (
	// leastWait covers a switch's usual slow path, and the wait for the asker's next tick.
	leastWait = 50 * time.Millisecond
	// LongestWait lets two rounds end before the receiver that asked gives its verdict.
	LongestWait = 800 * time.Millisecond
)

// patience learns how long a round waits for replies. A busy switch's CPU can take hundreds of milliseconds over each.
type patience struct {
	took [32]time.Duration // by the latest replies
	next int
	slow time.Duration // the second longest of those: one may be chance
}

// replied takes the time from a trace's latest round to a reply. It may answer an earlier round, so that is never too long.
func (p *patience) replied(took time.Duration) {
	p.took[p.next], p.next = took, (p.next+1)%len(p.took)
	sorted := p.took
	slices.Sort(sorted[:])
	p.slow = sorted[len(sorted)-2]
}

func (p *patience) wait() time.Duration { return min(max(p.slow*3/2, leastWait), LongestWait) }
