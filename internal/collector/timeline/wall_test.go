package timeline

import (
	"testing"
	"time"
)

func TestTheGroupsWallClock(t *testing.T) {
	const day, right = 48 * time.Hour, time.Hour // the timeline was set by a slow clock
	for name, c := range map[string]struct {
		clocks      []time.Duration // how wrong each is
		soon, later time.Duration
	}{
		"one of three is fast":     {[]time.Duration{day, 0, 0}, 0, 0},
		"one of two is slow":       {[]time.Duration{-day, 0}, 0, 0},
		"two of five":              {[]time.Duration{day, day, 0, 0, 0}, 0, 0},
		"one fast and one slow":    {[]time.Duration{day, -day, 0}, 0, 0},
		"two of three step":        {[]time.Duration{day, day, 0}, 0, day},
		"the only one steps":       {[]time.Duration{day}, 0, day},
		"all step":                 {[]time.Duration{day, day, day}, day, day},
		"it drifts":                {[]time.Duration{time.Second}, time.Second, time.Second},
		"it steps to the timeline": {[]time.Duration{-right}, -right, -right},
	} {
		g := groupClock{skew: right}
		for i := range c.clocks {
			c.clocks[i] += right
		}
		for now := time.Second; now <= 2*stepPatience; now += time.Second {
			want := c.soon
			if now > stepPatience {
				want = c.later
			}
			if g.weigh(c.clocks, now); g.skew-right != want {
				t.Fatalf("%s: after %v it is off by %v, want %v", name, now, g.skew-right, want)
			}
		}
	}
}

func TestBriefStepsDoNotAddUp(t *testing.T) {
	var g groupClock
	for now := time.Second; now < 10*stepPatience; now += time.Second {
		if g.weigh([]time.Duration{now / time.Second % 10 * time.Hour}, now); g.skew != 0 {
			t.Fatalf("after %v it is off by %v", now, g.skew)
		}
	}
}
