// Package veto checks a proposed place against direct measurements, before anything is published.
//
// The search that proposes a place trusts its model: that a trace shows the path that a train had, and that links
// carried what their weights say. Both fail when routes move. So every site that the harmed five-tuples may have
// crossed stays a suspect until one of these clears it:
//
//	witness.go   enough of those five-tuples went round it, at more moments than a route change could fake
//	bypass.go    traffic between live hosts crossed it while the fault was on, and kept off the proposed place
//	clear.go     a trace got across it while the loss was total
//
// A site that most of those five-tuples keep to stays all the same (lopsided.go, ports.go), and other faults' hits do not count (others.go).
//
// It does no I/O, and has no exemptions.
package veto

import (
	"cmp"
	"slices"

	"dropsight/internal/locate/exposure"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// A Claim is what the search makes of some hits.
type Claim struct {
	Sites  []route.Site                        // the likeliest first
	Links  []topology.LinkID                   // in order
	Switch bool                                // it names the switch of its first site, and none of that switch's links
	Hits   []*pool.Hit                         // in order of time
	Nearby []*pool.Hit                         // all of its kind and time, whoever has them
	Around func(interval.Interval) []*pool.Hit // the same for another time. It may be nil
	During interval.Interval
	Whole  bool    // it is about trains that were lost whole
	Rate   float64 // the chance that it harms a train
	Noise  float64 // the share of its hits that the baseline would have given
	// Usual is the hits that the baseline would have given its site during its time, and Background those of the whole fleet.
	Usual, Background float64
	// Rerouted says that it is a partial loss, and that routes have lately changed on its way. Its Rate may then be far off.
	Rerouted bool
	// Settled says that routes have not been seen to change on its way.
	Settled bool
}

// Measurements are what can clear a suspect.
type Measurements struct {
	Fabric  *route.Fabric
	Meter   *exposure.Meter
	Surveys *survey.Book
	// Untraced says that traces do not show the paths that probes take.
	Untraced bool
	// Unsettled reports whether a route crosses a cable or switch that has lately been down, so that it may have been out of use.
	Unsettled func(route.Route) bool
}

// A Ruling says what keeps a claim from standing as it is.
type Ruling struct {
	// Suspects are the sites outside the claim that may be at fault in its place.
	Suspects []route.Site
	// Covered says that the other claims may have caused all of its hits.
	Covered bool
	// Selective says that the fault spares most pairs of hosts, or most five-tuples, altogether.
	Selective bool
	// Work is the suspects times the hits that each may have been compared with.
	Work int
}

// check is one claim under examination.
type check struct {
	Measurements
	Claim
	larger, peers  []Claim
	witnesses      []witness
	onClaim        []chances           // by witness: that it crossed the claim's likeliest site
	pairs          int                 // of hosts that it has hit
	heard          float64             // the share of the traced five-tuples that are witnesses
	spells         []interval.Interval // in which it did harm
	middle, around interval.Interval   // see middleHalf; and the time of the surveys that speak for the claim's
	cutOff         map[[2]int32]bool   // see racksCutOff
	nearby         *route.Index        // see anyOtherNear; nil until needed
	nearbyRoutes   []route.Route       // by their numbers in that
	unowned        []timedRoute        // see baselineTraces; nil until needed
	selective      bool                // it spares most pairs of hosts, or most five-tuples, altogether
}

// Check examines a claim, which must have a site. Beside it are the faults of the same time that are far larger, and the rest.
func (m Measurements) Check(claim Claim, larger, peers []Claim) Ruling {
	c := &check{Measurements: m, Claim: claim, larger: larger, peers: peers}
	starved := c.starved()
	c.Untraced = c.Untraced || c.Rerouted && !c.seenInUse() || starved
	all := c.callWitnesses()
	c.pairs = pairsOf(all)
	if c.witnesses = c.independent(all, larger); c.witnesses == nil {
		return Ruling{Covered: len(all) > 0}
	}
	if !c.Whole { // a hit that a peer may have caused refutes nothing
		if own := c.independent(c.witnesses, peers); own != nil {
			c.witnesses = own
		} else if starved {
			return Ruling{Covered: true}
		}
	}
	c.middle, c.around = c.middleHalf(), c.surveyed()
	c.cutOff = c.racksCutOff()
	c.selective = c.Whole || c.picksPairs()
	ruling := Ruling{Selective: c.selective && c.Rate < total}
	// Two faults are tried in place of a switch, which is the wider blame, or of a site that the traces never got to.
	paired := c.Sites[0].Kind == route.Switch && !c.Whole || c.Whole && c.diedBefore(c.Sites[0])
	suspects := c.suspects()
	ruling.Work = len(suspects) * (len(c.witnesses) + min(len(c.Nearby), mostNearby))
	var partial []suspect
	var lopsided []route.Site
	if !c.Whole || c.Rate < total {
		lopsided = c.lopsided(suspects)
	}
	for _, s := range suspects {
		// Routes that flap make some traces wrong at many moments, and a fault that picks pairs spares the traffic that would clear it.
		alone, keptTo := !c.refuted(s), slices.Contains(lopsided, s.site)
		switch {
		case (alone || keptTo) && c.tested(s.site):
		case keptTo && (alone || !c.Whole), (alone || keptTo) && !c.cleared(s.site), alone && c.harmedBeside(s.site):
			ruling.Suspects = append(ruling.Suspects, s.site)
		case !alone && paired && s.total >= leastPart*float64(len(c.witnesses)) && !c.cleared(s.site):
			partial = append(partial, s)
		}
	}
	ruling.Suspects = append(ruling.Suspects, c.accomplices(partial)...)
	ruling.Suspects = append(ruling.Suspects, c.fewPorts(suspects)...)
	ruling.Suspects = append(ruling.Suspects, c.filtering()...)
	return ruling
}

// holds reports whether the claim is true if the fault is at s.
func (c *check) holds(s route.Site) bool {
	if c.Switch {
		return s.Kind == route.Switch && s.Device == c.Sites[0].Device
	}
	listed := func(l topology.LinkID) bool { _, found := slices.BinarySearch(c.Links, l); return found }
	if s.Kind == route.Switch && c.Whole && !slices.ContainsFunc(c.Sites, func(own route.Site) bool { return own.Kind > route.Cable && own.Device == s.Device }) {
		return false // a switch that discards traffic has healthy links
	}
	return slices.ContainsFunc(c.Fabric.LinksOf(s), listed)
}

// accomplices returns the suspects that account for the witnesses in twos, although none does alone.
func (c *check) accomplices(partial []suspect) (sites []route.Site) {
	slices.SortStableFunc(partial, func(a, b suspect) int { return cmp.Compare(b.total, a.total) })
	partial = partial[:min(len(partial), mostPaired)]
	for i, a := range partial {
		for _, b := range partial[:i] {
			if c.refuted(a, b) {
				continue
			}
			// If one of the two is a port of the claim's switch, the list has a faulty link without the other.
			if ports := slices.DeleteFunc([]route.Site{a.site, b.site}, func(s route.Site) bool { return !c.ownPort(s) }); len(ports) > 0 {
				sites = append(sites, ports...)
			} else {
				sites = append(sites, a.site, b.site)
			}
		}
	}
	slices.SortFunc(sites, route.Compare)
	return slices.Compact(sites)
}

// ownPort reports whether a site is a link into or out of the switch that a claim of partial loss has first.
func (c *check) ownPort(s route.Site) bool {
	at, link := c.Sites[0], &c.Fabric.Links[s.Link]
	return !c.Whole && at.Kind == route.Switch && s.Kind == route.Link && (link.From == at.Device || link.To == at.Device)
}
