package linktest

import (
	"time"

	"dropsight/internal/api"
)

// What tests may cost a host. See journal/harmless-tests.md.
const (
	// RingRoom is what the receive ring needs beyond the rotation's part, to hold a round while the agent waits for a CPU.
	RingRoom = 6 << 20
	// MostBytes is the payload a second that fits into that.
	MostBytes = 46e6
	// SendFor is the most of a tick that goes on sending. A slow host sends fewer probes, rather than stop reading.
	SendFor    = 5 * time.Millisecond
	mostProbes = 400_000
	// A host that reads fewer than leastMerged probes at a time has no offloads. It offers only what heavy loss takes:
	// a test of a faint fault that it could afford would not be worth the traces that it takes from hits.
	leastMerged, mostUnmerged = 4, 10_000
)

// Read takes note of how many of the rotation's probes came at once.
func (t *Tester) Read(probes int) {
	const weight = 1.0 / 256
	t.merged += weight * (float32(probes) - t.merged)
}

// Spare returns the probes/s that the host can read for tests.
func (t *Tester) Spare() float64 {
	if t.merged < leastMerged {
		return mostUnmerged
	}
	return mostProbes
}

// Crowded reports whether tests have taken much of the ring, in a spell that went on after the given time.
func (t *Tester) Crowded(since api.Instant) bool {
	return t.intake.last >= since && t.intake.bytes >= RingRoom/4
}

// intake is the payload of test probes that has arrived without a lull.
type intake struct {
	bytes int
	last  api.Instant
}

func (i *intake) add(bytes int, at api.Instant) {
	const lull = time.Second
	if at.Sub(i.last) > lull {
		i.bytes = 0
	}
	i.bytes, i.last = i.bytes+bytes, max(i.last, at)
}
