package pool

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A large noisy fleet gives tens of thousands of faint hits a second, and nearly all are the baseline's.
// The screen counts each on its links as it comes, and passes on only those around sites whose counts stand out.
// It decides nothing: a site that it leaves out scores too little to be a fault, or the rival of one.

const (
	// Hits are screened from screenFrom in all, and screenRate a second.
	screenFrom, screenRate = 1000, 500
	binsPerSecond          = 4
	bin                    = time.Second / binsPerSecond
)

// counts are the faint hits of one second, by where they went.
type counts struct {
	index   *route.Index
	indexed []*Hit                   // by their number in index; one whose route has changed is there twice
	others  []*Hit                   // that are not faint. They are always weighed
	crossed [binsPerSecond][]float32 // by counter
	// Hits that no finding is known to have: the weight of all, and the number of the rotation's.
	all, rotation [binsPerSecond]float32
}

// counted is what a hit has added to its second's counts.
type counted struct {
	way      *route.Way // nil if nothing
	indexed  *route.Way
	weight   float32 // on each of its links
	ordinary bool
	other    bool
	screened uint32 // the last screening that took it
}

// screen is a pool's state for screening.
type screen struct {
	scan
	screenings uint32
	// omitted counts, by exposure.Slot, the rotation's hits that the last screening left out.
	omitted map[int64]float64
}

func slotOf(t api.Instant) int64 { return int64(t) / exposure.Slot.Microseconds() }

func binOf(t api.Instant) int { return int(int64(t) % time.Second.Microseconds() / bin.Microseconds()) }

// Screen returns the hits that begin in v and are worth weighing, in order of time. Sample then allows for the rest.
// most is as in Measure. With untraced, traces say nothing, and all hits are returned.
func (p *Pool) Screen(v interval.Interval, known map[route.Site]infer.Known, untraced bool, most float64) []*Hit {
	p.omitted = nil
	var seconds []*second
	size := 0
	for n := secondOf(v.From); n <= secondOf(v.Until); n++ {
		if s := p.seconds[n]; s != nil && len(s.hits) > 0 {
			seconds, size = append(seconds, s), size+len(s.hits)
		}
	}
	if p.Kind != api.Loss || untraced || size < max(screenFrom, screenRate*len(seconds)) {
		return p.During(v)
	}
	if p.Crowded && mostlyOwned(seconds[0].hits) { // it could leave out little
		return p.During(v)
	}
	if p.trains == 0 {
		// The latest load lacks the hosts whose tallies are still to come.
		const lag = 4
		if p.share(p.meter.PresumedAt(seconds[max(len(seconds)-lag, 0)].hits[0].At)); p.trains == 0 {
			return p.During(v)
		}
	}
	p.screenings++
	var hits []*Hit
	take := func(h *Hit) {
		if h.counted.screened != p.screenings && !h.removed {
			h.counted.screened, hits = p.screenings, append(hits, h)
		}
	}
	for _, s := range seconds {
		p.countFresh(s)
		for _, h := range s.counts.others {
			take(h)
		}
	}
	for site, k := range known {
		p.eachNear(seconds, site, func(s *second, h *Hit) {
			// A named fault's hits are explained, and would make the rest of their paths stand out.
			p.count(s.counts, h, !k.Named && h.counted.way != nil || h.Owner == 0)
			take(h)
		})
	}
	all, busiest := 0.0, 0.0
	for _, s := range seconds {
		all, busiest = all+sum(s.counts.rotation[:]), max(busiest, sum(s.counts.rotation[:]))
	}
	if busiest > most*p.trains { // the whole fabric may be at fault
		return p.During(v)
	}
	for _, site := range p.standOut(seconds, all > followFrom) {
		p.eachNear(seconds, site, func(_ *second, h *Hit) { take(h) })
	}
	if omitted := p.omit(seconds, hits); omitted < min(all/2, followFrom) {
		p.omitted = nil
		return p.During(v)
	}
	hits = slices.DeleteFunc(hits, func(h *Hit) bool { return !v.Holds(h.At) })
	slices.SortFunc(hits, inOrder)
	return hits
}

