package locate

import (
	"cmp"
	"math"
	"slices"
)

// A trial explains a set of hits by as few faults as it can, so that each site is compared
// with every other account of its hits: another link, a whole switch, or several faults at once.
type trial struct {
	fabric     *fabric
	hits       []*hit // in time order
	base       []float64
	candidates []*candidate
	known      []*candidate // faults that have findings already: every model has them, at no cost
	blind      *blindness
	limit      float64       // the highest possible rate: every train is hit
	timed      bool          // each fault has its own start and end, and may take a known one's hits
	tried      map[*hit]bool // the hits that no known fault has
	seconds    float64       // that exposures cover
}

// A candidate is a site with the hits that it might explain.
type candidate struct {
	site     site
	hits     []int // indexes into the trial's
	weights  []float64
	exposure float64
	doubt    float64 // the log of how many times too high exposure may be, since hosts were in trouble
	penalty  float64
}

const (
	// A fault costs this much log likelihood, for being one of many that might have been.
	// A whole switch is a little less likely than a link.
	linkPenalty, switchPenalty = 8, 10
	maxCandidates              = 400
	// cleanRate stands in for a lower background, so that no single stray hit decides a trial.
	cleanRate = 1e-7
)

// newTrial prepares the hits of w, which are in time order and one in every stride of those there are.
func (l *Locator) newTrial(p *pool, hits []*hit, w window, stride float64) *trial {
	light, heavy := l.neighbours(p.channel, hits, w, stride == 1)
	t := &trial{fabric: l.fabric, hits: withHitsOf(light, p.channel, hits, w), tried: setOf(hits), seconds: (w.length() + grain).Seconds()}
	t.base = slices.Repeat([]float64{max(p.usual(0, hits), cleanRate)}, len(t.hits))
	// Among hits that are not traced, a few misplaced traces could win some stretch of time for a healthy link.
	t.timed = p.channel == partial && stride == 1 && 4*len(filter(t.hits, func(h *hit) bool { return h.pinned })) >= 3*len(t.hits)
	for _, e := range light {
		known := &candidate{exposure: e.exposure(p.channel, w.widen(grain/2))}
		if t.timed {
			known.exposure = e.spanNear(p.channel, w, 0).load * t.seconds
		}
		t.known = append(t.known, known)
	}
	bySite := map[site]*candidate{}
	sent := 0
	for i, h := range t.hits {
		sent += h.Sent
		r := l.evidenceAmong(h, t.hits)
		for _, c := range r {
			if bySite[c.site] == nil {
				bySite[c.site] = &candidate{site: c.site}
				t.candidates = append(t.candidates, bySite[c.site])
			}
			bySite[c.site].add(i, float64(c.weight))
		}
		for k, e := range light {
			if e.spanNear(p.channel, h.window(), grain) != nil || h.owner == e || t.timed && h.warning && h.At > e.window().until {
				t.known[k].add(i, e.weight(r))
			}
		}
	}
	t.limit = 1.5 * float64(len(t.hits)) / float64(max(sent, 1))

	masked, expected := masked(heavy, p.channel, w), t.fit(t.known).expected
	t.blind = l.blindTo(t.hits, w)
	gains := map[*candidate]float64{}
	for _, c := range t.candidates {
		exposure := l.fabric.exposure(c.site, w)
		left := max(1-masked[c.site]/exposure, 0.25)
		seen, least := t.blind.seen(c.site)
		c.exposure, c.doubt, c.penalty = exposure*left*seen/stride, math.Log(seen/least), l.penalty(c.site, p.channel, w)
		for j, h := range c.hits {
			if c.weights[j] < certain && !t.hits[h].pinned && p.channel != hole {
				c.weights[j] *= left // or else the member of a group that is masked most would explain untraced hits best
			}
		}
		gains[c] = t.gain(c, expected)
	}
	t.candidates = slices.DeleteFunc(t.candidates, func(c *candidate) bool { return gains[c] < 1 })
	slices.SortStableFunc(t.candidates, func(a, b *candidate) int { return cmp.Compare(gains[b], gains[a]) })
	t.candidates = t.candidates[:min(len(t.candidates), maxCandidates)]
	l.effort += len(t.hits) * (1 + len(t.candidates)/16)
	return t
}

func (c *candidate) add(hit int, weight float64) {
	if weight > 0 {
		c.hits, c.weights = append(c.hits, hit), append(c.weights, weight)
	}
}

func (l *Locator) penalty(s site, c channel, w window) float64 {
	switch {
	case !l.fabric.isSwitch(s):
		return linkPenalty
	case c == hole && (w.length() < minLength || l.sighted(s, w.widen(-2*grain)) > 0):
		return switchPenalty + linkPenalty + 2 // a cable that fails both ways is likelier than a switch that is not quite dead
	}
	return switchPenalty
}
