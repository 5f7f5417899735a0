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

const (
	// A storm is sampled down to mostSampled traced hits of each class, and as many others.
	// A finding with fewer than fewOwned hits is no storm, and keeps them all.
	mostSampled, fewOwned = 600, 150
	// A black hole may take all of a pair's trains or none, so wholePerOutage of them say all that there is to say.
	wholePerOutage = 2
	outageGap      = time.Second
	// From followFrom ordinary hits on, the baseline follows their number from moment to moment.
	followFrom = 10_000
	// outlasts is how soon after a trace a black hole must still take trains, for the trace to show the path into it.
	outlasts = 300 * time.Millisecond
)

// Sample returns evidence for the hits, which are in order of time. With untraced, it takes no notice of any trace.
func (p *Pool) Sample(hits []*Hit, untraced bool, most float64, now api.Instant) []infer.Hit {
	if p.now = now; len(hits) == 0 {
		return nil
	}
	if p.Kind == api.Corruption {
		classifyByBit(hits)
	}
	p.trust(hits)
	var busy *spots
	if p.Crowded {
		busy = p.spotsOf(hits, most)
	}
	p.until = max(p.until, hits[len(hits)-1].At)
	p.following = p.follow(hits, most, busy)
	plain := busy == nil && count(hits, func(h *Hit) bool { return h.class == infer.Few && h.Owner == 0 }) > followFrom
	sample := make([]infer.Hit, 0, len(hits))
	chains, gathered := chainsOf(hits), p.gathered(hits[0].At)
	cut := p.nextAfter(hits[len(hits)-1].At) // from then on the sample would have only the trains of a few merged hits
	var crowd []candidate
	for _, h := range hits {
		if h.Withheld = false; !h.Mapped() || h.Mixed {
			continue
		}
		if !h.Unanswered && !p.meter.Counts(h.Route.Dst, h.At) && (h.Pending() || !p.meter.Listening(h.Route.Dst, h.During())) {
			p.await(h)
			continue
		}
		keep := float32(1)
		if busy != nil && h.faint() {
			keep = busy.keep(h)
		}
		if keep < 1 && (h.Follows() || h.Count() == 1 && !kept(draw(h, h.At), keep)) {
			continue
		}
		e := infer.Hit{Route: h.Taken(), At: h.At, Class: h.class, Pending: h.Pending(), Trains: 1, Weight: 1, Patchy: h.Unanswered, Long: h.Long(), Lone: h.Lone, Remembered: h.remembered(), Baseline: float32(p.Baseline(h))}
		e.Weighed, h.sampled = h.sampled == e.Way, e.Way
		if !untraced {
			e.Retrace = h.Retrace
		}
		if h.trusted {
			e.Reached, e.Dark = h.Reached, h.Dark
		}
		if untraced || h.Unanswered { // a visit that no path could save says nothing by the path of its last train
			e.Remembered = false
			e.Route = e.Untraced()
		}
		if e.Retest = h.Retest; keep == 1 && (h.FollowUp > 0 || h.Follows()) {
			probes, ok := chains[h.Tuple].next(h)
			if !ok {
				continue
			}
			e.FollowUp = float32(probes / p.meter.TrainLength(e.Src))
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
			if h.class != infer.Whole && e.At >= cut {
				break
			}
			if h.class == infer.Whole && p.Kind == api.Loss && e.At >= gathered {
				p.changed[secondOf(h.At)], h.Withheld = true, true
				continue
			}
			crowd = append(crowd, candidate{Hit: e, owner: h.Owner, draw: draw(h, e.At), keep: keep})
		}
	}
	slices.SortStableFunc(crowd, func(a, b candidate) int { return cmp.Compare(a.At, b.At) })
	return merge(sample, p.thin(crowd))
}

// A chain is the follow-ups on one five-tuple. Its first few hits show that the path is lossy, and the rest
// say nothing about where, so only those few are kept, with their part of its probes.
type chain struct {
	probes, hits, kept int
}