func mostlyOwned(hits []*Hit) bool {
	return 2*count(hits, func(h *Hit) bool { return h.Owner != 0 || h.Awaited }) > len(hits)
}

// Omitted returns how many of the rotation's hits the last screening left out.
func (p *Pool) Omitted() (n float64) {
	for _, hits := range p.omitted {
		n += hits
	}
	return n
}

func (p *Pool) omit(seconds []*second, taken []*Hit) float64 {
	p.omitted = map[int64]float64{}
	for _, s := range seconds {
		for b, n := range s.counts.rotation {
			p.omitted[slotOf(timeOf(s.number).From.Add(time.Duration(b)*bin))] += float64(n)
		}
	}
	for _, h := range taken {
		if h.counted.ordinary && !h.Retest {
			p.omitted[slotOf(h.At)] -= float64(h.Count())
		}
	}
	return p.Omitted()
}

func (p *Pool) eachNear(seconds []*second, site route.Site, visit func(*second, *Hit)) {
	var near []int32
	for _, s := range seconds {
		near = s.counts.index.Near(near[:0], site)
		for _, i := range near {
			visit(s, s.counts.indexed[i])
		}
	}
}

// countFresh brings a second's counts up to date.
func (p *Pool) countFresh(s *second) {
	if s.counts == nil {
		s.counts, s.fresh = &counts{index: p.fabric.NewIndex(0, nil)}, s.hits
		for b := range s.counts.crossed {
			s.counts.crossed[b] = make([]float32, len(p.sites))
		}
	}
	c := s.counts
	for _, h := range s.fresh {
		switch p.count(c, h, h.counted.way != nil || h.Owner == 0); {
		case h.removed:
		case !h.faint() && !h.counted.other:
			h.counted.other, c.others = true, append(c.others, h)
		case h.faint() && h.counted.indexed != h.Taken().Way:
			h.counted.indexed, c.indexed = h.Taken().Way, append(c.indexed, h)
			c.index.Add(h.Taken())
		}
	}
	s.fresh = nil
}

// faint reports whether the screen may leave a hit out.
func (h *Hit) faint() bool { return h.class == infer.Few && h.Mapped() && !h.Whole() && !h.removed }

// count replaces what a hit has added to the counts. Without onLinks it adds nothing.
func (p *Pool) count(c *counts, h *Hit, onLinks bool) {
	var way *route.Way
	if onLinks && h.faint() {
		way = h.Taken().Way
	}
	if was, ordinary := &h.counted, way != nil && h.Owner == 0; was.way != way || was.ordinary != ordinary {
		p.tally(c, h, -1)
		was.way, was.ordinary, was.weight = way, ordinary, p.weight(h)
		p.tally(c, h, 1)
	}
}

// weight returns what a hit counts for. Its follow-ups are exposure that no load has, so it pays for them itself.
func (p *Pool) weight(h *Hit) float32 {
	const perExpected = leastExcess / 1.1 // 1.1 is ln(1+leastExcess), which a hit gains
	if h.FollowUp == 0 {
		return float32(h.Count())
	}
	return float32(h.Count()) - float32(min(perExpected*p.Baseline(h)*float64(h.FollowUp)/p.meter.TrainLength(-1), 0.5))
}

func (p *Pool) tally(c *counts, h *Hit, sign float32) {
	r, b, n := h.Route, binOf(h.At), sign*h.counted.weight
	if r.Way = h.counted.way; r.Way == nil {
		return
	}
	cross := func(l topology.LinkID, q float32) {
		c.crossed[b][l] += n * q
		c.crossed[b][p.sides[l][0]] += n * q
		c.crossed[b][p.sides[l][1]] += n * q
	}
	if r.Way.Narrow() {
		p.fabric.Each(r, cross)
	} else { // it says next to nothing about any one link between switches
		p.fabric.HostLinks(r, cross)
	}
	if !h.counted.ordinary {
		return
	}
	if c.all[b] += n; !h.Retest {
		c.rotation[b] += sign * float32(h.Count())
	}
}

func sum(values []float32) (total float64) {
	for _, v := range values {
		total += float64(v)
	}
	return total
}
