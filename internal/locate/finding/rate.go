package finding

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
)

// A sample is what one decision counted at a fault's place.
type sample struct {
	during interval.Interval
	counts
}

func (s sample) join(o sample) sample { return sample{s.during.Join(o.during), s.plus(o.counts, 1)} }

// counts are of all the traffic that a fault picks. To grade by the worst-hit traffic, keep them for each kind.
type counts struct {
	trains, probes float64 // that crossed the place
	hits, sent     float64 // the trains of those that were harmed, and their probes
	harmed         float64 // probes
	background     float64 // the hits that the rest of their paths would have given anyway
	seconds        float64
}

func (c counts) plus(o counts, weight float64) counts {
	return counts{
		c.trains + weight*o.trains, c.probes + weight*o.probes, c.hits + weight*o.hits, c.sent + weight*o.sent,
		c.harmed + weight*o.harmed, c.background + weight*o.background, c.seconds + weight*o.seconds,
	}
}

func (c counts) loss() float64 { return c.harmed / c.probes }

// differs reports whether two counts are of rates too far apart to be one fault's at one strength.
func (c counts) differs(o counts) bool {
	const factor, sigmas = 1.5, 2.5
	apart := math.Abs(math.Log(c.loss() / o.loss()))
	return apart > math.Log(factor)+sigmas*math.Sqrt(1/c.hits+1/o.hits)
}

// A rate is a fault's strength since that last changed. It is a part of the checkpoint.
type rate struct {
	PerProbe, Low, High float64 // the last two are a 95% range
	PerTrain            float64
	// PerSecond are the trains that it harms while its place gets no extra probes, and Usual those that the
	// background does on the same paths.
	PerSecond, Usual float64
	Hits, Seconds    float64 // that it rests on
	During           interval.Interval
}

// measure takes a decision's counts into its finding's rate. They replace the earlier ones for the same time.
func (b *Book) measure(c *cause, fault *place.Fault) {
	from := fault.During.From
	c.samples = slices.DeleteFunc(c.samples, func(s sample) bool {
		return s.during.From >= from || from.Sub(s.during.Until) > recentFor
	})
	if last := len(c.samples) - 1; last >= 0 && c.samples[last].during.Until > from {
		s := c.samples[last]
		before := interval.Of(s.during.From, from)
		c.samples[last] = sample{before, counts{}.plus(s.counts, float64(before.Length())/float64(s.during.Length()))}
	}
	c.samples = append(c.samples, sample{fault.During, b.countsOf(fault)})
	c.strength = latestStrength(c.samples)

	// The rate is that of the strongest of the latest causes, together with the others that were as strong.
	f := c.finding
	latest := slices.MaxFunc(f.causes, func(c, d *cause) int {
		return cmp.Compare(c.strength.during.From, d.strength.during.From)
	})
	for _, other := range f.causes {
		if other.during.Holds(latest.strength.during.Middle()) && other.strength.loss() > latest.strength.loss() {
			latest = other
		}
	}
	sum := latest.strength
	for _, other := range f.causes {
		if other != latest && !other.strength.differs(latest.strength.counts) {
			sum = sum.join(other.strength)
		}
	}
	f.rate = rateOf(sum)
	if c.routine == 0 {
		c.routine = b.routineProbes(fault)
	}
	if scale := latest.routine * sum.seconds / sum.probes; scale > 0 && scale < 1 {
		f.rate.PerSecond, f.rate.Usual = scale*f.rate.PerSecond, scale*f.rate.Usual
	}
}

// remeasure counts a named link's own rows, if its finding has got hits since the decision that gave its rate.
// A first rate rests on a few hits, and after a failover no other decision need come.
func (b *Book) remeasure(f *finding) {
	during := f.brief.during
	if !f.namesLossyLink() || f.where.Picks != place.All || during.Until <= f.rate.During.Until {
		return
	}
	l := f.where.Links[0]
	seen := place.Fault{Kind: f.kind, Site: place.Site{Link: l}, During: during}
	for _, r := range b.fleet.Rows.Across(nil, l, during) {
		trains, probes := r.Trains(during)
		if probes > 0 && slices.Contains(r.Path.Certain, l) {
			seen.Trains, seen.Probes = seen.Trains+trains, seen.Probes+probes
			seen.Hits = append(seen.Hits, filter(r.Hits, func(h *row.Hit) bool { return b.owner(h) == f })...)
		}
	}
	if float64(len(seen.Hits)) > f.rate.Hits {
		routine := f.rate
		f.rate = rateOf(sample{during, b.countsOf(&seen)})
		f.rate.PerSecond, f.rate.Usual = routine.PerSecond, routine.Usual
	}
}

