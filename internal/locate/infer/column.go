package infer

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A column is the hits that may have crossed one site, in order of time.
type column struct {
	site    route.Site
	entries []entry
	// least is the lowest rate that a fault here can have.
	least float64
}

type entry struct {
	hit   int32
	p     float32 // that it crossed the site
	w     float32 // its weight
	class Class
	odd   bool // its trace died in the wrong place
	stray bool // its trace says that it did not
	// before is the site's exposure from the start of the evidence up to the hit, and grain its exposure in one instant.
	before float64
	extra  float32 // the part of before that is follow-ups
	grain  float32
}

// onlyWhole reports whether a fault at the site loses everything or nothing.
func onlyWhole(s route.Site) bool { return s.Kind == route.Cable || s.Scope.By != route.All }

// mayStray is false where the baseline explains a stray hit far better, so that leaving it out changes nothing.
func (s *search) mayStray(h *Hit) bool {
	return h.Traced() && h.Baseline < s.Stray/4 && (!s.Crowded || h.Class > Some || h.Remembered)
}

func (s *search) column(site route.Site) *column {
	if c := s.columns[site]; c != nil {
		return c
	}
	c := &column{site: site}
	s.columns[site] = c
	s.nearby = s.index.Near(s.nearby[:0], site)
	s.work += 100 + len(s.Hits)/256
	s.sheet.Turn(site)
	clock := s.clock(site)
	var baseline, weight, extra float64
	entries := s.entries[:0]
	for _, i := range s.nearby {
		h := &s.Hits[i]
		s.work++
		e := entry{hit: i, w: h.Weight, class: h.Class}
		untraced := func() float32 { return s.sheet.CrossesUntraced(int(i)) }
		e.p, e.stray = s.blame(site, h, s.sheet.Crosses(int(i)), untraced)
		if e.p == 0 {
			continue
		}
		if h.Class == Whole && s.Loss {
			if e.odd = s.diedElsewhere(site, h); e.odd {
				e.p *= odd
			}
		}
		e.before, e.extra, e.grain = clock.advance(h.At)+extra, float32(extra), float32(clock.rate*interval.Grain.Seconds())
		extra += float64(e.p * e.w * h.FollowUp)
		entries = append(entries, e)
		if h.Class == Few {
			baseline, weight = baseline+float64(e.p*h.Baseline), weight+float64(e.p)
		}
	}
	s.entries, c.entries = entries, slices.Clone(entries)
	if weight > 0 && site.Kind != route.Everywhere {
		if c.least = s.Excess * baseline / weight; s.Enough > 0 {
			c.least = max(min(c.least, s.Enough), baseline/weight)
		}
	}
	return c
}

// crosses returns the chance that a hit is one that a site could have caused, and whether that is against its trace.
func (s *search) crosses(site route.Site, h *Hit) (p float32, stray bool) {
	untraced := func() float32 { return s.Fabric.Crosses(site, h.Untraced()) }
	return s.blame(site, h, s.Fabric.Crosses(site, h.Route), untraced)
}

// mayHaveTaken reports whether a site could have caused a hit, and its trace does not say otherwise.
func (s *search) mayHaveTaken(site route.Site, h *Hit) bool {
	if site.Kind != route.Cable && s.Fabric.Crosses(site, h.Route) == 0 { // only a cable's loss moves routes
		return false
	}
	p, stray := s.crosses(site, h)
	return p > 0 && !stray
}

// blame is crosses, given the chances that the hit crossed the site by its trace and without it.
func (s *search) blame(site route.Site, h *Hit, traced float32, untraced func() float32) (p float32, stray bool) {
	if onlyWhole(site) && h.Class != Whole || site.Kind == route.Cable && h.Lone {
		return 0, false
	}
	if p = traced; p == 0 && s.mayStray(h) {
		p, stray = s.stray(h)*untraced(), true
	}
	if site.Kind == route.Cable && h.Traced() && !h.Remembered && p < 1 {
		p, stray = max(p, s.rerouted(site, h)), false
	}
	return p, stray
}

