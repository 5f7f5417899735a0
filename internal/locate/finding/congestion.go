package finding

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
)

// outage reports whether a site lost more than a queue does: a quarter of its probes, from most of the trains that crossed it, for a second.
// Senders back off long before that, so it pages whatever the delay.
func (e *estimate) outage(hits []*pool.Hit, crossed float64) bool {
	const (
		loss, most = 0.25, 0.7
		nearly     = 0.8  // of that loss, which few trains of 128 fall short of by chance
		luck       = 0.08 // that a queue's worst second adds to its mean loss
	)
	if e.during.Length() < time.Second || e.perProbe < loss || e.n < most*crossed {
		return false
	}
	// The rate may be that of the harmed trains alone. A queue spares others, and takes little from many.
	harmed := min(e.n/crossed, 1)
	hits = filter(hits, func(h *pool.Hit) bool { return e.during.Holds(h.At) })
	heavy := count(hits, func(h *pool.Hit) bool { return float64(h.Harmed) >= nearly*loss*float64(h.Sent) })
	return e.n*float64(heavy) >= most*crossed*float64(len(hits)) || harmed*e.perProbe >= loss+luck/math.Sqrt(e.during.Length().Seconds())
}

// swallows reports whether nearly all trains were lost whole. The few others then show no queue, however late they were.
func (t *tally) swallows() bool { return 10*t.whole > 9*t.trains }

// doubtFor is how long a congested port waits to page for hits that are not its queue's. They may be the first of a fault elsewhere on their way.
const doubtFor = 3 * time.Second

// weighQueue decides whether a finding's losses are a full queue's, and pages if a silent fault has come beside that.
func (t *Tracker) weighQueue(f *finding, now api.Instant) {
	// Beside a queue, single losses at under half of the critical rate do not page.
	trickle := 2*f.usual + t.Critical/2*f.probeRate()
	hits := t.pastOthers(f)
	is, silent := congested(marksOf(hits, trickle))
	if f.queuedElsewhere = f.Published == "" && !is && 5*len(hits) < len(f.hits); f.queuedElsewhere {
		f.queuedElsewhere, _ = congested(marksOf(f.hits, trickle))
	}
	if t.losesWhileEmpty(f) {
		f.congested, f.queuedElsewhere, f.doubted = false, false, 0
		return
	}
	// Once it has been saved as congestion, it takes a silent fault to change that.
	saved := f.shown != nil && f.shown.Kind == api.Congestion
	if is = is || f.queuedElsewhere; is || !f.congested || saved && silent == 0 {
		f.congested, f.doubted = is || f.congested, 0
		return
	}
	if f.doubted = cmp.Or(f.doubted, now); now.Sub(f.doubted) >= doubtFor {
		if f.congested, f.critical, f.doubted = false, silent != 0, 0; saved { // otherwise it only looked like a queue at first
			f.surge = silent
		}
	}
}

// pastOthers returns f's hits, but for those that may have met a busier queue or a dense fault elsewhere. They say nothing of f's place.
func (t *Tracker) pastOthers(f *finding) []*pool.Hit {
	const dense = 0.5 // of its trains
	hits := f.recountHits()
	few := func(h *pool.Hit) bool { return h.Class() == infer.Few }
	for _, g := range t.all {
		if g == f || g.kind != api.Loss || g.Published == api.Withdrawn || !g.recount().during.Widen(time.Second).Meets(f.total.during) {
			continue
		}
		queue, during := g.congested && g.total.trains > f.total.trains, g.total.during.Widen(time.Second)
		met := func(h *pool.Hit) bool { return h.Mapped() && during.Holds(h.At) && t.crosses(&g.place, h.Taken()) > 0 }
		switch shared := g.overlaps(&f.place); {
		case queue && !shared:
			hits = filter(hits, func(h *pool.Hit) bool { return !met(h) })
		case queue && 2*count(hits, few) > len(hits), // the search has set its faint losses apart from the queue's
			!shared && !g.congested && g.perTrain >= dense && !g.total.hole():
			hits = filter(hits, func(h *pool.Hit) bool { return few(h) || !met(h) })
		}
	}
	return hits
}