const keptOfChain = 5

func chainsOf(hits []*Hit) map[api.Tuple]*chain {
	chains := map[api.Tuple]*chain{}
	for _, h := range hits {
		if follows := h.Retest && h.Before == nil; follows || h.FollowUp > 0 {
			c := chains[h.Tuple]
			if c == nil {
				c = &chain{}
				chains[h.Tuple] = c
			}
			c.probes, c.hits = c.probes+h.FollowUp, c.hits+bit(follows)*h.Count()
		}
	}
	return chains
}

// next reports whether a hit of the chain is kept, and returns the probes that are taken to follow it.
func (c *chain) next(h *Hit) (probes float64, ok bool) {
	if h.Retest && h.Before == nil {
		if c.kept++; c.kept > keptOfChain || h.Count() > 1 || c.probes == 0 {
			return 0, false
		}
	}
	if c.hits <= keptOfChain {
		return float64(h.FollowUp), true
	}
	return float64(c.probes) / float64(c.hits) * float64(bit(c.kept < keptOfChain)), true
}

// gathered returns the time up to which the trains that were lost whole have come in. A total loss shows only when it
// ends, or when senders give up waiting, and then at some hosts before others. The first would look like the only victims.
func (p *Pool) gathered(from api.Instant) api.Instant {
	const atFirst, later = 1800 * time.Millisecond, 3300 * time.Millisecond // senders report less and less often
	until := p.now.Add(-lateWhole)
	late := func(w *wholes) bool { return w != nil && 3*w.late > w.all }
	for _, n := range within(p.wholes, interval.Of(from, until)) {
		if w := p.wholes[n]; late(w) && (p.now.Sub(w.firstLate) < atFirst || late(p.wholes[n-2]) && p.now.Sub(w.firstLate) < later) {
			return timeOf(n).From
		}
	}
	return until
}

// await has a hit weighed again, since its receiver's tallies should soon cover it.
func (p *Pool) await(h *Hit) {
	const patience = 10 * time.Second
	if p.now.Sub(h.Arrived) < patience {
		p.changed[secondOf(h.At)] = true
	}
}

// A candidate may get into the sample.
type candidate struct {
	infer.Hit
	owner int
	draw  uint64 // the same each time
	keep  float32
}

func draw(h *Hit, at api.Instant) uint64 {
	return rotation.Mix(uint64(at)<<16 ^ uint64(h.Tuple.SrcPort) ^ uint64(h.Route.Src)<<48)
}

func kept(draw uint64, chance float32) bool { return float32(draw>>40) < chance*(1<<24) }

// thin keeps each hit by chance. The chance does not depend on its path, so the sample is as lopsided as the hits are.
// If the pool is Crowded, the faint hits have their chances already.
func (p *Pool) thin(crowd []candidate) (sample []infer.Hit) {
	if p.Kind == api.Loss {
		thinOutages(crowd)
	}
	owned := map[int]float32{}
	for _, c := range crowd {
		owned[c.owner] += c.keep
	}
	// A weak fault's few faint hits must not be thinned along with a storm's. The others get weights to make up for that.
	faint := func(c *candidate) bool { return c.Class == infer.Few && p.Kind == api.Loss }
	spared := func(c *candidate) bool { return faint(c) && (p.Crowded || c.owner == 0 || owned[c.owner] < fewOwned) }
	var sizes [infer.Classes][2]float32
	for i := range crowd {
		if c := &crowd[i]; !spared(c) {
			sizes[c.Class][bit(c.Traced())] += c.keep
		}
	}
	for i := range crowd {
		c := &crowd[i]
		if !spared(c) {
			c.keep *= min(1, mostSampled*float32(1+3*bit(faint(c)))/sizes[c.Class][bit(c.Traced())])
		}
		if kept(c.draw, c.keep) {
			if c.Trains /= c.keep; faint(c) {
				c.Weight = c.Trains
			}
			sample = append(sample, c.Hit)
		}
	}
	return sample
}

