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
	SendFor = 5 * time.Millisecond
	// Each packet that the receiver reads by itself has also crossed both hosts' stacks by itself.
	mostProbes, mostReads = 400_000, 40_000
)

// Read takes note of how many of the rotation's probes came at once.
func (t *Tester) Read(probes int) {
	const weight = 1.0 / 256
	t.merged += weight * (float32(probes) - t.merged)
}

// Spare returns the probes/s that the host can read for tests. Without offloads it reads each by itself.
func (t *Tester) Spare() float64 { return min(mostProbes, mostReads*float64(t.merged)) }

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
