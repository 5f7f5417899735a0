package finding

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/rate"
	"dropsight/internal/locate/route"
)

// A finding is graded by its verdicts, each of which covers some part of its time. The rates that it publishes are
// counted here, second by second. A fault that is too brief or too faint for that publishes its verdict's rate.

const (
	// A second is counted once it is countedAfter old, since its reports are in by then.
	countedAfter = 3 * time.Second
	// It is counted again until it is recountedFor old, since its hits may still come or go.
	recountedFor = 45 * time.Second
	// Every countEvery, the seconds of the last weighedFor are counted. Older ones wait for a new version.
	countEvery = 2 * time.Second
	// A rate that differs from the published one by newsFactor is published at once.
	newsFactor = 2
)

// counts is what a finding's rates are worked out from.
type counts struct {
	earlier rate.Count                 // the harmed time before from
	from    api.Instant                // the start of the first of seconds
	seconds []rate.Count               // the last ends before the finding's last hit
	at      api.Instant                // of the latest count
	shared  map[api.Instant]rate.Count // by second; see shareHarm

	present, mean rate.Count
	peak          float64 // of the phases that have a second in earlier
	recentPeak    float64 // of those in seconds
}

// savedCounts is the part of counts that a new leader takes over.
type savedCounts struct {
	Present, Mean rate.Count
	Peak          float64
	Until         api.Instant
}

func (c *counts) saved() savedCounts {
	return savedCounts{c.present, c.mean, max(c.peak, c.recentPeak), c.start(len(c.seconds))}
}

func (s savedCounts) restored() counts {
	return counts{earlier: s.Mean, from: s.Until, present: s.Present, mean: s.Mean, peak: s.Peak}
}

func (c *counts) start(second int) api.Instant {
	return c.from.Add(time.Duration(second) * time.Second)
}

// secondsBefore returns how many whole seconds lie between from and a time.
func (c *counts) secondsBefore(at api.Instant) int { return max(int(at.Sub(c.from)/time.Second), 0) }

// countable reports whether a finding's hits can be set against the probes that cross its place.
// A total loss diverts those, and a queue drops in bursts of far less than a second.
func (t *Tracker) countable(f *finding) bool {
	const total = 0.9
	partial := !f.recount().hole() && f.perProbe < total
	hasHits := !f.early && !f.settled
	return t.Meter != nil && len(f.sites) > 0 && f.kind != api.Delay && hasHits && !f.congested && partial
}

// followRate keeps an open finding's counts up to date, and has it published as soon as its rate changes.
func (t *Tracker) followRate(f *finding, now api.Instant) {
	if f.Published != api.Open || now.Sub(f.counts.at) < countEvery || !t.countable(f) {
		return
	}
	t.countSince(f, now.Add(-weighedFor), now)
	present := f.ofWorstHit(t.rateOf(f, api.Open))
	rose := present.Rate > newsFactor*f.shown.LossRate && present.Low > f.shown.LossRateHigh
	fell := newsFactor*present.Rate < f.shown.LossRate && present.High < f.shown.LossRateLow
	f.Urgent = f.Urgent || f.counts.mean.Measured() && (rose || fell)
}

// describeRates gives a version its rates.
func (t *Tracker) describeRates(out *api.Finding, f *finding, now api.Instant) {
	if t.countable(f) {
		t.countSince(f, now.Add(-recountedFor), now)
	}
	ofAll := t.rateOf(f, out.State)
	shown := f.ofWorstHit(ofAll)
	out.LossRate, out.LossRateLow, out.LossRateHigh = shown.Rate, shown.Low, shown.High
	if f.total.hole() {
		f.counts.peak = max(f.counts.peak, ofAll.Rate)
	}
	peak := max(f.counts.peak, f.counts.recentPeak) * cmp.Or(f.worst.Factor, 1)
	out.LossRatePeak = min(max(peak, shown.Rate), 1)
}

// rateOf returns the share of all probes that a finding harms at present or, once it is closed, that it did on average.
func (t *Tracker) rateOf(f *finding, state api.State) rate.Range {
	switch c := &f.counts; {
	case !c.mean.Measured() || !t.countable(f):
		return f.verdictRate()
	case state == api.Open && c.present.Probes > 0:
		return c.present.Range()
	default:
		return c.mean.Range()
	}
}