// routineProbes returns the mapped probes a second that crossed a fault's site before any were added because of it.
func (b *Book) routineProbes(fault *place.Fault) (sum float64) {
	before := interval.Of(fault.During.From.Add(-time.Second), fault.During.From)
	for _, l := range fault.Site.Links(b.topology) {
		for _, r := range b.fleet.Rows.Across(nil, l, before) {
			_, probes := r.Trains(before)
			sum += r.Path.Chance(l) * probes
		}
	}
	return sum
}

func (b *Book) countsOf(fault *place.Fault) counts {
	const some = 32
	c := counts{seconds: (fault.During.Length() + interval.Grain).Seconds()}
	// A few whole trains among faint hits are another fault's, and their probes would swamp the rate.
	hits := filter(fault.Hits, func(h *row.Hit) bool { return !h.Whole() })
	if 4*len(hits) < 3*len(fault.Hits) {
		hits = fault.Hits
	}
	for _, h := range hits {
		c.hits, c.sent, c.harmed = c.hits+float64(max(h.Trains, 1)), c.sent+float64(h.Sent), c.harmed+float64(h.Harmed)
	}
	c.hits, c.harmed = max(c.hits, 1), max(c.harmed, 1)
	c.sent = max(c.sent, c.harmed)
	// Its time runs from hit to hit, which leaves out a gap on either side.
	edges := 1 + 1/c.hits
	c.trains, c.probes = max(edges*fault.Trains, c.hits), max(edges*fault.Probes, c.sent)
	if fault.Kind != api.Loss {
		return c
	}
	hits = spread(hits, some)
	for _, h := range hits {
		for l, chance := range h.Path.Links {
			if l != fault.Site.Link {
				c.background += chance * b.fleet.Baseline(l) * c.probes / float64(len(hits))
			}
		}
	}
	return c
}

// latestStrength sums up the samples since the fault's rate last changed.
func latestStrength(samples []sample) sample {
	var before counts
	for _, s := range samples {
		before = before.plus(s.counts, 1)
	}
	sum := sample{during: samples[len(samples)-1].during}
	for _, s := range slices.Backward(samples) {
		sum, before = sum.join(s), before.plus(s.counts, -1)
		if before.hits >= 1 && sum.differs(before) {
			break
		}
	}
	return sum
}

func rateOf(c sample) rate {
	const (
		// These are standard deviations, as shares: of the trains that crossed, and of the background.
		exposureError, backgroundError = 0.1, 0.6
		// A fault is dense if it takes this share of the probes of this share of the trains.
		denseProbes, denseTrains = 0.1, 0.6
	)
	own := max(c.hits-c.background, c.hits/4)
	r := rate{
		PerProbe: c.harmed / c.probes * own / c.hits, PerTrain: own / c.trains,
		PerSecond: own / c.seconds, Usual: c.background / c.seconds, Hits: own, Seconds: c.seconds, During: c.during,
	}
	if share := c.harmed / c.sent; share >= denseProbes && r.PerTrain >= denseTrains {
		r.PerProbe = share // the trains themselves tell the rate
	}
	doubt := backgroundError * min(c.background/own, 2)
	sigma := math.Sqrt(c.hits/(own*own) + exposureError*exposureError + doubt*doubt)
	r.Low, r.High = r.PerProbe*math.Exp(-2*sigma), min(r.PerProbe*math.Exp(2*sigma), 1)
	return r
}

// reach returns how long before a fault's other hits a lone one is likelier its own than the background's.
func (r *rate) reach() time.Duration {
	const mostGaps = 8
	if r.PerSecond == 0 {
		return 0
	}
	gaps := min(math.Log1p(r.PerSecond/max(r.Usual, 1e-9)), mostGaps)
	return min(seconds(gaps/r.PerSecond), floorTime)
}

func seconds(s float64) time.Duration { return time.Duration(min(s, 1e6) * float64(time.Second)) }
