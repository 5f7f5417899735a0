package timeline

import (
	"path/filepath"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

func TestAGuessNeedsAnotherToBearItOut(t *testing.T) {
	const right, off, years = 1000e6, 30e6, 6e13
	for name, guesses := range map[string][]api.Instant{
		"one ahead":           {right, right + off, right},
		"one behind":          {right, right - off, right},
		"two ahead, unalike":  {right + years, right + off, right},
		"two of five behind":  {right - off, right - years, right, right, right},
		"three of five ahead": {right + off, right + 2*off, right + years, right, right},
		"one of two ahead":    {right + off, right},
		"alone":               {right},
	} {
		if got := corroborated(guesses); got != right {
			t.Errorf("%s: off by %v", name, got.Sub(right))
		}
	}
}

func TestAgentsOutvoteTwoClocksThatAreWrongAlike(t *testing.T) {
	const right, wrong = api.Instant(1e15), api.Instant(2e15)
	line, others := &Timeline{offset: wrong}, []Sample{{Reading: Reading{Now: wrong}}, {Reading: Reading{Now: right}}}
	if !line.Disputed(others) {
		t.Error("it would not wait for an agent")
	}
	for i, offset := range []api.Instant{right + 5e6, 3 * wrong, right - 1e6} {
		line.witness(agentAt(i), offset.Add(clock.Mono()))
	}
	if line.Lead(others, 0); line.offset != right {
		t.Errorf("it is off by %v", line.offset.Sub(right))
	}
}

func TestAgentsThatAgreeKeepTheTimelineThroughAWrongClock(t *testing.T) {
	const right, slow = api.Instant(1e15), api.Instant(1e15 - 30e6)
	for name, c := range map[string]struct {
		own       api.Instant
		witnesses []api.Instant
		waits     bool
		want      api.Instant
	}{
		"the node is slow":        {slow, []api.Instant{right, right, 2 * right}, true, right},
		"the node is right":       {right + 1e6, []api.Instant{right, right}, false, right},
		"one agent is no proof":   {right, []api.Instant{2 * right}, true, right},
		"nor are two out of four": {right, []api.Instant{slow, slow, 2 * right, 3 * right}, true, right},
		"one agent bears it out":  {right, []api.Instant{right + 1e6}, false, right},
	} {
		line := &Timeline{offset: c.own}
		for i, offset := range c.witnesses {
			line.witness(agentAt(i), offset.Add(clock.Mono()))
		}
		waits := line.Disputed(nil)
		if line.Lead(nil, 0); waits != c.waits || line.offset.Sub(c.want).Abs() > agree/4 {
			t.Errorf("%s: waits %t, and is off by %v", name, waits, line.offset.Sub(c.want))
		}
	}
}

func TestRestoredNodesGoByTheSkewsOfTheirOwnClocks(t *testing.T) {
	const s = time.Second
	// The group's skew is that of any one clock. This node's is a's.
	for name, own := range map[string]Skews{
		"all on record":          {"a": 0, "b": 15 * s, "c": 30 * s},
		"one has been set since": {"a": 0, "b": -time.Hour, "c": 30 * s},
		"this one has":           {"a": time.Hour, "b": 15 * s, "c": 30 * s},
	} {
		for _, skew := range []time.Duration{0, 15 * s, 30 * s} {
			line := Open(filepath.Join(t.TempDir(), "none"))
			right := line.offset
			var others []Sample
			for address, ahead := range (Skews{"b": 15 * s, "c": 30 * s}) {
				now := right.Add(ahead)
				others = append(others, Sample{Reading: Reading{Now: now}, Wall: time.UnixMicro(int64(now)), Address: address})
			}
			for range 2 {
				line.InheritOwn("a", others, skew, own)
				line.Inherit(others, skew)
			}
			if line.Lead(others, 0); line.offset.Sub(right).Abs() > leastStep {
				t.Errorf("%s, with a skew of %v: off by %v", name, skew, line.offset.Sub(right))
			}
		}
	}
}
