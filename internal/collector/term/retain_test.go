package term

import (
	"testing"
	"time"

	"dropsight/internal/clock"
)

func TestNoClockAloneMakesTimePass(t *testing.T) {
	const year = 365 * 24 * time.Hour
	var from clock.Reading
	for _, steps := range [][2]time.Duration{{year, time.Second}, {time.Second, year}, {year, year}, {time.Second, -year}} {
		if d := elapsed(from, clock.Reading{Mono: steps[0], Wall: from.Wall.Add(steps[1])}); d < 0 || d > 3*time.Second {
			t.Errorf("steps of %v count as %v", steps, d)
		}
	}
}
