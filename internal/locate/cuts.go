package locate

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// A cut is all the links by which some racks' probes climb to the next tier, or come down from it:
// a ToR's uplinks, or those of a pod. Each such probe crosses exactly one, and only a trace shows which.
type cut struct {
	links    []site
	level    int // of the links
	up       bool
	racks    []rack
	opposite *cut // the same cables
	above    *cut // the next tier's, if there is one

	lost    []*hit  // the latest heavy losses, in order of arrival
	contact contact // for a ToR's uplinks
	due     api.Instant
}

// cuts are those of a fabric.
type cuts struct {
	all    []*cut
	lowest map[topology.DeviceID]*cut // by ToR, upwards
	of     map[site]*cut
}

// cutMemory is how long a cut keeps a hit. Surveys of a lasting hole come 16 s apart.
const cutMemory = 20 * time.Second

func newCuts(f *fabric) cuts {
	cs := cuts{lowest: map[topology.DeviceID]*cut{}, of: map[site]*cut{}}
	for _, r := range f.racks {
		var below *cut
		for links := f.onwards(f.Devices[r.hosts[0]].Out); len(links) > 0; links = f.onwards(links) {
			c := cs.of[site(links[0])]
			if c == nil || len(c.links) != len(links) {
				c = cs.add(f, links)
			}
			c.racks = append(c.racks, r)
			c.opposite.racks = c.racks
			if below == nil {
				cs.lowest[r.tor] = c
			} else {
				below.above, below.opposite.above = c, c.opposite
			}
			below = c
		}
	}
	return cs
}

// onwards lists, in order, the links that climb from where these end.
func (f *fabric) onwards(links []topology.LinkID) (next []topology.LinkID) {
	reached := map[topology.DeviceID]bool{}
	for _, l := range links {
		if d := f.Links[l].To; !reached[d] {
			reached[d] = true
			next = append(next, filter(f.Trunks(d), func(up topology.LinkID) bool { return f.Devices[f.Links[up].To].Tier > f.Devices[d].Tier })...)
		}
	}
	slices.Sort(next)
	return next
}

// add makes the cuts in both directions, and returns the one that leads up.
func (cs *cuts) add(f *fabric, links []topology.LinkID) *cut {
	level := f.level(site(links[0]))
	up, down := &cut{level: level, up: true}, &cut{level: level}
	up.opposite, down.opposite = down, up
	for _, l := range links {
		reverse := site(f.Links[l].Reverse)
		up.links, down.links = append(up.links, site(l)), append(down.links, reverse)
		cs.of[site(l)], cs.of[reverse] = up, down
	}
	cs.all = append(cs.all, up, down)
	return up
}

// heavyLoss is how many probes of a train only a fault loses that hits nearly every train.
const heavyLoss = 4

// note files h, if it is a heavy loss, under the cuts that it crossed.
func (cs *cuts) note(f *fabric, h *hit) {
	if !h.mapped || h.Kind != api.Loss || h.Harmed < heavyLoss*max(h.Trains, 1) {
		return
	}
	file := func(c *cut) {
		for ; c != nil && c.level <= h.level; c = c.above {
			c.lost = append(c.lost, h)
		}
	}
	if !h.Mixed {
		file(cs.lowest[f.torOf(h.src)])
	}
	if c := cs.lowest[f.torOf(h.dst)]; c != nil {
		file(c.opposite)
	}
}

// linksWith lists the links of s's cut. It is nil for a site in none.
func (cs *cuts) linksWith(s site) []site {
	if c := cs.of[s]; c != nil {
		return c.links
	}
	return nil
}

func (c *cut) forget(now api.Instant) {
	for len(c.lost) > 0 && (now.Sub(c.lost[0].arrived) > cutMemory || len(c.lost) > poolSize) {
		c.lost[0], c.lost = nil, c.lost[1:]
	}
}

// A chart is the probes of lost trains, by time, in bars one grain wide.
type chart struct {
	from api.Instant
	bars []float64
}

func newChart(hits []*hit, w window) chart {
	c := chart{w.from, make([]float64, w.length()/grain+1)}
	for _, h := range hits {
		first, last := c.index(h.At), c.index(h.window().until)
		for i := max(first, 0); i <= min(last, len(c.bars)-1); i++ {
			c.bars[i] += float64(h.Sent) / float64(last-first+1)
		}
	}
	return c
}

func (c chart) index(t api.Instant) int { return int(t.Sub(c.from) / grain) }

// perSecond is the mean during w.
func (c chart) perSecond(w window) float64 {
	sum, bars := 0.0, c.bars[c.index(w.from):c.index(w.until)+1]
	for _, n := range bars {
		sum += n
	}
	return sum / float64(len(bars)) / grain.Seconds()
}

// above returns the latest stretch, of at least the given length, that stays above a rate on the whole.
func (c chart) above(perSecond float64, length time.Duration) (w window, ok bool) {
	at := func(i int) api.Instant { return c.from.Add(time.Duration(i) * grain) }
	bar := perSecond * grain.Seconds()
	start, sum, top := 0, 0.0, 0.0
	for i, n := range c.bars {
		// Half a second without loss ends a stretch, however much went before.
		if sum += n - bar; sum <= 0 || top-sum > 10*bar {
			start, sum, top = i+1, 0, 0
		} else if sum > top {
			top = sum
			if found := (window{at(start), at(i+1) - 1}); found.length() >= length {
				w, ok = found, true
			}
		}
	}
	return w, ok
}
