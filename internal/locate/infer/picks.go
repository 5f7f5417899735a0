package infer

import (
	"math"
	"slices"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// A switch chooses its inner paths, and often the member of a bundle, by addresses. A fault there harms some pairs of hosts
// again and again, and spares the rest. So a site is also fitted as a fault that picks each pair by one chance.
// Its evidence is then which pairs were hit, and not how often.

const (
	// Picking shows only if a pair is hit on a good part of its trains, from leastPicked hits on, and if the pairs have some part of the traffic.
	leastPickedRate, leastPicked, leastPickedPart = 0.1, 8, 0.04
	// It cannot hit more trains than those pairs send, which is known only so well.
	mostPickedRate = 1.4
	// pickPenalty is what such a fault costs more.
	pickPenalty = 6
)

type ends struct{ src, dst route.EndID }

func (h *Hit) ends() ends { return ends{h.Src, h.Dst} }

// A pair is the hosts of some of a column's hits.
type pair struct {
	hit    *Hit    // its first
	part   float64 // of the site's traffic
	extra  float64 // trains of its follow-ups
	hits   float64 // that are the fault's if it is picked, by weight
	odds   float64 // for its being picked, from those hits alone
	picked bool
}

// A pick is how a fault divides the pairs that cross its site.
type pick struct {
	pairs  []pair
	part   float64 // of the site's traffic that it harms
	cost   float64 // the odds against its picking just those pairs
	spared float64 // the part of cost that is for the pairs without hits
}

func (s *search) picking(f *fault) bool {
	_, picks := s.picks[f.column]
	return picks
}

// picksFew reports whether a fault spares more pairs than late reports would make it seem to.
func (s *search) picksFew(f *fault) bool {
	const telling = 0.7
	return s.picking(f) && s.picks[f.column].part <= telling
}

// fitBest is fit, for a fault that may pick pairs, or an address family.
func (s *search) fitBest(site route.Site, from []run) *fault {
	even := s.fit(site, from)
	if even == nil || s.evenOnly || !s.Loss || onlyWhole(site) || site.Kind == route.Everywhere || s.hole(even) ||
		site.Kind == route.Link && s.setAside(even) ||
		even.plain < leastPicked || sum(even.raw) < leastPickedRate*leastPickedPart {
		return even
	}
	best := even
	for _, f := range [...]*fault{s.fitFamily(even), s.fitPicking(even)} {
		if f != nil && f.gain > best.gain {
			best = f
		}
	}
	return best
}

// fitPicking returns a fault like an even one, that has the same mean rate and keeps to some pairs. It may return nil.
func (s *search) fitPicking(even *fault) *fault {
	const again = 2.5 // hits
	pairs, of := s.pairsOf(even)
	if !slices.ContainsFunc(pairs, func(pr pair) bool { return pr.hits >= again }) { // as in a large fleet, where pairs seldom meet
		return nil
	}
	for i := range pairs {
		h := pairs[i].hit
		trains := s.Exposure.PresumedBetween(h.Src, h.Dst, h.At) * float64(s.Fabric.Crosses(even.site, h.Untraced()))
		pairs[i].part = min(trains/max(s.Exposure.Presumed(even.site, h.At), leastRate), 1)
	}
	p, ok := s.choose(even, pairs, of)
	if !ok {
		return nil
	}
	cost := pickPenalty + p.cost
	if s.atHost(even.site) { // that takes a fault in its switch's port, or its host's
		cost += s.Penalty
	}
	f := s.fitPart(even, p.part, cost, func(i int) bool { return of[i] >= 0 && pairs[of[i]].picked })
	if f != nil {
		s.picks[f.column] = p
	}
	return f
}

// fitPart returns a fault like an even one that harms only a part of its site's traffic, at a further cost. It may return nil.
// picked reports whether an entry, by its index, is of that part.
func (s *search) fitPart(even *fault, part, cost float64, picked func(int) bool) *fault {
	c := *even.column
	c.entries = slices.Clone(c.entries)
	for i := range c.entries {
		e := &c.entries[i]
		if e.p /= float32(part); !picked(i) {
			e.p = 0
		}
		more := float64(e.extra) * (1/part - 1) // follow-ups go to pairs that were hit
		e.before, e.extra = e.before+more, e.extra+float32(more)
	}
	f := &fault{column: &c, on: even.on}
	s.fitRates(f)
	if f.on = s.fitTimes(f); f.on == nil {
		return nil
	}
	s.fitRates(f)
	s.price(f)
	if rate := sum(f.raw) / part; rate < leastPickedRate || rate > mostPickedRate {
		return nil
	}
	cost *= f.weight
	f.penalty, f.cost, f.gain = f.penalty+cost, f.cost+cost, f.gain-cost
	return f
}

// numberPairs gives each hit the number of its pair of hosts.
func (s *search) numberPairs() {
	numbers := map[ends]int32{}
	for i := range s.Hits {
		n, known := numbers[s.Hits[i].ends()]
		if !known {
			n = int32(len(numbers))
			numbers[s.Hits[i].ends()] = n
		}
		s.pairNumbers = append(s.pairNumbers, n)
	}
	s.pairPlaces = make([]int32, len(numbers))
}

// pairsOf returns the pairs that were hit while a fault was on, and the index among them for each of its entries, or -1.
func (s *search) pairsOf(f *fault) (pairs []pair, of []int32) {
	if s.pairNumbers == nil {
		s.numberPairs()
	}
	f.each(func(e *entry) {
		h, place := &s.Hits[e.hit], &s.pairPlaces[s.pairNumbers[e.hit]]
		if *place == 0 {
			pairs = append(pairs, pair{hit: h})
			*place = int32(len(pairs))
		}
		i := *place - 1
		if !h.Retest {
			pairs[i].hits += f.harm(e) / (s.intensity[e.hit] + f.harm(e))
		}
		pairs[i].extra += float64(e.p * e.w * h.FollowUp)
	})
	of = make([]int32, len(f.entries))
	for i := range f.entries {
		of[i] = s.pairPlaces[s.pairNumbers[f.entries[i].hit]] - 1
	}
	f.each(func(e *entry) { s.pairPlaces[s.pairNumbers[e.hit]] = 0 })
	s.work += 4 * len(of)
	return pairs, of
}

// choose marks the pairs that a fault picks, by expectation maximization. The pairs without hits are taken to be as busy as those with.
// It returns false if the fault is as good as even.
func (s *search) choose(f *fault, pairs []pair, of []int32) (p pick, ok bool) {
	const steps, nearlyAll = 5, 0.9
	boost, chance := 2.0, 0.5 // of the rate of a picked pair over the mean; that a pair is picked
	for range steps {
		for i := range pairs {
			pairs[i].hits, pairs[i].odds = 0, 0
		}
		for _, r := range f.on {
			for i := r.lo; i <= r.hi; i++ {
				e, pr := &f.entries[i], &pairs[of[i]]
				ratio := boost * f.harm(e) / s.intensity[e.hit]
				pr.hits, pr.odds = pr.hits+float64(e.w)*ratio/(1+ratio), pr.odds+float64(e.w)*s.logs.log1p(ratio)
			}
			s.work += r.hi - r.lo
		}
		rate := boost * sum(f.rate) / f.weight
		var picked, part, extra, hits float64
		for i := range pairs {
			pr := &pairs[i]
			if pr.picked = pr.hits > f.weight/2 && pr.odds/f.weight-rate*(pr.part*f.rotation+pr.extra) > math.Log(1/chance-1); pr.picked {
				picked, part, extra, hits = picked+1, part+pr.part, extra+pr.extra, hits+pr.hits
			}
		}
		if picked == 0 || part > nearlyAll {
			return p, false
		}
		// A pair without hits was spared, or else picked and lucky.
		each := max(part/picked, 1e-9)
		rest, due := (1-part)/each, rate*each*f.rotation
		quiet := 1 - chance + chance*math.Exp(-due)
		lucky := rest * chance * math.Exp(-due) / quiet
		p.part, p.spared = part+lucky*each, -rest*math.Log(quiet)-lucky*due
		p.cost = p.spared - picked*math.Log(chance)
		chance = min((picked+lucky)/(picked+rest), nearlyAll)
		boost = hits / (p.part*f.rotation + extra) / sum(f.rate)
	}
	p.pairs = pairs
	return p, p.part > 0 && p.part < nearlyAll
}

// pickedCredit is credit for a fault that picks pairs, given the confirmed share of all its site's traffic.
// A pair that has not vouched for its trains was not shown to be spared. The credits are for those, and for the picked ones.
func (s *search) pickedCredit(f *fault, p pick, v interval.Interval, confirmed float64) (spared, picked float64) {
	var part, vouched float64
	for _, pr := range p.pairs {
		if h := pr.hit; pr.picked {
			share := s.Exposure.ConfirmedBetween(h.Src, h.Dst, v) / max(s.Exposure.PresumedBetween(h.Src, h.Dst, h.At), 1e-9)
			part, vouched = part+pr.part, vouched+pr.part*min(share, 1)
		}
	}
	doubted := min(max(1-(confirmed-vouched)/(1-part), 0), 1)
	return f.weight * doubted * p.spared, -f.weight * f.plain * math.Log(max(vouched/part, min(sum(f.raw)/p.part, 1)))
}