func (e *estimate) verdictRate() rate.Range {
	return rate.Range{Rate: e.perProbe, Low: e.low, High: e.high}
}

// ofWorstHit turns a rate of all probes into that of the worst-hit traffic.
func (f *finding) ofWorstHit(all rate.Range) rate.Range {
	w := f.worst
	if w.Tested > all.Rate {
		factor := math.Exp(2 * w.Spread)
		return rate.Range{Rate: w.Tested, Low: w.Tested / factor, High: min(w.Tested*factor, 1)}
	}
	if w.Factor == 0 || all.Low == 0 {
		return all
	}
	worst := min(all.Rate*w.Factor, 1)
	widen := func(ratio float64) float64 { return math.Exp(math.Hypot(math.Log(ratio), 2*w.Spread)) }
	return rate.Range{Rate: worst, Low: worst / widen(all.Rate/all.Low), High: min(worst*widen(all.High/all.Rate), 1)}
}

// countSince counts a finding's new seconds, and those from a time on again.
func (t *Tracker) countSince(f *finding, since, now api.Instant) {
	c, harm := &f.counts, f.recount().during
	c.at = now
	if oldest := now.Add(-recountedFor); c.start(len(c.seconds)) < oldest {
		*c = c.saved().restored()
		// Harm that was shared before now may have gone to other findings.
		c.from, c.at = max(c.from, wholeSecond(max(t.began(f), oldest)).Add(time.Second), t.sharedUntil), now
	}
	t.shareHarm(now)
	maps.DeleteFunc(c.shared, func(second api.Instant, _ rate.Count) bool { return second < c.from })
	first := min(c.secondsBefore(since), len(c.seconds))
	end := c.secondsBefore(min(harm.Until, t.sharedUntil))
	first = min(first, end)
	c.seconds = append(c.seconds[:first], make([]rate.Count, end-first)...)
	t.countSeconds(f, first)
	if end == 0 {
		return
	}

	leaveOutLulls(c.seconds, f.quietToClose())
	phases := rate.Phases(slices.DeleteFunc(slices.Clone(c.seconds), func(s rate.Count) bool { return s.Probes == 0 }))
	c.mean, c.recentPeak = rate.Sum(c.earlier, rate.Sum(phases...)), 0
	for _, phase := range phases {
		if phase.Measured() {
			c.recentPeak = max(c.recentPeak, phase.Range().Rate)
		}
	}
	// A few hits say less than the mean does, unless they contradict it.
	c.present = phases[len(phases)-1]
	if c.present.Probes == 0 || !c.present.Measured() && c.present.Range().High >= c.mean.Range().Rate {
		c.present = c.mean
	}

	if old := min(c.secondsBefore(now.Add(-recountedFor)), end); old > 0 {
		c.earlier, c.peak = rate.Sum(c.earlier, rate.Sum(c.seconds[:old]...)), max(c.peak, c.recentPeak)
		c.from, c.seconds = c.start(old), slices.Delete(c.seconds, 0, old)
	}
}

// countSeconds fills in a finding's seconds from the given one on.
func (t *Tracker) countSeconds(f *finding, first int) {
	c := &f.counts
	from, until := c.start(first), c.start(len(c.seconds))
	hits := t.routineHits(f, interval.Of(from.Add(-countedAfter), until)) // merged trains go by the time of the first
	length, share := t.trainLength(hits), t.leastShare(f)
	for k := first; k < len(c.seconds); k++ {
		probed := rate.Count{Seconds: 1, Probes: length * t.trainsIn(f, c.start(k)), Background: f.background()}
		probed.Diverted = probed.Probes * (1/share - 1)
		c.seconds[k] = rate.Sum(probed, c.shared[c.start(k)])
	}
	for _, h := range hits {
		if h.Shared {
			continue
		}
		eachSecond(h, 1, true, func(second api.Instant, part rate.Count) {
			if k := c.secondsBefore(second); from <= second && second < until {
				c.seconds[k] = rate.Sum(c.seconds[k], part)
			}
		})
	}
}

