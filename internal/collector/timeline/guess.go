package timeline

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// After every node has rebooted, each can only guess the timeline from its wall clock. Agents that ran on still have it.

const maxWitnesses = 64

// Witness notes an agent's reading of the timeline, while this node has only a guess.
func (t *Timeline) Witness(agent netip.Addr, now api.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.witnesses == nil {
		t.witnesses = map[netip.Addr]api.Instant{}
	}
	if t.tied == 0 && len(t.witnesses) < maxWitnesses {
		t.witnesses[agent] = now.Add(-clock.Mono())
	}
}

// Disputed reports whether the nodes have only guesses, which differ, and no agent has spoken.
func (t *Timeline) Disputed(others []Sample) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	tied := slices.ContainsFunc(others, func(s Sample) bool { return s.Tied != 0 })
	differs := slices.ContainsFunc(others, func(s Sample) bool { return s.offset().Sub(t.offset).Abs() > agree })
	return t.tied == 0 && !tied && differs && len(t.witnesses) == 0
}

// choose returns the guess that is nearest to the middle witness. So agents can only pick among the nodes' clocks.
func (t *Timeline) choose(guesses []api.Instant) api.Instant {
	if len(t.witnesses) == 0 {
		return corroborated(guesses)
	}
	middle := slices.Sorted(maps.Values(t.witnesses))[(len(t.witnesses)-1)/2]
	return slices.MinFunc(guesses, func(a, b api.Instant) int { return cmp.Compare(a.Sub(middle).Abs(), b.Sub(middle).Abs()) })
}

// corroborated returns the middle guess if another agrees with it, or else the next lower one that does, or else the lowest.
// The middle one alone may be a second wrong clock, and to fall behind does less harm than to leap ahead.
func corroborated(guesses []api.Instant) api.Instant {
	slices.Sort(guesses)
	i := (len(guesses) - 1) / 2
	for i > 0 && guesses[i].Sub(guesses[i-1]) > agree && guesses[i+1].Sub(guesses[i]) > agree {
		i--
	}
	return guesses[i]
}