// thinOutages lowers the chances of whole trains, until the typical outage of a pair keeps wholePerOutage of them.
func thinOutages(crowd []candidate) {
	type key struct {
		src, dst      route.EndID
		traced, fully bool
	}
	type outage struct {
		interval.Interval
		hits   []*candidate
		traced bool
	}
	var outages []*outage
	latest := map[key]*outage{}
	for i := range crowd {
		c := &crowd[i]
		if c.Class != infer.Whole {
			continue
		}
		k := key{c.Src, c.Dst, c.Traced(), len(c.Way.Links) < c.Way.Switches}
		if o := latest[k]; o == nil || c.At.Sub(o.Until) > outageGap && !c.Patchy {
			latest[k] = &outage{Interval: interval.At(c.At), traced: c.Traced()}
			outages = append(outages, latest[k])
		}
		latest[k].Until, latest[k].hits = c.At, append(latest[k].hits, c)
	}
	pace := func(o *outage) float32 { return float32(len(o.hits)) / float32(max(o.Length(), outageGap).Seconds()) }
	var paces []float32
	for _, o := range outages {
		if !o.traced {
			paces = append(paces, pace(o))
		}
	}
	slices.Sort(paces)
	for _, o := range outages {
		keep := float32(wholePerOutage)
		if !o.traced && !o.hits[0].Patchy { // a busier pair keeps more, as its exposure is greater too
			keep *= min(pace(o)/paces[len(paces)/2], 2)
		}
		for _, c := range o.hits {
			c.keep = min(1, keep/float32(len(o.hits)))
		}
	}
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
	during := func(times []api.Instant, from api.Instant) int {
		first, _ := slices.BinarySearch(times, from)
		last, _ := slices.BinarySearch(times, from.Add(outlasts)+1)
		return last - first
	}
	goesOn := func(times []api.Instant, h *Hit) bool {
		fewer := 8       // times: another fault's few are no sign that this one goes on
		if h.Dark == 0 { // and it shows nothing wrong itself
			fewer = 2
		}
		return fewer*during(times, h.Path.At) >= during(times, h.At.Add(-outlasts/2))
	}
	for _, h := range traced {
		h.trusted = h.trusted || goesOn(from[h.Route.Way.From], h) && goesOn(to[h.Route.Way.To], h)
	}
}

// follow returns the level of faint hits at each time, where there are enough of them to tell, and otherwise nil.
func (p *Pool) follow(hits []*Hit, most float64, busy *spots) *levels {
	faint := func(h *Hit) bool { return ordinary(h) && h.class == infer.Few && (busy == nil || !busy.holds(h)) }
	if n := count(hits, faint); p.omitted == nil && n < followFrom && (busy == nil || n < screenFrom) {
		return nil
	}
	first := slotOf(hits[0].At)
	bySlot := make([]float64, slotOf(hits[len(hits)-1].At)-first+1)
	for _, h := range hits {
		bySlot[slotOf(h.At)-first] += float64(bit(faint(h)) * h.Count())
	}
	latest := p.meter.PresumedAt(hits[len(hits)/2].At)
	length := p.crossings(latest) / max(latest.Trains(), 1)
	for i, n := range bySlot {
		trains := p.meter.PresumedAt(api.Instant((first+int64(i))*exposure.Slot.Microseconds())).Trains() * exposure.Slot.Seconds()
		bySlot[i] = min((n+p.omitted[first+int64(i)])/max(trains, 1), most) / max(length, 1)
	}
	// The hits of the last second or so are still coming in.
	for i := max(len(bySlot)-4, 1); i < len(bySlot); i++ {
		bySlot[i] = max(bySlot[i], bySlot[i-1])
	}
	return &levels{first, bySlot}
}
