package timeline

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/clock"
)

// After every node has rebooted, each can only guess the timeline from its wall clock. Agents that ran on still have it.

const maxWitnesses = 64

// witness takes an agent's reading of the timeline. It counts while this node has only a guess, and after a standstill.
// It reports whether the agent's request must be declined for now: see majority.go.
func (t *Timeline) witness(agent api.StableID, reading api.Instant) (wait bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := clock.Read()
	if t.tied != 0 {
		t.catchUp(reading, now)
		return t.followMajority(agent, reading.Add(-now.Mono), now.Mono)
	}
	if t.witnesses == nil {
		t.witnesses = map[api.StableID]api.Instant{}
	}
	if len(t.witnesses) < maxWitnesses {
		t.witnesses[agent] = reading.Add(-now.Mono)
	}
	return false
}

// Inherit corrects the guesses, here and in others, of nodes that have nothing but their wall clocks, as after a restore.
// skew is how far those were ahead of the timeline when that was last saved.
func (t *Timeline) Inherit(others []Sample, skew time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.tied == 0 && t.wall.skew == 0 {
		t.offset, t.wall.skew, t.inherited = t.offset.Add(-skew), skew, t.inherited || skew != 0
	}
	for i := range others {
		if s := &others[i]; s.Tied == 0 && s.Skew == 0 {
			s.Now, s.Skew = s.Now.Add(-skew), skew
		}
	}
}

// InheritOwn does as Inherit for the nodes whose own skews are on record, and comes first. self is this node's address.
func (t *Timeline) InheritOwn(self string, others []Sample, skew time.Duration, own Skews) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if by, known := own[self]; known && t.tied == 0 && t.skewOf(clock.Read()).Abs() < leastStep {
		t.offset, t.wall.skew, t.inherited = t.offset.Add(-by), skew, true
	}
	for i := range others {
		s := &others[i]
		if by, known := own[s.Address]; known && s.Tied == 0 && s.Wall.Sub(time.UnixMicro(int64(s.Now))).Abs() < leastStep {
			s.Now, s.Skew = s.Now.Add(-by), skew
		}
	}
}

// PreferWall is for a lone node. If it has corrected its guess for a clock that was slow, nothing but an agent can show
// whether the clock still is. It then goes by the clock as it stands, unless that is before floor, the latest moment
// on record: to fall behind does less harm than to leap ahead, and agents that come later make up for it.
func (t *Timeline) PreferWall(floor api.Instant) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.inherited || t.tied != 0 || len(t.witnesses) > 0 {
		return
	}
	now := clock.Read()
	skew := t.skewOf(now)
	if skew < -agree && api.Instant(now.Wall.UnixMicro()) >= floor {
		t.offset, t.wall.skew = t.offset.Add(skew), 0
	}
}

// Disputed reports whether the nodes have only guesses, and agents have not borne one out. More agents are then worth waiting for.
func (t *Timeline) Disputed(others []Sample) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.tied != 0 || slices.ContainsFunc(others, func(s Sample) bool { return s.Tied != 0 }) {
		return false
	}
	middle, _ := t.testimony()
	near := func(guess api.Instant) bool { return guess.Sub(middle).Abs() <= agree }
	return len(t.witnesses) == 0 || !near(t.offset) && !slices.ContainsFunc(others, func(s Sample) bool { return near(s.offset()) })
}

// testimony returns the middle witness, and whether most of them, and more than one, agree with it.
func (t *Timeline) testimony() (middle api.Instant, agreed bool) {
	if len(t.witnesses) == 0 {
		return 0, false
	}
	all := slices.Sorted(maps.Values(t.witnesses))
	middle = all[(len(all)-1)/2]
	alike := slices.DeleteFunc(all, func(w api.Instant) bool { return w.Sub(middle).Abs() > agree })
	return middle, len(alike) > max(1, len(t.witnesses)/2)
}

// choose goes by the agents if they agree, since their held reports are timed so. Otherwise they can only pick among the nodes' clocks.
func (t *Timeline) choose(guesses []api.Instant) api.Instant {
	switch middle, agreed := t.testimony(); {
	case agreed:
		return middle
	case len(t.witnesses) > 0:
		return slices.MinFunc(guesses, func(a, b api.Instant) int { return cmp.Compare(a.Sub(middle).Abs(), b.Sub(middle).Abs()) })
	}
	return corroborated(guesses)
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