func (s *search) stray(h *Hit) float32 {
	if h.Remembered || s.Loss && h.Class == Whole {
		return s.StrayMemory
	}
	return s.Stray
}

// odd is the weight of a trace that died in the wrong place for a site.
const odd = 0.3

// diedElsewhere reports whether the place where a lost train's trace died speaks against a site.
// A trace dies at a black hole, and neither switches before it nor gets well past it.
func (s *search) diedElsewhere(site route.Site, h *Hit) bool {
	at := site.Device
	switch {
	case h.Reached+h.Dark == 0 || site.Kind == route.Everywhere:
		return false
	case site.Kind <= route.Cable:
		at = s.Fabric.Links[site.Link].From
	}
	place := -1
	if !s.Fabric.Devices[at].Host {
		place = h.Prior.Switches - 1 - s.Fabric.Left(at, h.Prior.To)
	} else if s.Fabric.Ends[h.Dst].Host == at {
		place = h.Prior.Switches
	}
	return site.Scope.By != route.All && int(h.Reached) > place+1 || h.Dark >= 2 && place > int(h.Reached)+1
}

// rerouted returns the chance that a train was lost on a cable, if its trace followed after routes had moved off that.
// They move at one of the cable's ends, or further back.
func (s *search) rerouted(cable route.Site, h *Hit) float32 {
	const moved = 0.3
	p, link := s.Fabric.Crosses(cable, h.Untraced()), &s.Fabric.Links[cable.Link]
	if s.Fabric.HostLink(cable.Link) {
		return moved * p
	}
	for _, end := range [...]topology.DeviceID{link.From, link.To} {
		if at := (route.Site{Kind: route.Switch, Device: end}); p > 0 && s.Fabric.Crosses(at, h.Route) >= route.Certain {
			return moved * p / s.Fabric.Crosses(at, h.Untraced())
		}
	}
	return moved * p
}

// exposureClock adds up a site's presumed exposure.
type exposureClock struct {
	exposure Exposure
	site     route.Site
	evidence interval.Interval
	now      api.Instant
	steady   api.Instant // rate holds until then
	rate     float64
	total    float64
	unknown  float64 // stands in for the rate while nothing is known to cross the site
}

// clock starts counting a site's exposure. A host whose trains are hit is sending, even before it has said how much.
func (s *search) clock(site route.Site) exposureClock {
	c := exposureClock{exposure: s.Exposure, site: site, evidence: interval.Of(s.Hits[0].At, s.Hits[len(s.Hits)-1].At), unknown: leastRate}
	if site.Kind == route.Link && s.Fabric.Devices[s.Fabric.Links[site.Link].From].Host {
		const links = 2 * 8 // twice the longest path, so the guess is low
		c.unknown = max(leastRate, s.Exposure.Presumed(route.Site{Kind: route.Everywhere}, s.Hits[len(s.Hits)-1].At)/float64(links*len(s.Fabric.Ends)))
	}
	return c
}

// step returns the time around now for which a presumed rate is taken to hold. Only merged hits make the evidence
// longer than a minute or so. The steps then grow with the distance from its start, so that a year takes no more of them.
func (c *exposureClock) step() interval.Interval {
	const long, perDoubling = 80 * time.Second, 4
	length := 100 * time.Millisecond
	for c.evidence.Length() > long && 2*perDoubling*length < c.now.Sub(c.evidence.From) {
		length *= 2
	}
	from := c.now - c.now%api.Instant(length.Microseconds())
	return interval.Of(from, from.Add(length))
}

// leastRate stands in for the trains/s of a site that nothing is known to cross.
const leastRate = 2

func (c *exposureClock) advance(to api.Instant) float64 {
	if c.steady == 0 {
		c.now, c.steady = to, to
	}
	for c.steady <= to {
		c.total += c.rate * c.steady.Sub(c.now).Seconds()
		c.now = c.steady
		step := c.step()
		if c.rate = c.exposure.Presumed(c.site, step.From); c.rate < leastRate {
			c.rate = c.unknown
		}
		c.steady = step.Until
	}
	c.total += c.rate * to.Sub(c.now).Seconds()
	c.now = to
	return c.total
}
