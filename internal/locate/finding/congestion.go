package finding

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/place"
)

// weighQueue decides whether a finding's losses are a full queue's, and pages if a silent fault has come beside that.
func (b *Book) weighQueue(f *finding) {
	// Hits that are not the queue's may be the first of a fault elsewhere on their way, which gets this long to show.
	const doubtFor = 3 * time.Second
	if len(f.causes) == 0 && f.queueShown {
		return // only a decision can show another fault there
	}
	hits := b.surest(f, filter(f.tidy(), func(e *entry) bool { return e.final }))
	// Beside a queue, single losses at under half of the critical rate do not page.
	trickle := 2*f.rate.Usual + b.critical/2*b.load(f)*place.MeanTrain
	queue, silent := congested(marksOf(b.pastQueues(f, hits), trickle))
	switch {
	case steady(hits) || f.beyondQueue(hits):
		f.congested, f.doubted = false, 0
	case queue:
		f.congested, f.doubted = true, 0
	case !f.congested || f.queueShown && silent == 0: // once it is shown, it takes a silent fault to change that
		f.doubted = 0
	case f.doubted == 0 || b.now.Sub(f.doubted) < doubtFor:
		f.doubted = cmp.Or(f.doubted, b.now)
	default:
		f.congested, f.critical, f.doubted = false, silent != 0, 0
		if f.queueShown { // otherwise it only looked like a queue at first
			f.rise = silent
		}
	}
	// The first moments of a silent fault can look like a queue.
	if age := b.now.Sub(f.lostAt); f.congested && f.doubted == 0 && age >= shortlistWait {
		share, _ := steadiness(hits)
		f.queueShown = f.queueShown || share <= 0.5 || age >= 3*shortlistWait
	}
}

// pastQueues leaves out the hits that may have met a busier queue elsewhere. They say nothing of f's place.
func (b *Book) pastQueues(f *finding, hits []*entry) []*entry {
	return filter(hits, func(e *entry) bool {
		return !slices.ContainsFunc(b.along(&e.Path), func(other *finding) bool {
			return other.congested && other.brief.trains > f.brief.trains && other.span(time.Second).Holds(e.At) &&
				len(shared(other.where.Links, f.where.Links)) == 0
		})
	})
}

// beyondQueue reports whether a place lost more than a queue does: nearly all trains whole, or for a second a quarter
// of its probes, from most trains. Senders back off long before that, so it pages whatever the delay.
func (f *finding) beyondQueue(hits []*entry) bool {
	const (
		loss, most = 0.25, 0.7
		nearly     = 0.8  // of that loss, which few trains of 128 fall short of by chance
		luck       = 0.08 // that a queue's worst second adds to its mean loss
	)
	r := &f.rate
	if 10*f.brief.whole > 9*f.brief.trains {
		return true
	}
	if r.Seconds < 1 || r.PerProbe < loss || r.PerTrain < most {
		return false
	}
	// The rate may be that of the harmed trains alone. A queue spares others, and takes little from many.
	hits = filter(hits, func(e *entry) bool { return r.During.Holds(e.At) })
	heavy := count(hits, func(e *entry) bool { return float64(e.Harmed) >= nearly*loss*float64(e.Sent) })
	return r.PerTrain*float64(heavy) > most*float64(len(hits)) ||
		r.PerTrain*r.PerProbe >= loss+luck/math.Sqrt(r.Seconds)
}

// steadiness returns the share of the trains with scattered losses that lost alike, but for chance, and its standard
// error. A queue drops what exceeds the line's rate, which keeps changing, so under half of its trains agree. The
// hits are in order of time.
func steadiness(hits []*entry) (share, sigma float64) {
	hits = filter(hits, func(e *entry) bool { return e.Queue != nil && shapeOf(e) == scattered })
	if len(hits) == 0 {
		return 0, 0
	}
	shares := make([]float64, len(hits))
	for i, e := range hits {
		shares[i] = float64(e.Harmed) / float64(e.Sent)
	}
	slices.Sort(shares)
	median, n := shares[len(shares)/2], float64(len(hits))
	agree := float64(count(hits, func(e *entry) bool {
		due := median * float64(e.Sent)
		return math.Abs(float64(e.Harmed)-due) <= 2*math.Sqrt(due*(1-median))
	}))
	// The trains of one moment agree at a queue too, so each moment is one toss of a coin.
	variance := 0.0
	for first, i := 0, 1; i <= len(hits); i++ {
		if i == len(hits) || hits[i].At.Sub(hits[first].At) > interval.Grain {
			variance, first = variance+float64((i-first)*(i-first))/4, i
		}
	}
	return agree / n, math.Sqrt(variance) / n
}

// steady reports whether each probe was lost by one fixed chance. That pages whatever the delay, which a busy host or
// a slow path gives too.
func steady(hits []*entry) bool {
	const most, sigmas = 2. / 3, 2.5
	share, sigma := steadiness(hits)
	return share > max(most, 0.5+sigmas*sigma)
}