// steadiness returns the share of the trains with scattered losses that lost alike, but for chance, and its standard error.
// A queue drops what exceeds the line's rate, which keeps changing, so under half of its trains agree. The hits are in order of time.
func steadiness(hits []*pool.Hit) (share, sigma float64) {
	hits = filter(mostlySure(hits), func(h *pool.Hit) bool { return h.Queue != nil && shapeOf(h) == scattered })
	if len(hits) == 0 {
		return 0, 0
	}
	shares := make([]float64, len(hits))
	for i, h := range hits {
		shares[i] = float64(h.Harmed) / float64(h.Sent)
	}
	slices.Sort(shares)
	median, n := shares[len(shares)/2], float64(len(hits))
	agree := float64(count(hits, func(h *pool.Hit) bool {
		due := median * float64(h.Sent)
		return math.Abs(float64(h.Harmed)-due) <= 2*math.Sqrt(due*(1-median))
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

// steady reports whether each probe was lost by one fixed chance. That pages whatever the delay, which a busy host or a slow path gives too.
func steady(hits []*pool.Hit) bool {
	const most, sigmas = 2. / 3, 2.5
	share, sigma := steadiness(hits)
	return share > max(most, 0.5+sigmas*sigma)
}

// queueShown reports whether a finding has looked like congestion for long enough to be saved as that.
// The first moments of a silent fault can look like a queue.
func (f *finding) queueShown(now api.Instant) bool {
	const longest = 6 * time.Second
	if f.doubted != 0 || f.queuedElsewhere {
		return false
	}
	if age := now.Sub(f.since); age < shortlistWait || age >= longest {
		return age >= longest
	}
	share, _ := steadiness(f.hits)
	return share <= 0.5
}

// A shape is where in its train a hit's probes were lost.
type shape int

const (
	single    shape = iota // one probe, but not the last
	gap                    // one run, after which probes got through again
	scattered              // several runs
	tail                   // one run to the end
	whole
	shapes
)

// A wait is what a hit's survivors met.
type wait int

const (
	quick    wait = iota // no queue, or one that was far from full
	ordinary             // they were held up, but no more than clean trains
	longest              // they were held up more than clean trains
	held                 // they were held up, and cannot be ranked among clean trains
	unclear              // the queue is too shallow to show beside the hosts' own delays
	waits
)

// A cause is how often it gives each shape and each wait.
type cause struct {
	shape [shapes]float64
	wait  [waits]float64
}

var (
	// Queues differ: some take only tails, and some scatter their drops. So these are the most that any gives, and add up to more than 1.
	fullQueue = cause{[shapes]float64{0.2, 0.15, 0.9, 1, 0.9}, [waits]float64{0.1, 0.3, 0.7, 1, 0.5}}

	// A silent fault takes single probes, runs, many at random, or whole trains.
	silentShapes = [...][shapes]float64{{0.9, 0.01, 0.08, 0.01, 0.001}, {0.1, 0.6, 0.1, 0.15, 0.05}, {0.08, 0.02, 0.85, 0.03, 0.02}, {0.01, 0.01, 0.01, 0.01, 0.96}}
	// Its losses owe nothing to the wait, whether its path is quick or slow.
	quickPath, slowPath = [waits]float64{0.85, 0.1, 0.05, 0.15, 0.5}, [waits]float64{0.05, 0.6, 0.35, 0.95, 0.2}
)

const (
	// slowPathOdds are those of a slow path with no queue, before any evidence.
	slowPathOdds = 0.01
	// silentOdds show a silent fault beside a queue. A queue alone reaches them less than once in so many hits.
	silentOdds = 100_000
	// leastHeld hits must have been held up before a queue is thought of.
	leastHeld = 3
)

// A mark is what one hit says of its cause.
type mark struct {
	at api.Instant
	shape
	wait
	trickle    float64 // the chance that it is one of the port's usual single losses
	lost, sent int
	room       bool // the queue was at most half full
}

// chance returns how likely the cause is to give a mark, unless the trickle did.
func (c *cause) chance(m mark) float64 {
	if m.shape == whole {
		return c.shape[whole]
	}
	usual := silentShapes[0][m.shape] * max(quickPath[m.wait], slowPath[m.wait])
	return (1-m.trickle)*c.shape[m.shape]*c.wait[m.wait] + m.trickle*usual
}

// marksOf returns the marks of the hits, which are in order of time. The port loses trickle single probes a second by itself.
func marksOf(hits []*pool.Hit, trickle float64) []mark {
	const around, mostTrickle = 2, 0.9
	hits = mostlySure(filter(hits, func(h *pool.Hit) bool { return !h.Retest && (h.Whole() || h.Queue != nil) }))
	depth := depthOf(hits)
	marks := make([]mark, len(hits))
	for i, h := range hits {
		from, to := max(i-around, 0), min(i+around, len(hits)-1)
		apart := hits[to].At.Sub(hits[from].At).Seconds() / float64(max(to-from, 1))
		marks[i] = mark{at: h.At, shape: shapeOf(h), trickle: min(trickle*apart, mostTrickle), lost: h.Harmed, sent: h.Sent}
		if m := &marks[i]; !h.Whole() {
			m.wait = waitOf(h, depth)
			m.room = m.wait == quick || m.wait == unclear && waited(h) <= depth/2
		}
	}
	doubtQuick(marks)
	return marks
}

// doubtQuick makes a short wait unclear where a queue kept overflowing, and held up most trains of the same instant.
// Waits are taken against a pair's quickest recent probes, and those have then stood in the queue too.
func doubtQuick(marks []mark) {
	const instant, around = interval.Grain / 4, 2 * interval.Grain
	full := make([]int, len(marks)+1) // how many marks before each were held up
	for i, m := range marks {
		if full[i+1] = full[i]; m.shape == scattered && m.wait != quick && m.wait != unclear {
			full[i+1]++
		}
	}
	for i := range marks {
		m := &marks[i]
		if m.shape != scattered || !m.room {
			continue
		}
		index := func(d time.Duration) int {
			return sort.Search(len(marks), func(k int) bool { return marks[k].at >= m.at.Add(d) })
		}
		from, to := index(-instant), index(instant)
		if 2*(full[to]-full[from]) >= to-from && full[index(-around)] < full[from] && full[to] < full[index(around)] {
			m.wait, m.room = unclear, false
		}
	}
}

func shapeOf(h *pool.Hit) shape {
	const jumboOver = 1500
	switch {
	case h.Whole():
		return whole
	case h.Harmed == 1 && h.Size > jumboOver: // its train is so short that chance often takes the last
		return single
	case h.Queue.Runs != 1:
		return scattered
	case h.Queue.Tail:
		return tail
	case h.Harmed == 1:
		return single
	}
	return gap
}

// waited returns how long the queue was when a hit's train lost probes. One that lost its tail may have filled the queue itself.
func waited(h *pool.Hit) time.Duration {
	if shapeOf(h) == tail {
		return h.Queue.Delay
	}
	return h.Queue.Wait
}

func waitOf(h *pool.Hit, depth time.Duration) wait {
	const ranked = 8 // shorter waits are shuffled by the hosts' own delays
	switch q := h.Queue; {
	case waited(h) <= max(depth/3, q.Quiet) || depth == 0 && waited(h) <= api.Held(q.Quiet):
		return quick
	case waited(h) <= api.Held(q.Quiet):
		return unclear
	case q.Shorter+q.Longer == 0 || q.Wait < ranked*q.Quiet:
		return held
	case 2*q.Longer <= q.Shorter:
		return longest
	}
	return ordinary
}

// depthOf returns the median wait of the hits that look like a queue's. It drops only when full, so they all waited for about its depth.
func depthOf(hits []*pool.Hit) time.Duration {
	var depths []time.Duration
	for _, h := range hits {
		if s := shapeOf(h); (s == tail || s == scattered) && waitOf(h, 0) > ordinary {
			depths = append(depths, waited(h))
		}
	}
	if len(depths) < leastHeld {
		return 0
	}
	slices.Sort(depths)
	return depths[len(depths)/2]
}

// queueLike returns what a queue with these marks may give. One takes single probes only as far as it scatters its drops.
func queueLike(marks []mark) cause {
	const prior, least = 3, 0.03
	var n [shapes]float64
	for _, m := range marks {
		n[m.shape]++
	}
	queue := fullQueue
	queue.shape[single] = max(least, queue.shape[single]*(n[scattered]+prior)/(n[scattered]+n[tail]+prior))
	return queue
}

// congested reports whether a full queue explains the marks better than any silent fault does.
// If for some time a share of them is far likelier to be a silent fault's, the port has both, and silent is when that began.
func congested(marks []mark) (is bool, silent api.Instant) {
	queued := 0
	for _, m := range marks {
		if m.wait != quick && m.wait != unclear && m.shape != single {
			queued++
		}
	}
	is = queued >= leastHeld
	silent = burstsBegan(marks)
	queue, ratios := queueLike(marks), make([]float64, len(marks))
	for _, shapes := range silentShapes {
		for path, waits := range [...][waits]float64{quickPath, slowPath} {
			fault, score := cause{shapes, waits}, float64(path)*math.Log(slowPathOdds)
			for i, m := range marks {
				ratios[i] = fault.chance(m) / queue.chance(m)
				score += math.Log(ratios[i])
			}
			is = is && score < 0
			if at := beginning(marks, ratios); at != 0 && (silent == 0 || at < silent) {
				silent = at
			}
		}
	}
	return is && silent == 0, silent
}

// beginning runs a cumulative sum test on the marks' likelihood ratios, for several shares that a fault may have of them.
// It returns when the fault began, or 0. The marks of one moment can all be mistimed together, so they count for little.
func beginning(marks []mark, ratios []float64) api.Instant {
	const mostAtOnce = 20
	for _, share := range [...]float64{0.9, 0.4, 0.1} {
		var began, moment api.Instant
		odds, most := 1.0, 0.0
		for i, m := range marks {
			if odds <= 1 {
				odds, began = 1, m.at
			}
			if m.at.Sub(moment) > interval.Grain {
				moment, most = m.at, mostAtOnce*odds
			}
			if odds = min(odds*(1-share+share*ratios[i]), most); odds >= silentOdds {
				return began
			}
		}
	}
	return 0
}
