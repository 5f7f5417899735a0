package finding

import (
	"cmp"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/rotation"
)

const (
	// contestWithin is how long before and after its own time a fault may be the cause of a hit that another claims.
	contestWithin = time.Second
	// Faults whose chances for a hit are within a factor of alike share such hits, in proportion.
	alike = 3
	// A hit is surely a fault's if that is so many times likelier than any other.
	surely = 10
)

// A claim is a verdict's chance of having caused a hit.
type claim struct {
	verdict int
	chance  float64
	during  bool // the hit is from the verdict's own time
}

// A claimant is what its hits show of a verdict's fault.
type claimant struct {
	trains, sent, harmed float64
	// perProbe is set if it drops each probe by the same chance, whatever became of the one before.
	perProbe float64
	sure     []api.Instant // of the hits that no other fault could well have caused
}

// attribute returns, for each verdict that is proven, the hits that are taken to be its own.
// Where several could have caused a hit, it weighs how many probes the train lost, and which fault was surely on at the time.
func (t *Tracker) attribute(p *pool.Pool, hits []*pool.Hit, verdicts []infer.Verdict) [][]*pool.Hit {
	claims, claimants := t.claims(p, hits, verdicts), make([]claimant, len(verdicts))
	for i, h := range hits {
		if len(claims[i]) > 0 && !h.Retest {
			c := &claimants[likeliest(claims[i]).verdict]
			c.trains, c.sent, c.harmed = c.trains+float64(h.Count()), c.sent+float64(h.Sent), c.harmed+float64(h.Harmed)
		}
	}
	for i := range claimants {
		claimants[i].fit(verdicts[i].Total(), t.Meter.TrainLength(-1))
	}
	for i, h := range hits {
		if len(claims[i]) > 1 && h.Kind == api.Loss && h.Count() == 1 && !h.Whole() {
			for k, c := range claims[i] {
				claims[i][k].chance = claimants[c.verdict].sharpen(c.chance, float64(t.reach(&verdicts[c.verdict], h)), h)
			}
		}
		if best := closest(claims[i], surely); len(best) == 1 && best[0].during {
			claimants[best[0].verdict].sure = append(claimants[best[0].verdict].sure, h.At)
		}
	}
	own := make([][]*pool.Hit, len(verdicts))
	for i, h := range hits {
		if len(claims[i]) == 0 {
			continue
		}
		standing := slices.ContainsFunc(claims[i], func(c claim) bool { return claimants[c.verdict].inTheMiddle(h.At) })
		at := h.At
		if h.Whole() { // those show their paths only in rounds of retests, so it says nothing that none did before the first round
			at = max(at, firstSure(claims[i], claimants))
		}
		for k, c := range claims[i] {
			claims[i][k].chance *= claimants[c.verdict].wasOn(at, c.during, standing)
		}
		h.Contested = len(closest(claims[i], surely)) > 1
		v := draw(t.keepingOwner(closest(claims[i], alike), verdicts, h), h)
		h.Awaited = (verdicts[v].Postponed || p.Crowded && verdicts[v].Proven) && verdicts[v].Site.Kind == route.Link
		if verdicts[v].Proven {
			own[v] = append(own[v], h)
		}
	}
	return own
}

// claims returns, for each hit, the verdicts that explain it better than the baseline. It has none unless a proven one was on at its time.
func (t *Tracker) claims(p *pool.Pool, hits []*pool.Hit, verdicts []infer.Verdict) [][]claim {
	claims, near := make([][]claim, len(hits)), t.nearEach(p, hits, verdicts)
	add := func(proven, during bool) {
		for i := range verdicts {
			v, slack := &verdicts[i], contestWithin
			if during {
				slack = slackOf(v)
			}
			if (v.Proven || v.Postponed) != proven {
				continue
			}
			eachDuring(near[i].hits, v.On, slack, func(k int) {
				k = near[i].places[k]
				if len(claims[k]) == 0 && (!proven || !during) || slices.ContainsFunc(claims[k], func(c claim) bool { return c.verdict == i }) {
					return
				}
				// A site does not contest its own hits.
				same := slices.IndexFunc(claims[k], func(c claim) bool { return verdicts[c.verdict].Site == v.Site })
				switch c := (claim{i, t.chance(v, hits[k]), during}); {
				case c.chance <= p.Baseline(hits[k])/2:
				case same < 0:
					claims[k] = append(claims[k], c)
				case proven && during && c.chance > claims[k][same].chance:
					claims[k][same] = c
				}
			})
		}
	}
	add(true, true)
	add(false, true)
	add(true, false)
	return claims
}

