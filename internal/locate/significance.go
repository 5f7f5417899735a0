package locate

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// A clue is a hit with the weight of one site for it.
type clue struct {
	*hit
	weight float64
	odds   float64 // after a trial: the log of how much likelier the fault there makes it
}

// An excess is the stretch of a site's clues that stands out most from the background.
// Scores are logs of likelihood ratios.
type excess struct {
	clues []clue
	window
	rate  float64 // hits per probe, beyond the background
	times float64 // the background
	// standing compares it with the usual background.
	// current compares it with the rest of the fabric at the same time, in case the background has just risen.
	standing, current float64
	// surplus is by how much both scores pass the thresholds that keep false findings under one a month.
	surplus float64
}

const (
	month = 30 * 24 * time.Hour
	// unevenness allows for the plan's loads and the background being a little off at any one site.
	unevenness = 1.1
	// A whole switch sees so much background that it takes more than minExcess.
	switchExcess = 2.5
	// sitesPerPath is how many sites each background hit gives a chance of a false finding.
	sitesPerPath = 6
	// A sudden rise of the background leads to a false finding with odds of about e^-riseOdds.
	riseOdds = 9
	// While the background is new it may be too low. An excess of less than plainExcess times it then needs youngOdds more.
	plainExcess, youngOdds = 100, 6
)

// assess finds the excess among all the clues of s, which are in time order.
func (p *pool) assess(s site, clues []clue) excess { return p.assessPart(s, clues, 1, 1) }

// assessPart is assess for one in every stride of the clues, when only the share seen of s's probes had witnesses.
func (p *pool) assessPart(s site, clues []clue, stride, seen float64) excess {
	if len(clues) == 0 {
		return excess{surplus: math.Inf(-1)}
	}
	usual := unevenness * p.usual(p.fabric.level(s), hitsOf(clues))
	x := p.stretch(s, clues, usual, stride)
	perMonth := usual * p.fabric.epochAt(x.until).reaching[0] * month.Seconds() * sitesPerPath

	hits, probes := p.during(x.window)
	exposure := p.fabric.exposure(s, x.window)
	if seen < 1 { // as probes are only the witnessed ones
		exposure *= max(seen, p.fabric.witnessed(x.window))
	}
	others, all := p.worst(without(hits, x.clues, stride), probes, p.fabric.level(s), 0), max(probes[0], exposure)
	elsewhere := min(others*all/max(all-exposure, all/10), p.ceiling)
	if x.times = (x.rate + usual) / max(usual/unevenness, elsewhere); x.times >= minExcess && (x.times >= switchExcess || !p.fabric.isSwitch(s)) {
		x.current = p.concentration(x.clues, exposure/stride, all/stride, elsewhere)
		if dense(x.hits()) {
			x.current = max(x.current, lopsidedness(x.clues, others*all/stride, exposure/all))
		}
	}
	looks := float64(len(p.fabric.Links)) + hits[0]
	x.surplus = min(x.standing-math.Log(max(perMonth, 1e5)), x.current-math.Log(looks)-riseOdds)
	if 3*x.length() > x.until.Sub(p.began) && x.times < plainExcess {
		// The background is known from little more than these same seconds.
		x.surplus = min(x.surplus, x.current-math.Log(max(perMonth, 1e5))-youngOdds)
	}
	return x
}

func without(hits tiered, clues []clue, stride float64) tiered {
	for _, c := range clues {
		if c.loose {
			hits.add(c.level, -stride)
		}
	}
	return hits
}

// stretch finds the run of clues that a fault at s explains best, and the fault's rate.
func (p *pool) stretch(s site, clues []clue, usual, stride float64) excess {
	x := excess{clues: clues}
	load := p.fabric.load(s, clues[0].At) / stride
	for round := 0; ; round++ {
		x.window = window{x.clues[0].At, x.clues[len(x.clues)-1].At}
		x.rate, x.standing = fitClues(x.clues, usual, p.fabric.exposure(s, x.window)/stride)
		if round == 2 {
			return x
		}
		rate := max(x.rate, usual)
		first, end := bestRun(len(clues), rate*load, func(i int) (*hit, float64) { return clues[i].hit, rate * clues[i].weight / usual })
		x.clues = clues[first:end]
	}
}

// bestRun returns the run among n hits, which are in time order, that a fault with perSecond hits explains best.
// at gives each hit, and how many times likelier the fault is to have caused it than anything else.
func bestRun(n int, perSecond float64, at func(int) (*hit, float64)) (first, end int) {
	var (
		top, sum float64
		start    int
		previous api.Instant
	)
	for i := range n {
		h, odds := at(i)
		if sum -= perSecond * h.At.Sub(previous).Seconds(); i == 0 || sum < 0 {
			start, sum = i, 0
		}
		sum += math.Log1p(odds)
		if previous = h.At; sum >= top {
			first, end, top = start, i+1, sum
		}
	}
	return first, end
}

// fitRate finds the rate, up to limit, of the fault that best explains hits with these weights,
// when each is already expected at its base rate. gain is the log of the likelihood ratio.
func fitRate(weights, bases []float64, exposure, limit float64) (rate, gain float64) {
	rate = min(float64(len(weights))/exposure, limit)
	for range 12 {
		share := 0.0
		for i, w := range weights {
			share += rate * w / (bases[i] + rate*w)
		}
		was := rate
		if rate = min(share/exposure, limit); rate > 0.99*was {
			break
		}
	}
	for i, w := range weights {
		gain += math.Log1p(rate * w / bases[i])
	}
	if gain -= rate * exposure; gain <= 0 {
		return 0, 0
	}
	return rate, gain
}

// concentration scores how unlikely it is that so many of the fabric's hits fell on one site by chance.
// The site saw exposure of the fabric's probes, and the probes that avoided it were hit at the rate elsewhere.
func (p *pool) concentration(clues []clue, exposure, probes, elsewhere float64) float64 {
	_, gain := fitClues(clues, unevenness*elsewhere, exposure)
	// That takes elsewhere for exact. If the site had no fault, its own hits would have raised the estimate.
	rest := elsewhere * max(probes-exposure, probes/10)
	hits := rest + float64(len(clues))
	score := func(usual float64) float64 { return hits*math.Log(usual) - usual*probes }
	return gain - max(score(min(hits/probes, p.ceiling))-score(elsewhere), 0)
}

// lopsidedness is like concentration, but counts only the clues that surely crossed the site, against so many hits elsewhere.
// Among many untraced hits, a small error in the site's share of the probes outweighs those. This allows for twice the share.
func lopsidedness(clues []clue, elsewhere, share float64) float64 {
	sure := float64(len(filter(clues, func(c clue) bool { return c.weight >= certain })))
	seen, chance := sure/(sure+elsewhere+1), 2*share
	if seen <= chance {
		return 0
	}
	return sure*math.Log(seen/chance) + (elsewhere+1)*math.Log((1-seen)/(1-chance))
}

func fitClues(clues []clue, usual, exposure float64) (rate, gain float64) {
	weights := make([]float64, len(clues))
	for i, c := range clues {
		weights[i] = c.weight
	}
	return fitRate(weights, slices.Repeat([]float64{usual}, len(clues)), exposure, math.Inf(1))
}

func (x *excess) hits() []*hit { return hitsOf(x.clues) }

func hitsOf(clues []clue) []*hit {
	hits := make([]*hit, len(clues))
	for i, c := range clues {
		hits[i] = c.hit
	}
	return hits
}
