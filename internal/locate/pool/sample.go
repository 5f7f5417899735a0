package pool

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/rotation"
)

// Counts are right only to some 20%, so thousands of hits say no more than hundreds do, and mislead if taken at
// their word. A sample also bounds the work. Hits on one path are sampled alike, whichever path it is.
const (
	// faintPerSecond and heavyPerSecond are kept of the hits between two ends on one path.
	faintPerSecond, heavyPerSecond = 8, 3
	// A black hole may take all of a pair's trains or none, so wholePerOutage of them say all that there is to say.
	wholePerOutage = 2
	outageGap      = time.Second
	// mostSampled are kept of the traced hits in a storm, and as many of the others.
	mostSampled = 800
	// From followFrom ordinary hits on, the baseline follows their number from moment to moment.
	followFrom = 10_000
	// outlasts is how soon after a trace a black hole must still take trains, for the trace to show the path into it.
	outlasts = 300 * time.Millisecond
)

// Sample returns evidence for the hits, which are in order of time. With untraced, it takes no notice of any trace.
func (p *Pool) Sample(hits []*Hit, untraced bool, most float64) []infer.Hit {
	p.trust(hits)
	scale := p.follow(hits, most)
	plain := count(hits, func(h *Hit) bool { return h.class == infer.Few && h.Owner == 0 }) > followFrom
	sample := make([]infer.Hit, 0, len(hits))
	var crowd []candidate
	for _, h := range hits {
		if !h.Mapped() || h.Mixed {
			continue
		}
		e := infer.Hit{Route: h.Taken(), At: h.At, Class: h.class, Pending: h.Pending(), Trains: 1, Baseline: float32(p.Baseline(h))}
		if untraced {
			e.Route = e.Untraced()
		}
		if h.class == infer.Few {
			e.Baseline = max(e.Baseline, float32(scale(h.At))*h.length)
		}
		if h.FollowUp > 0 {
			e.FollowUp = float32(float64(h.FollowUp) / p.meter.TrainLength(e.Src))
		}
		faint := p.Kind == api.Loss && h.class == infer.Few && h.Owner == 0
		if faint && plain && h.Count() == 1 {
			sample = append(sample, e)
			continue
		}
		// Merged trains are spread evenly over their time.
		parts := min(h.Count(), 1+int(h.During().Length()/(2*interval.Grain)), 20)
		e.Trains = float32(h.Count()) / float32(parts)
		for i := range api.Instant(parts) {
			e.At = h.At + (h.During().Until-h.At)*i/api.Instant(max(parts-1, 1))
			crowd = append(crowd, candidate{Hit: e, faint: faint, draw: draw(h, e.At)})
		}
	}
	slices.SortStableFunc(crowd, func(a, b candidate) int { return cmp.Compare(a.At, b.At) })
	return merge(sample, p.thin(crowd))
}

// A candidate may get into the sample.
type candidate struct {
	infer.Hit
	faint bool    // and no finding's, so it may be a weak fault's
	draw  float32 // the same each time, and even from 0 to 1
	group *group
}

// A group is hits that are sampled alike.
type group struct {
	last  api.Instant
	limit int
	draws []float32 // the lowest, in order
	total float32   // trains
}

func draw(h *Hit, at api.Instant) float32 {
	return float32(rotation.Mix(uint64(at)<<16^uint64(h.Tuple.SrcPort)^uint64(h.Route.Src)<<48)>>40) / (1 << 24)
}

