package place

import (
	"math"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Course is what has become of a named fault.
type Course uint8

// The courses.
const (
	Quiet  Course = iota // it did no harm in the question's time
	Steady               // its rows lose alike
	Risen                // its rows lose more than it explains
	Uneven               // its harm keeps to a part of its rows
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
	rise := anyHarm(c.rate) / anyHarm(named.rate)
	if c.gain < 2*spellCost || rise < 0.3 && c.gain < realOdds {
		return *named, Quiet, e.work
	}
	if rise > 2 && c.hits*(1/rise-1+math.Log(rise)) > loudOdds/2 {
		return *named, Risen, e.work
	}
	e.assume([]*cause{c})
	// What is new could be the start of another fault, just after this one ended.
	seen := e.bin(named.During.Until) + 1
	_, uneven := e.unevenness(c, c.on)
	_, unevenLately := e.unevenness(c, c.on>>seen<<seen)
	if uneven > linkCost+lastBar || unevenLately > doubtOdds {
		return *named, Uneven, e.work
	}
	found := []Fault{e.describe(c)}
	f := &found[0]
	e.attribute(f, found)
	if len(f.Hits) == 0 {
		return *named, Quiet, e.work
	}
	f.Links, f.Device, f.Cable, f.Rivals = named.Links, named.Device, named.Cable, named.Rivals
	f.Odds, f.Real, f.Sharp, f.Final = named.Odds, named.Real, named.Sharp, named.Final
	f.Confirmed = named.Confirmed || e.freshOdds(c, named.weighed) >= realOdds
	f.weighed = named.weighed
	for g := range f.rate {
		f.rate[g] *= min(1, 1.1/rise) // what is expected of it rises slowly, lest it take a neighbour's loss
	}
	return *f, Steady, e.work
}

// freshOdds returns the odds for the assumed cause from only the hits after some time, on paths that were traced
// after that time too.
func (e *evidence) freshOdds(c *cause, after api.Instant) (odds float64) {
	for k, x := range c.crossings {
		gain := 0.0
		for _, cell := range x.cells {
			if cell.at > after && x.Traced > after && c.on.has(cell.bin) {
				gain += cell.trains * max(0, hitGain(cell.expected, c.affects[k]*x.part*c.rate[cell.grade])-1)
			}
		}
		odds += min(gain, e.voices[x.voice].trust)
	}
	return odds
}

// unevenness returns the link that an assumed cause's harm goes by most in some time, with the odds that its rows
// across that link lose at least half as much again as the rest.
func (e *evidence) unevenness(whole *cause, during times) (link topology.LinkID, most float64) {
	c := new(*whole)
	c.clock = clockOf(during)
	type count struct{ hits, trains float64 }
	var all count
	byLink := map[topology.LinkID]count{}
	hits := map[*sample]float64{}
	for _, h := range harmOf(c) {
		hits[h.sample] = h.hits
	}
	grade := c.grade()
	for k, x := range c.crossings {
		if x.Chosen || x.Question {
			continue
		}
		_, spared := x.counts(c.clock)
		own := count{hits[x.sample], hits[x.sample] + c.affects[k]*x.part*spared[grade]}
		all = count{all.hits + own.hits, all.trains + own.trains}
		for _, l := range x.Path.Certain {
			byLink[l] = count{byLink[l].hits + own.hits, byLink[l].trains + own.trains}
		}
	}
	for l, across := range byLink {
		seen, allowed := across.hits/all.hits, 3*across.trains/(2*all.trains+across.trains)
		if seen <= allowed {
			continue
		}
		rest := (1 - seen) * math.Log(max(1-seen, 1e-9)/max(1-allowed, 1e-9))
		if odds := all.hits * (seen*math.Log(seen/allowed) + rest); odds > most || odds == most && l < link {
			link, most = l, odds
		}
	}
	return link, most
}
