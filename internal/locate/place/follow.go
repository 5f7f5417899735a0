package place

import (
	"math"

	"dropsight/internal/topology"
)

// Course is what has become of a named fault.
type Course uint8

// The courses.
const (
	Quiet  Course = iota // it did no harm in the question's time
	Steady               // its rows lose alike
	Uneven               // its harm keeps to a part of its rows, so it has to be decided again
)

// Follow reads only the rows of a fault that was named earlier. If it is steady, it returns the fault with the
// same place, and with the hits and rates of the question's time.
func Follow(q Question, named *Fault) (_ Fault, _ Course, work int) {
	e := newEvidence(q, []Site{named.Site})
	picks := named.Picks
	if picks == Destinations {
		picks = All
	}
	c := e.fit(named.Site, picks, 0)
	if c.gain < 2*spellCost || anyHarm(c.rate) < named.Rate/10 {
		return *named, Quiet, e.work
	}
	e.assume([]*cause{c})
	if e.unevenness(c) > linkCost+lastBar {
		return *named, Uneven, e.work
	}
	found := []Fault{e.describe(c)}
	f := &found[0]
	e.attribute(c, f, found)
	if len(f.Hits) == 0 {
		return *named, Quiet, e.work
	}
	f.Links, f.Device, f.Cable, f.Rivals = named.Links, named.Device, named.Cable, named.Rivals
	f.Odds, f.Real, f.Sharp, f.Final = named.Odds, named.Real, named.Sharp, named.Final
	f.Confirmed = named.Confirmed || e.lead(e.explain(e.assumed), explanation{})+c.cost() >= realOdds
	return *f, Steady, e.work
}

// unevenness returns the best odds that the assumed cause's harm goes by some other link: that its rows across
// that link lose at least twice as much as the rest.
func (e *evidence) unevenness(c *cause) (most float64) {
	type count struct{ hits, trains float64 }
	var all count
	byLink := map[topology.LinkID]count{}
	hits := map[*sample]float64{}
	for _, h := range harmOf(c) {
		hits[h.sample] = h.hits
	}
	clock := clockOf(c.on)
	for k, x := range c.crossings {
		if x.Chosen || x.Question {
			continue
		}
		worst, spared := x.counts(c.on, &clock)
		own := count{hits[x.sample], c.affects[k] * x.dose * (worst[Whole] + spared[Whole])}
		all = count{all.hits + own.hits, all.trains + own.trains}
		for _, l := range x.Path.Certain {
			byLink[l] = count{byLink[l].hits + own.hits, byLink[l].trains + own.trains}
		}
	}
	for _, across := range byLink {
		seen, allowed := across.hits/all.hits, 2*across.trains/(all.trains+across.trains)
		if seen > allowed {
			rest := (1 - seen) * math.Log(max(1-seen, 1e-9)/(1-allowed))
			most = max(most, all.hits*(seen*math.Log(seen/allowed)+rest))
		}
	}
	return most
}
