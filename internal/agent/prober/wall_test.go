package prober

import (
	"testing"
	"time"

	"dropsight/internal/clock"
)

func TestAPastMomentKeepsTheClockOfItsTime(t *testing.T) {
	boot := time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	var w wallClock
	for _, c := range []struct {
		mono, offset time.Duration
		jumped       bool
	}{{time.Second, 0, false}, {2 * time.Second, 0, false}, {3 * time.Second, -30 * time.Second, true}, {4 * time.Second, -30 * time.Second, false}, {5 * time.Second, time.Hour, true}} {
		if jumped := w.observe(clock.Reading{Mono: c.mono, Wall: boot.Add(c.mono + c.offset)}) != 0; jumped != c.jumped {
			t.Errorf("at %v: jumped is %v", c.mono, jumped)
		}
	}
	for mono, offset := range map[time.Duration]time.Duration{1500 * time.Millisecond: 0, 3500 * time.Millisecond: -30 * time.Second, 6 * time.Second: time.Hour} {
		if got, want := w.at(instant(mono)), boot.Add(mono+offset); !got.Equal(want) {
			t.Errorf("at %v: got %v, want %v", mono, got, want)
		}
	}
}
