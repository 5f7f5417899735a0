package loop

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Beside settled faults, nearly every untraced warning is theirs, and a link has warnings of its own only on
// the paths that avoid them. A counter must wear down by just the traffic that could have raised it.

// masking is what the counters know of settled faults.
type masking struct {
	settled   bool                        // there are some
	exposed   map[topology.LinkID]float64 // see exposedShare; since exposedAt
	exposedAt api.Instant
}

// noteSettled starts the counters and the bar afresh once faults are settled, since those faults have raised them.
func (l *Loop) noteSettled() {
	settled := l.Settled != nil && l.Settled()
	if settled && !l.settled {
		l.owe(-l.owed)
		l.untraced, l.unexplained = 0, 0
		for i := range l.links {
			l.links[i].odds = 0
		}
	}
	const exposedFor = 20 * time.Second
	if settled != l.settled || l.now.Sub(l.exposedAt) > exposedFor {
		l.exposed, l.exposedAt = map[topology.LinkID]float64{}, l.now
	}
	l.settled = settled
}

// noteTraced takes a warning into the share of those without a trace, as far as it may be news.
func (l *Loop) noteTraced(r route.Route, baseline, believed float64) {
	weight := 1.0 / 16
	if l.settled {
		weight *= baseline / (baseline + believed)
	}
	if l.untraced *= 1 - weight; !l.exact(r) {
		l.untraced += weight
	}
}

// exposedShare returns the share of a link's traffic that crosses no named fault, by its surveys.
func (l *Loop) exposedShare(link topology.LinkID) float64 {
	if !l.settled {
		return 1
	}
	share, known := l.exposed[link]
	if !known {
		exposed, all := 1.0, 1.0 // a link without surveys counts as exposed
		for _, p := range l.Surveys.Across(link) {
			if p.Chosen {
				continue
			}
			if all++; !l.accounted(p.Route) {
				exposed++
			}
		}
		if share = exposed / all; l.Visible != nil {
			share = min(share, l.Visible(link))
		}
		l.exposed[link] = share
	}
	return share
}

// overHarmless returns the odds for a floor fault, against a link that loses too little to matter.
// Beside settled faults a test begins late, and may meet only a fault's last moment, which loses as little.
// But a harmless link would go on losing, so the rounds across it at other times count too.
func (tr *trial) overHarmless() float64 {
	odds := tr.floorOdds(harmlessRate)
	if !tr.settled || tr.fullSize {
		return odds
	}
	const rates = 4 // each half of the last
	steady := math.Inf(1)
	for i := range rates {
		rate := harmlessRate / float64(int(1)<<i)
		against, perTrain := tr.floorOdds(rate), rate*tr.trainLength/tr.ways
		for _, s := range tr.offTime {
			against += perTrain*s.trains - s.short*math.Log1p(perTrain/s.baseline)
		}
		steady = min(steady, against)
	}
	return max(odds, steady)
}

// quietBeside reports whether routine traffic clears a wider site of a link's fault: while the link gave
// its warnings, the site's other traffic gave a small part of those that even half of the floor's rate would.
// Beside settled faults, the one round that meets a fault often has no room for the controls that would show as much.
func (l *Loop) quietBeside(site route.Site, place *cause, firstRound api.Instant) bool {
	const leastOwn, leastDue, smallPart = 4, 20, 0.25
	if !l.settled || place.link == nil {
		return false
	}
	around, own := interval.At(firstRound).Widen(2*SpellGap), []*pool.Hit(nil)
	for _, h := range l.links[place.site.Link].hits {
		if !h.Retest && !h.Removed() && around.Holds(h.At) && l.exact(h.Route) {
			own = append(own, h)
		}
	}
	if len(own) < leastOwn {
		return false
	}
	during := interval.Of(slices.MinFunc(own, pool.ByTime).At, slices.MaxFunc(own, pool.ByTime).At)
	trains, others := -float64(l.loads[place.site.Link]), map[*pool.Hit]bool{}
	for _, link := range l.Fabric.Members(site) {
		if l.faulty[link] {
			continue
		}
		trains += float64(l.loads[link]) * l.exposedShare(link)
		for _, h := range l.links[link].hits {
			if !h.Retest && during.Holds(h.At) && l.exact(h.Route) && l.Fabric.Crosses(place.site, h.Route) == 0 {
				others[h] = true
			}
		}
	}
	due := floorRate / 2 * l.trainLength * trains * (1 - l.untraced) * during.Length().Seconds()
	return due >= leastDue && float64(len(others)) < smallPart*due
}