// routineHits returns those of a finding's hits in some time that count towards its rate. The Meter knows only of
// routine trains, to receivers that have told of that time. A queue or a brief outage on the way is not the fault's.
func (t *Tracker) routineHits(f *finding, v interval.Interval) []*pool.Hit {
	const seldom = 10
	byTime := func(h *pool.Hit, at api.Instant) int { return cmp.Compare(h.At, at) }
	first, _ := slices.BinarySearchFunc(f.hits, v.From, byTime)
	end, _ := slices.BinarySearchFunc(f.hits, v.Until, byTime)
	takesFew := f.perProbe < 1.0/seldom && seldom*f.total.whole < f.total.trains
	return filter(f.hits[first:end], func(h *pool.Hit) bool {
		metered := !h.Retest && !h.Unanswered && h.Mapped() && t.Meter.Counts(h.Route.Dst, h.At)
		anothers := takesFew && (h.Whole() || lostToAQueue(h))
		return metered && !anothers
	})
}

// lostToAQueue reports whether a hit looks like an overflow. A few losses here and there do not, however long their
// train waited: a fault of 1% takes two probes of many trains, and on a busy path they all wait.
func lostToAQueue(h *pool.Hit) bool {
	return overflowed(h) && (shapeOf(h) != scattered || 4*h.Harmed > h.Sent)
}

// leastShare returns how far below an even share of its ECMP group any link of a finding is taken to be, or else 1.
func (t *Tracker) leastShare(f *finding) float64 {
	least := float32(1)
	for _, site := range f.sites {
		siblings := t.Fabric.Siblings(site)
		if len(siblings) == 0 {
			continue
		}
		own := max(t.Fabric.Weight(site.Link), route.LeastWeight)
		sum := own
		for _, s := range siblings {
			sum += t.Fabric.Weight(s.Link)
		}
		least = min(least, own*float32(1+len(siblings))/sum)
	}
	return float64(least)
}

// trainLength returns the mean probes in a train of the hits' senders.
func (t *Tracker) trainLength(hits []*pool.Hit) (mean float64) {
	if len(hits) == 0 {
		return t.Meter.TrainLength(-1)
	}
	for _, h := range hits {
		mean += t.Meter.TrainLength(h.Route.Src) / float64(len(hits))
	}
	return mean
}

// trainsIn returns the routine trains that crossed a finding's place in the second that begins at a time.
func (t *Tracker) trainsIn(f *finding, second api.Instant) float64 {
	return t.Meter.Presumed(f.sites[0], second.Add(time.Second/2))
}

// background returns the trains a second that a finding's paths lose with no fault.
// The estimate of a surge takes the finding's own trickle for usual, so it does not say.
func (f *finding) background() float64 {
	if f.surge != 0 {
		return 0
	}
	return f.usual
}

// eachSecond divides a share of a hit among the seconds that its trains span. A sure hit met no other known fault.
func eachSecond(h *pool.Hit, share float64, sure bool, visit func(second api.Instant, part rate.Count)) {
	from, until := h.At, h.During().Until+1
	for second := wholeSecond(from); second < until; second = second.Add(time.Second) {
		part := share * float64(min(until, second.Add(time.Second))-max(from, second)) / float64(until-from)
		harmed, trains := part*float64(h.Harmed), part*float64(h.Count())
		count := rate.Count{Harmed: harmed, Disputed: harmed * (1 - share), Trains: trains}
		if sure {
			count.Sure = rate.Sample{Trains: trains, Sent: part * float64(h.Sent), Harmed: harmed}
		}
		visit(second, count)
	}
}

// leaveOutLulls empties each run of seconds without harm that is long enough to show that the fault was off.
func leaveOutLulls(seconds []rate.Count, enough time.Duration) {
	quietFrom := 0
	for i, s := range seconds {
		if s.Trains > 0 {
			quietFrom = i + 1
		} else if time.Duration(i+1-quietFrom)*time.Second >= enough {
			clear(seconds[quietFrom : i+1])
		}
	}
}
