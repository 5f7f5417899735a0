package settle

import (
	"cmp"
	"math"
	"slices"

	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// The search would take minutes to name hundreds of faults, and none can be settled until it has a name.
// A census finds the evident ones by counting traced losses. It needs no baseline: each link is set against its peers.

const (
	// A link is set apart if it has leastApart losses, apartFactor times what its peers have, and apartDeviations more.
	leastApart, apartFactor, apartDeviations = 12, 1.5, 4
	// It is a suspect if the losses that crossed no other such link exceed its peers' by peerFactor, at odds of overPeers.
	peerFactor, overPeers = 2.5, 12
	// Setting links apart lowers their peers' counts, so that fainter ones show. That is done up to mostPasses times.
	mostPasses = 5
)

// A Census counts the traced losses of some time by link. It takes time in proportion to their number.
type Census struct {
	fabric *route.Fabric
	load   func(topology.LinkID) float64
	all    []*pool.Hit // the rotation's light losses, in order of time
	traced []*pool.Hit // those whose paths are known

	links  []tally
	tiers  map[tier][]topology.LinkID
	causes []uint8           // by traced loss: how many of the links that are set apart it crossed
	apart  []topology.LinkID // likeliest first
}

// A tally is one link's part of a census.
type tally struct {
	across []int32 // indexes Census.traced
	// own counts those that crossed no link which was set apart earlier.
	own float64
	// load is at least its tier's median, since a load that is too low would make a healthy link stand out.
	load  float64
	apart bool
}

// A tier is the links that lead from one level of the fabric to another.
type tier struct{ from, to int }

// A Suspect is a link on which losses gather.
type Suspect struct {
	Link topology.LinkID
	// Hits are its traced losses that no other link which stands out can have caused, in order of time.
	Hits []*pool.Hit
	// usual is the most of those that a healthy link should have.
	usual float64
	// usuallyQueued is as the Census gives it.
	usuallyQueued float64
}

// NewCensus counts some hits, which are in order of time. load gives each link's trains a second.
func NewCensus(f *route.Fabric, hits []*pool.Hit, load func(topology.LinkID) float64) *Census {
	c := &Census{fabric: f, load: load, links: make([]tally, len(f.Links)), tiers: map[tier][]topology.LinkID{}}
	for _, h := range hits {
		if !Light(h) || h.Retest || h.Conflict || h.Mixed {
			continue
		}
		if c.all = append(c.all, h); h.Count() == 1 && known(h.Route) {
			c.traced = append(c.traced, h)
		}
	}
	c.causes = make([]uint8, len(c.traced))
	c.index()
	for range mostPasses {
		if !c.setApart() {
			break
		}
	}
	return c
}

func (c *Census) index() {
	crossings := 0
	for _, h := range c.traced {
		c.each(h, func(l topology.LinkID) { c.links[l].own, crossings = c.links[l].own+1, crossings+1 })
	}
	room := make([]int32, crossings)
	for l := range topology.LinkID(len(c.links)) {
		t := &c.links[l]
		t.across, room, t.load = room[:0:int(t.own)], room[int(t.own):], c.load(l)
		c.tiers[c.tierOf(l)] = append(c.tiers[c.tierOf(l)], l)
	}
	for i, h := range c.traced {
		c.each(h, func(l topology.LinkID) { c.links[l].across = append(c.links[l].across, int32(i)) })
	}
	for _, links := range c.tiers {
		least := max(median(links, func(l topology.LinkID) float64 { return c.links[l].load }), 1)
		for _, l := range links {
			c.links[l].load = max(c.links[l].load, least)
		}
	}
}

// each visits the links that a loss surely crossed.
func (c *Census) each(h *pool.Hit, visit func(topology.LinkID)) {
	c.fabric.Each(h.Route, func(l topology.LinkID, p float32) {
		if p >= route.Certain {
			visit(l)
		}
	})
}

func (c *Census) tierOf(l topology.LinkID) tier {
	link := &c.fabric.Links[l]
	return tier{c.fabric.Devices[link.From].Tier, c.fabric.Devices[link.To].Tier}
}

// level returns a link's own losses for each unit of load. Half a loss is added, since most links may have none.
func (c *Census) level(l topology.LinkID) float64 { return (c.links[l].own + 0.5) / c.links[l].load }

func (c *Census) levels() map[tier]float64 {
	levels := map[tier]float64{}
	for t, links := range c.tiers {
		levels[t] = median(links, c.level)
	}
	return levels
}

// setApart takes the links that stand out from their tiers, the worst first, and reports whether there were any.
// Each takes its losses away from the other links of their paths.
func (c *Census) setApart() bool {
	levels, before := c.levels(), len(c.apart)
	blendsIn := func(l topology.LinkID) bool {
		t := &c.links[l]
		if t.apart || t.own < leastApart {
			return true
		}
		usual := levels[c.tierOf(l)] * t.load
		return t.own < max(apartFactor*usual, usual+apartDeviations*math.Sqrt(usual))
	}
	var left []topology.LinkID
	for l := range topology.LinkID(len(c.links)) {
		if !blendsIn(l) {
			left = append(left, l)
		}
	}
	for ; len(left) > 0; left = slices.DeleteFunc(left, blendsIn) {
		worst := slices.MaxFunc(left, func(a, b topology.LinkID) int { return cmp.Compare(c.level(a), c.level(b)) })
		c.links[worst].apart, c.apart = true, append(c.apart, worst)
		for _, i := range c.links[worst].across {
			if c.causes[i]++; c.causes[i] > 1 {
				continue
			}
			c.each(c.traced[i], func(l topology.LinkID) {
				if l != worst {
					c.links[l].own--
				}
			})
		}
	}
	return len(c.apart) > before
}

// Suspects returns the links that lose far more than their tiers, and than the other ports of both their switches.
func (c *Census) Suspects() (suspects []Suspect) {
	levels, seen, queued := c.levels(), c.seenShare(), c.usuallyQueued()
	for _, l := range c.apart {
		s := Suspect{Link: l, usual: max(levels[c.tierOf(l)]/seen, c.levelBeside(l)) * c.links[l].load}
		s.usuallyQueued = queued
		for _, i := range c.links[l].across {
			if c.causes[i] == 1 {
				s.Hits = append(s.Hits, c.traced[i])
			}
		}
		if s.exceeds(peerFactor) {
			suspects = append(suspects, s)
		}
	}
	return suspects
}

// exceeds reports whether a suspect has surely lost more than so many times what its peers have.
func (s *Suspect) exceeds(factor float64) bool {
	n, most := float64(len(s.Hits)), factor*s.usual
	return n >= leastApart && n > most && surprise(n, most) >= overPeers
}

// seenShare returns the part of a typical link's losses that it counts as its own. The others had no trace, or crossed
// a link that is set apart. A healthy link may be luckier, and count them all.
func (c *Census) seenShare() float64 {
	const least = 0.02
	return max((1-c.untraced())*avoiding(c.fabric, c.apart, c.load), least)
}

func (c *Census) untraced() float64 { return 1 - float64(len(c.traced))/float64(max(len(c.all), 1)) }

// known reports whether a trace has shown a route, or nearly so, or there is only one.
func known(r route.Route) bool {
	return r.Traced() && r.Way.Narrow() || len(r.Prior.Links) < r.Prior.Switches
}

// levelBeside returns the level of the other links on a link's side of a switch, at the end where that is higher.
// It is as high as the link's own if the switch is at fault.
func (c *Census) levelBeside(l topology.LinkID) (level float64) {
	link := &c.fabric.Links[l]
	for _, side := range [][]topology.LinkID{c.fabric.Devices[link.From].Out, c.fabric.Devices[link.To].In} {
		others := slices.DeleteFunc(slices.Clone(side), func(other topology.LinkID) bool {
			return other == l || c.tierOf(other) != c.tierOf(l)
		})
		level = max(level, median(others, c.level))
	}
	return level
}

// avoiding returns about what share of all trains cross none of some links.
func avoiding(f *route.Fabric, links []topology.LinkID, load func(topology.LinkID) float64) float64 {
	var across, all float64
	for _, l := range links {
		across += load(l)
	}
	for l := range topology.LinkID(len(f.Links)) {
		if f.Devices[f.Links[l].From].Host {
			all += load(l)
		}
	}
	return math.Exp(-across / max(all, 1))
}

// median returns the upper one, or 0 if there are no links.
func median(links []topology.LinkID, value func(topology.LinkID) float64) float64 {
	if len(links) == 0 {
		return 0
	}
	values := make([]float64, len(links))
	for i, l := range links {
		values[i] = value(l)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// surprise returns the natural log of the odds that a count has a mean of its own, and not the expected one.
func surprise(count, expected float64) float64 {
	if count == 0 {
		return expected
	}
	return count*math.Log(count/expected) - count + expected
}
