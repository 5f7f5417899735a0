package sandbox

import (
	"math/rand/v2"
	"sync"
	"time"

	"dropsight/internal/clock"
	"dropsight/internal/lab/testclock"
)

// Clock is the pair of clocks that one process sees.
type Clock struct {
	// Env is the environment entry that makes a process follow it.
	Env string

	mu   sync.Mutex
	file *testclock.File
	base time.Duration // see Align
}

// NewClock makes a clock in the file at path. Its wall clock is right, and it seems to have booted
// at a random moment, so that no two processes can compare monotonic readings.
func NewClock(path string, rng *rand.Rand) (*Clock, error) {
	file, err := testclock.Open(path)
	if err != nil {
		return nil, err
	}
	file.Store(testclock.Skew{Mono: time.Duration(rng.Int64N(int64(400 * 24 * time.Hour)))})
	return &Clock{Env: testclock.Env + "=" + path, file: file}, nil
}

// Adjust steps the wall clock and changes the rate of both clocks. It returns how far
// the wall clock is now from the right time, and its rate.
func (c *Clock) Adjust(step time.Duration, ppm float64) (offset time.Duration, driftPPM float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.adjust(step, ppm)
}

// Align says how far the right time is ahead of the machine's wall clock.
func (c *Clock) Align(ahead time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.adjust(ahead-c.base, 0)
	c.base = ahead
}

func (c *Clock) adjust(step time.Duration, ppm float64) (offset time.Duration, driftPPM float64) {
	s, now := c.file.Load(), clock.TrueMono()
	gained := time.Duration((now - s.Since).Seconds() * float64(s.DriftPPB))
	s = testclock.Skew{Wall: s.Wall + gained + step, Mono: s.Mono + gained, DriftPPB: s.DriftPPB + int64(ppm*1000), Since: now}
	c.file.Store(s)
	return s.Wall - c.base, float64(s.DriftPPB) / 1000
}
