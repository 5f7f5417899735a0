package verify

import (
	"context"
	"fmt"
	"math"
	"time"

	"dropsight/internal/api"
)

const (
	// A test goes on for up to longestTest, or for shortTest more once its cable can no longer be clean.
	longestTest, shortTest = 10 * time.Minute, 15 * time.Second
	// A round is long enough to be worth its traces, and short enough to show a fault early and to cost little if spoilt.
	leastRound, longestRound = 500 * time.Millisecond, 20 * time.Second
	// The first round asks for a little over a stratum's least probes, and up to amply times those if they cost no time.
	leeway, amply = 1.1, 3
	// A stratum gets no more than mostTimes its least probes. It is given up after mostSpoilt rounds that need
	// something other than more probes.
	mostTimes, mostSpoilt = 32, 3
	// The first mostSlowdowns rounds that overflow a queue each halve the rate.
	mostSlowdowns = 2
)

// rounds are the bursts that follow those of a link that seems clean.
type rounds struct {
	*test
	results *[2]api.LinkTest
	rates   rates
	// count is the rounds so far, and overflows those of them that may have overflowed a queue.
	count, overflows int
	seconds          float64 // that are left
}

// ruleOutFloor leaves a direction clean only once a fault at the floor would have shown in every stratum.
func (t *test) ruleOutFloor(ctx context.Context, results *[2]api.LinkTest) {
	r := &rounds{test: t, results: results, rates: t.newRates(), seconds: longestTest.Seconds()}
	if open := [2]bool{t.wantsMore(*results, 0), t.wantsMore(*results, 1)}; open != [2]bool{} {
		*results = r.untilShown(ctx, open, sums{}.add(t.chosen()))
	}

	routine := api.LinkTest{Sent: math.MaxInt}
	for _, result := range results {
		if result.Outcome == api.Clean {
			routine.Sent, routine.LossRateHigh = min(routine.Sent, result.Sent), max(routine.LossRateHigh, result.LossRateHigh)
		}
	}
	if t.Size != 0 && !t.agentsKnowSizes() {
		r.giveUp("some of its agents are too old to send at a given size")
	} else if longest := t.longestAcross(); t.Size > longest {
		r.giveUp(fmt.Sprintf("some of its hosts have an MTU of %d, which is under that size", longest))
	}
	for left := t.strataLeft(routine); len(left) > 0 && r.clean() != [2]bool{}; left = left[1:] {
		r.testWith(ctx, left)
	}
}

// wantsMore reports whether a direction is untested for lack of probes.
func (t *test) wantsMore(results [2]api.LinkTest, i int) bool {
	return results[i].Outcome == api.Untested && t.directions[i].tooFew
}

func (r *rounds) clean() [2]bool {
	return [2]bool{r.results[0].Outcome == api.Clean, r.results[1].Outcome == api.Clean}
}

// giveUp makes the clean directions untested.
func (r *rounds) giveUp(why string) {
	for i, clean := range r.clean() {
		if clean {
			r.results[i].Outcome, r.results[i].Summary = api.Untested, r.results[i].Summary+", but "+why
		}
	}
}

// testWith tests the clean directions with the first of the strata that are left, if there is time for it.
func (r *rounds) testWith(ctx context.Context, left []stratum) {
	r.stratum = left[0]
	open, why := r.clean(), "too few "+r.stratum.name+" probes can be sent"+r.whyFew()
	if r.hurry(open) {
		why = "it was not tested with " + r.stratum.name + " probes, since the other way is not clean"
	}
	// The sum leaves out the rest if the first may still show a fault at little cost.
	needed := 0.0
	for _, s := range left {
		if needed += float64(s.least) * s.cost / r.slowest(open).most; needed <= shortTest.Seconds() {
			break
		}
	}
	if !(needed <= r.seconds) {
		r.giveUp(why)
		return
	}
	for i, result := range r.untilShown(ctx, open, sums{}) {
		if open[i] && result.Outcome != api.Clean {
			result.Summary = "of " + r.stratum.name + " probes, " + result.Summary
			r.results[i] = result
		}
	}
}

// hurry cuts the time that is left if a direction is neither clean nor open, and reports whether it did.
func (r *rounds) hurry(open [2]bool) bool {
	clean := r.clean()
	if (clean[0] || open[0]) && (clean[1] || open[1]) {
		return false
	}
	r.seconds = min(r.seconds, shortTest.Seconds())
	return true
}

