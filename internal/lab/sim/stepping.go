package sim

import (
	"time"

	hostclock "dropsight/internal/clock"
)

// A real agent's reporter runs in every tick, and nearly always finds nothing to do. That of a restingLink runs in each tick
// that brings it news, while it has a warning to send, and otherwise every idleStep. So a report that waits for its turn
// leaves up to that much later than a real one.
const idleStep = 100 * time.Millisecond

// phaseWidth is how closely a step follows its agent's tick.
const phaseWidth = time.Millisecond

// A restingLink is a Link that says when it needs a step.
type restingLink interface {
	// Calls reports whether a heartbeat is due at a time on clock.Mono, or a reply has come since the last step.
	Calls(now time.Duration) bool
}

// phases are a shard's sources, by when their agents tick.
type phases [tick / phaseWidth][]*source

// keepStepping adds a source to those that the shard steps.
func (s *shard) keepStepping(src *source) {
	if s.sources == nil {
		s.sources = new(phases)
		s.every(phaseWidth, s.stepPhase)
	}
	src.resting, _ = src.link.(restingLink)
	s.sources[src.phase/phaseWidth] = append(s.sources[src.phase/phaseWidth], src)
}

// stepPhase steps the sources whose agents have just ticked.
func (s *shard) stepPhase() {
	now := hostclock.Mono()
	for _, src := range s.sources[(s.Now()-phaseWidth)%tick/phaseWidth] {
		wanted := src.stirred || s.Now() >= src.nextStep || src.resting == nil || src.resting.Calls(now)
		if wanted && src.checkedIn == src.run && src.running() {
			src.link.Step(src)
			src.stirred, src.nextStep = src.Warns(), s.Now()+idleStep
		}
	}
}
