package finding

import (
	"math"
	"slices"
	"sort"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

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

// A profile is how often a cause gives each shape and each wait.
type profile struct {
	shape [shapes]float64
	wait  [waits]float64
}

var (
	// Queues differ: some take only tails, and some scatter their drops. So these are the most that any gives, and
	// add up to more than 1.
	fullQueue = profile{[shapes]float64{0.2, 0.15, 0.9, 1, 0.9}, [waits]float64{0.1, 0.3, 0.7, 1, 0.5}}

	// A silent fault takes single probes, runs, many at random, or whole trains.
	silentShapes = [...][shapes]float64{
		{0.9, 0.01, 0.08, 0.01, 0.001},
		{0.1, 0.6, 0.1, 0.15, 0.05},
		{0.08, 0.02, 0.85, 0.03, 0.02},
		{0.01, 0.01, 0.01, 0.01, 0.96},
	}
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
func (c *profile) chance(m mark) float64 {
	if m.shape == whole {
		return c.shape[whole]
	}
	usual := silentShapes[0][m.shape] * max(quickPath[m.wait], slowPath[m.wait])
	return (1-m.trickle)*c.shape[m.shape]*c.wait[m.wait] + m.trickle*usual
}

// marksOf returns the marks of the hits, which are in order of time. The port loses trickle single probes a second by
// itself.
func marksOf(hits []*entry, trickle float64) []mark {
	const around, mostTrickle = 2, 0.9
	hits = filter(hits, func(e *entry) bool { return e.Whole() || e.Queue != nil })
	depth := depthOf(hits)
	marks := make([]mark, len(hits))
	for i, e := range hits {
		from, to := max(i-around, 0), min(i+around, len(hits)-1)
		apart := hits[to].At.Sub(hits[from].At).Seconds() / float64(max(to-from, 1))
		marks[i] = mark{at: e.At, shape: shapeOf(e), lost: e.Harmed, sent: e.Sent}
		marks[i].trickle = min(trickle*apart, mostTrickle)
		if m := &marks[i]; !e.Whole() {
			m.wait = waitOf(e, depth)
			m.room = m.wait == quick || m.wait == unclear && waited(e) <= depth/2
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
		full[i+1] = full[i]
		if m.shape == scattered && m.wait != quick && m.wait != unclear {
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

func shapeOf(e *entry) shape {
	switch {
	case e.Whole():
		return whole
	case e.Queue.Runs != 1:
		return scattered
	case e.Queue.Tail:
		return tail
	case e.Harmed == 1:
		return single
	}
	return gap
}

// waited returns how long the queue was when a hit's train lost probes. One that lost its tail may have filled the
// queue itself.
func waited(e *entry) time.Duration {
	if shapeOf(e) == tail {
		return e.Queue.Delay
	}
	return e.Queue.Wait
}

func waitOf(e *entry, depth time.Duration) wait {
	const ranked = 8 // shorter waits are shuffled by the hosts' own delays
	switch q := e.Queue; {
	case waited(e) <= max(depth/3, q.Quiet) || depth == 0 && waited(e) <= api.Held(q.Quiet):
		return quick
	case waited(e) <= api.Held(q.Quiet):
		return unclear
	case q.Shorter+q.Longer == 0 || q.Wait < ranked*q.Quiet:
		return held
	case 2*q.Longer <= q.Shorter:
		return longest
	}
	return ordinary
}

// depthOf returns the median wait of the hits that look like a queue's. It drops only when full, so they all waited
// for about its depth.
func depthOf(hits []*entry) time.Duration {
	var depths []time.Duration
	for _, e := range hits {
		if s := shapeOf(e); (s == tail || s == scattered) && waitOf(e, 0) > ordinary {
			depths = append(depths, waited(e))
		}
	}
	if len(depths) < leastHeld {
		return 0
	}
	slices.Sort(depths)
	return depths[len(depths)/2]
}

// queueLike returns what a queue with these marks may give. One takes single probes only as far as it scatters its
// drops.
func queueLike(marks []mark) profile {
	const prior, least = 3, 0.03
	var n [shapes]float64
	for _, m := range marks {
		n[m.shape]++
	}
	queue := fullQueue
	queue.shape[single] = max(least, queue.shape[single]*(n[scattered]+prior)/(n[scattered]+n[tail]+prior))
	return queue
}

// congested reports whether a full queue explains the marks better than any silent fault does. If for some time a
// share of them is far likelier to be a silent fault's, the port has both, and silent is when that began.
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
			fault, score := profile{shapes, waits}, float64(path)*math.Log(slowPathOdds)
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

// beginning runs a cumulative sum test on the marks' likelihood ratios, for several shares that a fault may have of
// them. It returns when the fault began, or 0. The marks of one moment can all be mistimed together, so they count
// for little.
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
			odds = min(odds*(1-share+share*ratios[i]), most)
			if odds >= silentOdds {
				return began
			}
		}
	}
	return 0
}