// untilShown sends rounds of the stratum until each open direction is clean or harmed, or more would be of no use.
// It returns the results, of which the others are as they were.
func (r *rounds) untilShown(ctx context.Context, open [2]bool, sums sums) (results [2]api.LinkTest) {
	r.hurry(open)
	results = *r.results
	var sent [2]int // of the probes in the sums, those that count
	for i, d := range r.directions {
		if open[i] && results[i].Outcome == api.Clean {
			results[i] = tally(r.Topology.API(d.link), nil)
			results[i].Outcome, results[i].Summary = api.Untested, "too few were sent"+r.whyFew()
		}
		sent[i] = results[i].Sent
	}
	for spoilt := 0; spoilt < mostSpoilt && !r.keepsOverflowing() && ctx.Err() == nil; {
		wanted := 0.0
		for i := range open {
			missing := r.missing(sent[i], r.slowest(open))
			if open[i] = open[i] && missing > 0; open[i] {
				wanted = max(wanted, missing)
			}
		}
		if wanted == 0 {
			break
		}
		r.send(ctx, wanted, open)
		if r.dropsOverflow(open, &results) {
			continue
		}
		congested, gained := false, true
		sums.add(r.chosen()).apply()
		for i, d := range r.directions {
			if !open[i] {
				continue
			}
			result := r.judge(d)
			congested = congested || r.congested(d, result)
			if result.Outcome == api.Harmed {
				r.seconds = min(r.seconds, shortTest.Seconds())
			}
			gained = gained && (result.Outcome != api.Untested || d.tooFew && result.Sent > sent[i])
			results[i], sent[i], open[i] = result, result.Sent, result.Outcome == api.Untested && !r.unstable()
		}
		if congested { // no further probes could clear it of that loss
			sent = [2]int{}
			clear(sums)
		}
		if !gained {
			spoilt++
		}
	}
	return results
}

// missing returns how many more of the stratum's probes a direction should get.
func (r *rounds) missing(sent int, rate flowRate) float64 {
	least, have := float64(r.stratum.least), float64(sent)
	perSecond, atBest := rate.now/r.stratum.cost, rate.most/r.stratum.cost
	switch {
	case have >= mostTimes*least, r.seconds < leastRound.Seconds(), have+atBest*r.seconds < least:
		return 0
	case have < least:
		return max(leeway*least, min(amply*least, perSecond*leastRound.Seconds())) - have
	}
	return 2 * have
}

// send sends one round.
func (r *rounds) send(ctx context.Context, wanted float64, open [2]bool) {
	probes, seconds := r.pace(wanted, open)
	for f := range probes {
		r.absent[r.sender(f)], r.absent[r.receiver(f)] = false, false // one late answer does not end a long test
	}
	r.number++
	r.forgetBurst() // or a round that cannot be sent would count the earlier ones again
	began := r.Now()
	r.burst(ctx, func([]*flow) (map[*flow]float64, time.Duration) {
		return probes, time.Duration(seconds * float64(time.Second))
	})
	r.seconds -= max(seconds, (r.Now() - began).Seconds())
	r.rates.adapt()
	r.count++
}

// dropsOverflow reports whether the latest round lost its probes in runs, and is to be left out. Long probes fill a
// queue that short ones do not, so such loss convicts nobody. Stray losses have no part in this, so no fault of those
// is flattered.
func (r *rounds) dropsOverflow(open [2]bool, results *[2]api.LinkTest) (dropped bool) {
	for i, d := range r.directions {
		if !open[i] || !r.lostInRuns(d) {
			continue
		}
		if result := r.judge(d); result.Corrupt == 0 {
			result.Outcome, result.Summary = api.Untested, counts(result)+", in runs, as at a queue that overflows"
			results[i], dropped = result, true
		}
	}
	if dropped {
		if r.overflows++; r.overflows <= mostSlowdowns {
			r.rates.spareQueue()
		}
	}
	return dropped
}

// keepsOverflowing reports whether too many rounds were left out. A port that is known to overflow may spoil half.
func (r *rounds) keepsOverflowing() bool {
	if r.hasShallowQueue() {
		return 2*r.overflows > r.count+2*mostSpoilt
	}
	return r.overflows > mostSlowdowns
}

// lostInRuns reports whether a direction's losses fell in far fewer trains than chance would spread them over.
// Each flow is taken by itself, since it may cross a fault of its own, unless it has too few trains to tell.
func (t *test) lostInRuns(d *direction) bool {
	const enoughTrains = 16
	spread := func(lost, trains int) float64 {
		return -float64(trains) * math.Expm1(-float64(lost)/float64(max(trains, 1)))
	}
	trains, harmed, pooledLost, pooledTrains, byChance := 0, 0, 0, 0, 0.0
	for _, f := range t.chosen() {
		if f.aim != d || !f.counted || !f.vouched || !t.across(f) {
			continue
		}
		if trains, harmed = trains+f.sent.Trains, harmed+lostTrains(f); f.sent.Trains >= enoughTrains {
			byChance += spread(f.lost(), f.sent.Trains)
		} else {
			pooledLost, pooledTrains = pooledLost+f.lost(), pooledTrains+f.sent.Trains
		}
	}
	byChance += spread(pooledLost, pooledTrains)
	fewHarmed, manySpared := float64(2*harmed) < byChance, float64(trains-harmed) > 2*(float64(trains)-byChance)+3
	return harmed > 0 && (fewHarmed || manySpared)
}
