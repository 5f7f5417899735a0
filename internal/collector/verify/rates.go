package verify

import (
	"math"
	"time"
)

const (
	// A round that may be followed by a faster one, or be spoilt by a queue, takes at most trialRound.
	trialRound = 1500 * time.Millisecond
	// A flow keeps up if it sends keepsUp of its probes. It is never slowed to under leastOfFirst of its first rate.
	keepsUp, leastOfFirst = 0.8, 0.25
)

// rates are how fast flows send in rounds, in routine probes/s. A longer probe counts as its bytes.
//
// Hosts that were asked for too much send far less than they could. So a flow starts at the rate that it has managed,
// which doubles with each round until it reaches the hosts' limit or they falter.
type rates map[*flow]*flowRate

type flowRate struct{ now, least, most float64 }

// newRates goes by the latest burst.
func (t *test) newRates() rates {
	r := rates{}
	for _, f := range t.chosen() {
		if f.counted && t.fits(f) {
			managed := min(float64(f.sent.Probes)/t.length.Seconds(), f.allowed)
			if r[f] = (&flowRate{managed, leastOfFirst * managed, f.allowed}); t.hasShallowQueue() {
				r[f].most = managed
			}
		}
	}
	return r
}

// hasShallowQueue reports whether the cable is known to overflow, by this test or by a finding.
func (t *test) hasShallowQueue() bool {
	return t.gentle || t.Congested[t.directions[0].link] || t.Congested[t.directions[1].link]
}

// adapt goes by the latest round.
func (r rates) adapt() {
	for f, rate := range r {
		faltered := float64(f.sent.Probes) < keepsUp*float64(f.asked) || f.counted && !f.vouched && f.lost() > 0
		if faltered {
			rate.most = max(rate.now/2, min(rate.least, rate.now))
		}
		rate.now = min(2*rate.now, rate.most)
	}
}

// spareQueue slows all flows for good.
func (r rates) spareQueue() {
	for _, rate := range r {
		rate.now /= 2
		rate.most = rate.now
	}
}

// sumOf returns the sums for the flows across a direction, or for all others if that is nil.
func (r *rounds) sumOf(d *direction) (sum flowRate) {
	for _, f := range r.chosen() {
		if rate := r.rates[f]; rate != nil && r.crosses(f) == d {
			sum.now, sum.most = sum.now+rate.now, sum.most+rate.most
		}
	}
	return sum
}

// crosses returns the direction that a flow was traced across, or nil.
func (t *test) crosses(f *flow) *direction {
	if t.across(f) {
		return f.aim
	}
	return nil
}

// slowest returns the least sums of the open directions.
func (r *rounds) slowest(open [2]bool) flowRate {
	slowest := flowRate{now: math.Inf(1), most: math.Inf(1)}
	for i, d := range r.directions {
		if sum := r.sumOf(d); open[i] {
			slowest.now, slowest.most = min(slowest.now, sum.now), min(slowest.most, sum.most)
		}
	}
	return slowest
}

// pace shares out one round, with up to so many probes across each direction and as many beside them.
func (r *rounds) pace(wanted float64, open [2]bool) (probes map[*flow]float64, seconds float64) {
	slowest, longest := r.slowest(open), longestRound
	if mayRise := 1.5*slowest.now < slowest.most; mayRise || r.overflows > 0 && r.hasShallowQueue() {
		longest = trialRound
	}
	seconds = max(min(wanted*r.stratum.cost/slowest.now, longest.Seconds(), r.seconds), leastRound.Seconds())
	probes = map[*flow]float64{}
	for f, rate := range r.rates {
		probes[f] = rate.now * min(seconds/r.stratum.cost, wanted/r.sumOf(r.crosses(f)).now)
	}
	return probes, seconds
}
