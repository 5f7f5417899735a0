package timeline

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

func TestTheTimelineCatchesUpOnlyIfWallClockAndAgentBothRanOn(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct{ step, taken, ahead, later, leap time.Duration }{
		"paused":                        {step: 60 * s, ahead: 60 * s, leap: 60 * s},
		"the reading was slow to come":  {step: 60 * s, ahead: 57 * s, leap: 60 * s},
		"the reading is from the pause": {step: 60 * s, ahead: 20 * s, leap: 25 * s},
		"the group took the step":       {step: 60 * s, taken: 60 * s, ahead: 60 * s, leap: 60 * s},
		"only the wall clock stepped":   {step: 60 * s},
		"only an agent is ahead":        {ahead: 60 * s},
		"the agent is further ahead":    {step: 60 * s, ahead: time.Hour},
		"the step was long ago":         {step: 60 * s, ahead: 60 * s, later: 2 * stepPatience},
	} {
		const offset, skew = api.Instant(1e15), 7 * s
		line := &Timeline{offset: offset, tied: offset, wall: groupClock{skew: skew}}
		now := clock.Reading{Mono: time.Hour, Wall: time.UnixMicro(int64(offset)).Add(time.Hour + skew)}
		line.noteSteady(now)
		now.Mono, now.Wall = now.Mono+c.later, now.Wall.Add(c.later+c.step)
		line.wall.skew += c.taken
		line.noteSteady(now)
		for range 2 {
			line.catchUp(offset.Add(now.Mono+c.ahead), now)
		}
		if leap := line.offset.Sub(offset); leap != c.leap || line.wall.skew != skew {
			t.Errorf("%s: it leapt by %v, and the skew is %v", name, leap, line.wall.skew)
		}
	}
}

func TestAgentsMakeUpForAPauseThatStoppedTheWallClockToo(t *testing.T) {
	line := &Timeline{offset: 1e15}
	line.Tie()
	right := line.offset.Add(time.Minute)
	for i := range 8 {
		line.witness(agentAt(i), right.Add(clock.Mono()))
	}
	if behind := right.Sub(line.offset); behind.Abs() > agree {
		t.Errorf("it is %v behind", behind)
	}
}
