package timeline

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

func agentAt(i int) api.StableID { return api.StableID(rune(0x41 + i)) }

func TestOnlyAMajorityOfTheAgentsInTouchMovesTheTimeline(t *testing.T) {
	const offset, now, m = api.Instant(1e15), time.Hour, time.Minute
	for name, c := range map[string]struct {
		first         int // of the agents that speak; 0 to 6 are in touch
		ahead         []time.Duration
		margin, opens time.Duration
		leap          time.Duration
	}{
		"most are ahead":          {ahead: []time.Duration{m, m, m, m}, leap: m},
		"a minority is":           {ahead: []time.Duration{m, m, m}},
		"one exaggerates":         {ahead: []time.Duration{time.Hour, m, m, m}, leap: m},
		"a reading is old":        {ahead: []time.Duration{m / 2, m, m, m, m}, leap: m},
		"strangers are ahead":     {first: 7, ahead: []time.Duration{m, m, m, m, m, m, m, m, m}},
		"the node follows":        {ahead: []time.Duration{m, m, m, m}, margin: 1},
		"it has just been chosen": {ahead: []time.Duration{m, m, m, m}, opens: now + witnessWait},
	} {
		line := &Timeline{offset: offset, tied: offset, margin: c.margin, agents: majority{opens: c.opens}}
		for i := range 7 {
			line.agents.heard(agentAt(i), now)
		}
		var wait bool
		for i, ahead := range c.ahead {
			wait = line.followMajority(agentAt(c.first+i), offset.Add(ahead), now)
		}
		if leap := line.offset.Sub(offset); leap != c.leap || wait != (c.leap == 0) {
			t.Errorf("%s: it leapt by %v, and the last agent waits: %v", name, leap, wait)
		}
		if line.followMajority(agentAt(c.first), offset.Add(c.ahead[0]), now+votingPatience) {
			t.Errorf("%s: the first agent waits for ever", name)
		}
	}
}

func TestALoneRestoredNodeDoesNotLeapByTheOldErrorOfItsClock(t *testing.T) {
	const slow, backupAge = -2 * time.Hour, time.Minute
	for _, errorNow := range []time.Duration{0, slow} {
		right := api.Instant(clock.Wall().Add(-errorNow).UnixMicro())
		line := Open(t.TempDir() + "/none")
		line.InheritOwn("node", nil, 0, Skews{"node": slow})
		line.PreferWall(right.Add(-backupAge))
		line.Lead(nil, right.Add(-backupAge))
		if off := line.Now().Sub(right); off.Abs() > agree {
			t.Errorf("with a clock that is now off by %v, the timeline is off by %v", errorNow, off)
		}
	}
}

// Agents call a follower only while they search, so it may not hear from them between two pauses.
func TestAFollowerHoldsAnAgentBackInEachPause(t *testing.T) {
	const offset, first, pause = api.Instant(1e15), time.Hour, time.Minute
	for name, c := range map[string]struct{ leap, between time.Duration }{
		"the first was made up for": {pause, votingPatience + time.Second},
		"it was not":                {0, 2 * votingPeriod},
	} {
		line := &Timeline{offset: offset, tied: offset, margin: 1}
		line.followMajority("a", offset.Add(pause), first)
		line.Follow(Sample{Reading: Reading{Now: offset.Add(first + c.leap)}, Sent: first, Received: first})
		if !line.followMajority("a", offset.Add(c.leap+pause), first+c.between) {
			t.Errorf("%s: the agent is passed on to a leader that would set it back", name)
		}
	}
}
