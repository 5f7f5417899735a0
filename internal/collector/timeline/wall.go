package timeline

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/clock"
)

// The group's wall clock is the timeline plus a skew, which the leader sets from all nodes' wall clocks and followers copy.
// It dates findings and ends silences and certificates, so that no one node's clock does. See journal/group-clock.md.
const (
	// Clocks that are this close agree.
	agree = 2 * time.Second
	// A step that only some clocks make, or the only one, counts once it has lasted this long.
	stepPatience = time.Minute
)

// Wall returns the group's wall clock.
func (t *Timeline) Wall() time.Time { return t.Read().wall() }

func (r Reading) wall() time.Time { return time.UnixMicro(int64(r.Now)).Add(r.Skew).UTC() }

// Corroborated reports whether several nodes' clocks agreed with Wall when this node, as leader, last compared them.
func (t *Timeline) Corroborated() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.wall.backers > 1
}

// Skews says how far nodes' own wall clocks are ahead of the timeline, by their addresses.
type Skews = map[string]time.Duration

// SetWall takes in the wall clock of the leader, which is at self, and the others' as it has just sampled them. It returns their skews.
func (t *Timeline) SetWall(self string, others []Sample) Skews {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := clock.Read()
	skews := Skews{self: t.skewOf(now)}
	for _, s := range others {
		if !s.Wall.IsZero() && s.margin() < agree/2 {
			skews[s.Address] = t.skewOf(clock.Reading{Wall: s.Wall, Mono: s.Sent + s.margin()})
		}
	}
	t.wall.weigh(slices.Collect(maps.Values(skews)), now.Mono)
	return skews
}

// skewOf returns how far a wall clock was ahead of the timeline.
func (t *Timeline) skewOf(r clock.Reading) time.Duration {
	return r.Wall.Sub(time.UnixMicro(int64(t.offset.Add(r.Mono))))
}

type groupClock struct {
	skew    time.Duration
	backers int           // the clocks that agree with it
	doubted time.Duration // on clock.Mono: since when the middle clock has not; 0 if it does
}

// weigh moves the skew to the middle one of skews. With two in the middle, it stays as near as they allow.
func (g *groupClock) weigh(skews []time.Duration, now time.Duration) {
	slices.Sort(skews)
	middle := min(max(g.skew, skews[(len(skews)-1)/2]), skews[len(skews)/2])
	backers := func() (n int) {
		for _, skew := range skews {
			if (skew - g.skew).Abs() <= agree {
				n++
			}
		}
		return n
	}
	if g.doubted == 0 {
		g.doubted = now
	}
	// The timeline was set from the wall clocks, so it is a witness too.
	if (middle-g.skew).Abs() <= agree || middle.Abs() <= agree || len(skews) > 1 && backers() == 0 || now-g.doubted >= stepPatience {
		g.skew, g.doubted = middle, 0
	}
	g.backers = backers()
}