// A subset is some of a weighing's hits, with the index of each among all.
type subset struct {
	hits   []*pool.Hit
	places []int
}

// nearEach returns, for each verdict, the hits that it may reach.
func (t *Tracker) nearEach(p *pool.Pool, hits []*pool.Hit, verdicts []infer.Verdict) []subset {
	places := make([]int, len(hits))
	for k := range places {
		places[k] = k
	}
	nearby := route.Nearby(t.Fabric, places, len(verdicts), func(k *int) route.Route {
		if h := hits[*k]; t.Untraced || h.Class() != infer.Few {
			return h.Taken().Untraced()
		}
		return hits[*k].Taken()
	})
	near := make([]subset, len(verdicts))
	var settled func(verdict, hit int) bool
	if p.Crowded {
		settled = t.settledAmong(hits, verdicts)
	}
	for i := range verdicts {
		near[i].places = nearby(verdicts[i].Site)
		if settled != nil {
			near[i].places = slices.DeleteFunc(slices.Clone(near[i].places), func(k int) bool { return settled(i, k) })
		}
		if len(near[i].places) == len(hits) {
			near[i].hits = hits
			continue
		}
		for _, k := range near[i].places {
			near[i].hits = append(near[i].hits, hits[k])
		}
	}
	return near
}

// slackOf returns how much longer a fault may have been on than its verdict says, if that was weighed on a sample.
func slackOf(v *infer.Verdict) time.Duration {
	const sampled, gaps = 1.2, 6
	if v.Total()*v.Exposure <= sampled*v.Hits {
		return 0
	}
	return min(max(settling, gaps*v.Hull().Length()/time.Duration(max(v.Hits, 1))), time.Second)
}

// eachDuring visits the indexes of the mapped hits that are within slack of the given times.
func eachDuring(hits []*pool.Hit, times []interval.Interval, slack time.Duration, visit func(int)) {
	next := 0
	for _, on := range times {
		on = on.Widen(slack)
		first, _ := slices.BinarySearchFunc(hits, on.From, func(h *pool.Hit, t api.Instant) int { return cmp.Compare(h.At, t) })
		for next = max(next, first); next < len(hits) && hits[next].At <= on.Until; next++ {
			if hits[next].Mapped() {
				visit(next)
			}
		}
	}
}

// reach returns the chance that a hit's train crossed a verdict's site.
func (t *Tracker) reach(v *infer.Verdict, h *pool.Hit) float32 {
	const stray = 0.003
	r := h.Taken()
	if t.Untraced {
		r = r.Untraced()
	}
	p := t.Fabric.Crosses(v.Site, r)
	if p == 0 && r.Traced() && h.Class() != infer.Few {
		p = stray * t.Fabric.Crosses(v.Site, r.Untraced())
	}
	return p
}

// chance returns how likely a fault was to give a train a hit of that class.
func (t *Tracker) chance(v *infer.Verdict, h *pool.Hit) float64 {
	const nextClass = 0.01
	rate := v.Rate[h.Class()]
	if h.Retest { // the rates are the rotation's
		rate += nextClass * v.Total()
	}
	for c, other := range v.Rate {
		if h.Kind == api.Loss && max(c-int(h.Class()), int(h.Class())-c) == 1 && infer.Class(c) != infer.Whole {
			rate += nextClass * other * other // a sample may have missed the tail of a dense fault
		}
	}
	return min(rate, 1) * float64(t.reach(v, h))
}