func (p *Pool) thin(crowd []candidate) (sample []infer.Hit) {
	type key struct {
		src, dst route.EndID
		path     uint64
		class    infer.Class
	}
	groups := map[key]*group{}
	for i := range crowd {
		c := &crowd[i]
		k := key{src: c.Src, dst: c.Dst, class: c.Class}
		for j := 0; c.Traced() && j < len(c.Way.Links); j++ {
			k.path = rotation.Mix(k.path + uint64(c.Way.Links[j].Link))
		}
		g, limit := groups[k], heavyPerSecond
		over := g == nil || secondOf(c.At) != secondOf(g.last)
		switch {
		case p.Kind == api.Loss && c.Class == infer.Whole:
			limit, over = wholePerOutage, g == nil || c.At.Sub(g.last) > outageGap
		case c.Class == infer.Few:
			limit = faintPerSecond
		}
		if over {
			g = &group{limit: limit}
			groups[k] = g
		}
		at, _ := slices.BinarySearch(g.draws, c.draw)
		g.draws = slices.Insert(g.draws, at, c.draw)[:min(len(g.draws)+1, g.limit)]
		c.group, g.last, g.total = g, c.At, g.total+c.Trains
	}
	crowd = slices.DeleteFunc(crowd, func(c candidate) bool { return c.draw > c.group.draws[len(c.group.draws)-1] })

	// In a storm, that is still too many.
	sort := func(c *candidate) int { return 2*int(c.Class) + bit(c.Traced()) }
	var sizes [2 * infer.Classes]float32
	for i := range crowd {
		sizes[sort(&crowd[i])] += float32(bit(!crowd[i].faint))
	}
	for i := range crowd {
		c := &crowd[i]
		keep := float32(1)
		if !c.faint {
			keep = min(1, mostSampled/sizes[sort(c)])
		}
		if again := float32(rotation.Mix(uint64(c.draw*(1<<24)))>>40) / (1 << 24); again < keep {
			c.Trains = c.group.total / float32(len(c.group.draws)) / keep
			sample = append(sample, c.Hit)
		}
	}
	return sample
}

func bit(b bool) int {
	if b {
		return 1
	}
	return 0
}

func count(hits []*Hit, test func(*Hit) bool) (n int) {
	for _, h := range hits {
		n += bit(test(h))
	}
	return n
}

// merge adds b to a. Both are in order of time.
func merge(a, b []infer.Hit) []infer.Hit {
	i := len(a) - 1
	a = append(a, b...)
	for j, to := len(b)-1, len(a)-1; j >= 0; to-- {
		if i >= 0 && a[i].At > b[j].At {
			a[to], i = a[i], i-1
		} else {
			a[to], j = b[j], j-1
		}
	}
	return a
}

// trust decides which lost trains took the path that their traces show. Routes move off a dead link,
// so a trace counts only if trains from its rack, and trains for the other, were still being lost after it.
func (p *Pool) trust(hits []*Hit) {
	from, to := map[int32][]api.Instant{}, map[int32][]api.Instant{}
	var traced []*Hit
	for _, h := range hits {
		if h.Whole() && h.Mapped() {
			w := h.Route.Way
			from[w.From], to[w.To] = append(from[w.From], h.At), append(to[w.To], h.At)
			if h.Path != nil {
				traced = append(traced, h)
			}
		}
	}
	goesOn := func(times []api.Instant, t api.Instant) bool {
		i, _ := slices.BinarySearch(times, t)
		return i < len(times) && times[i].Sub(t) <= outlasts
	}
	for _, h := range traced {
		h.trusted = h.trusted || goesOn(from[h.Route.Way.From], h.Path.At) && goesOn(to[h.Route.Way.To], h.Path.At)
	}
}

// follow returns the level of faint hits at each time, where there are enough of them to tell, and otherwise 0.
func (p *Pool) follow(hits []*Hit, most float64) func(api.Instant) float64 {
	slot := func(t api.Instant) int64 { return int64(t) / exposure.Slot.Microseconds() }
	faint := func(h *Hit) bool { return ordinary(h) && h.class == infer.Few }
	if count(hits, faint) < followFrom {
		return func(api.Instant) float64 { return 0 }
	}
	first := slot(hits[0].At)
	levels := make([]float64, slot(hits[len(hits)-1].At)-first+1)
	for _, h := range hits {
		levels[slot(h.At)-first] += float64(bit(faint(h)) * h.Count())
	}
	latest := p.meter.PresumedAt(hits[len(hits)/2].At)
	everywhere := route.Site{Kind: route.Everywhere}
	length := p.crossings(latest) / max(latest.Through(everywhere), 1)
	for i, n := range levels {
		trains := p.meter.Presumed(everywhere, api.Instant((first+int64(i))*exposure.Slot.Microseconds())) * exposure.Slot.Seconds()
		levels[i] = min(n/max(trains, 1), most) / max(length, 1)
	}
	// The hits of the last second or so are still coming in.
	for i := max(len(levels)-4, 1); i < len(levels); i++ {
		levels[i] = max(levels[i], levels[i-1])
	}
	return func(t api.Instant) float64 { return levels[slot(t)-first] }
}