// fit sets perProbe, if such a fault would harm no more trains than this one does. Bursts harm fewer.
func (c *claimant) fit(perTrain, length float64) {
	const within, all = 2, 0.99
	if c.trains == 0 {
		return
	}
	perTrain = min(perTrain, 1)
	rate := min(perTrain*c.harmed/c.trains/length, c.harmed/c.sent)
	harms := 1 - math.Pow(1-rate, length)
	if harms > all { // its hits are then a fair sample of its trains, and an error in its exposure must not make it seem lighter
		rate = c.harmed / c.sent
	}
	if rate < 1 && harms <= within*perTrain {
		c.perProbe = rate
	}
}

// sharpen turns the chance of a hit's class into the chance of just that many lost probes.
func (c *claimant) sharpen(ofClass, reach float64, h *pool.Hit) float64 {
	const uneven = 0.05
	n, k := float64(h.Sent), float64(h.Harmed)
	even := ofClass / max([...]float64{2, n/4 - 2, 3 * n / 4, 1}[h.Class()], 1)
	if c.perProbe == 0 {
		return even
	}
	return uneven*even + (1-uneven)*reach*binomial(n, k, c.perProbe)
}

// binomial returns the chance that k of n are taken, each by chance p.
func binomial(n, k, p float64) float64 {
	factorial := func(x float64) float64 { log, _ := math.Lgamma(x + 1); return log }
	return math.Exp(factorial(n) - factorial(k) - factorial(n-k) + k*math.Log(p) + (n-k)*math.Log1p(-p))
}

// inTheMiddle reports whether a fault was surely on for some time before a hit, and still after it.
func (c *claimant) inTheMiddle(at api.Instant) bool {
	return len(c.sure) > 0 && at.Sub(c.sure[0]) > contestWithin/2 && at < c.sure[len(c.sure)-1]
}

// wasOn returns the odds that a fault was on at a time. They fall with each sure hit that it should have caused since, or before, and did not.
// Beside a standing fault, it begins with its first sure hit.
func (c *claimant) wasOn(at api.Instant, during, standing bool) float64 {
	const usualGaps, least = 2, 1e-9
	n := len(c.sure)
	if n < 2 {
		if during {
			return 1
		}
		return least
	}
	if standing && at < c.sure[0] {
		return least
	}
	gap := max(c.sure[0].Sub(at), at.Sub(c.sure[n-1]))
	pace := max(c.sure[n-1].Sub(c.sure[0])/time.Duration(n-1), interval.Grain/usualGaps)
	return max(math.Exp(min(usualGaps-float64(gap)/float64(pace), 0)), least)
}

// firstSure returns the earliest sure hit of the claims' faults, or 0 if one of them has none.
func firstSure(claims []claim, claimants []claimant) api.Instant {
	first := api.Instant(math.MaxInt64)
	for _, c := range claims {
		sure := claimants[c.verdict].sure
		if len(sure) == 0 || !c.during {
			return 0
		}
		first = min(first, sure[0])
	}
	return first
}

func likeliest(claims []claim) claim {
	return slices.MaxFunc(claims, func(a, b claim) int { return cmp.Compare(a.chance, b.chance) })
}

// closest returns the claims that are within a factor of the best.
func closest(claims []claim, factor float64) []claim {
	if len(claims) < 2 {
		return claims
	}
	best := likeliest(claims).chance
	return slices.DeleteFunc(slices.Clone(claims), func(c claim) bool { return factor*c.chance < best })
}

// draw picks a verdict by its chance. A hit draws the same lot each time.
func draw(claims []claim, h *pool.Hit) int {
	total := 0.0
	for _, c := range claims {
		total += c.chance
	}
	lot := total * float64(rotation.Mix(uint64(h.At)<<16^uint64(h.Tuple.SrcPort))>>40) / (1 << 24)
	for _, c := range claims {
		if lot -= c.chance; lot < 0 {
			return c.verdict
		}
	}
	return claims[0].verdict
}
