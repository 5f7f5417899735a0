package loop

import (
	"cmp"
	"math"
	"slices"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// One fault is believed sooner than two. So where controls are few, a healthy link explains the losses of two neighbours better than they do.
// Their own warnings give them away, and what was lost across such a link convicts no other.

// leadApart is lead on only the rows that avoid the two such links which account for most of the witnesses' losses. Those are rivals then.
// Beside a storm every link has warnings, and it takes more than two of them to stand in for a fault.
func (l *Loop) leadApart(m *model, best explanation, tr *trial) (odds float64, rivals []route.Site) {
	var apart []route.Site
	avoids := func(s sample) bool {
		return !slices.ContainsFunc(apart, func(site route.Site) bool { return slices.Contains(s.sites, site) })
	}
	lost := func(c *cause) (short float64) {
		for _, s := range tr.witnesses {
			if avoids(s) && slices.Contains(s.sites, c.site) {
				short += s.short
			}
		}
		return short
	}
	warned := slices.DeleteFunc(slices.Clone(m.causes), func(c *cause) bool {
		return c.link == nil || slices.Contains(tr.place, c.site.Link) || best.has(c) || lost(c) == 0 || l.warnedOf(c, m, best) < warnedFrom
	})
	for range min(len(warned), mostApart) {
		if c := slices.MaxFunc(warned, func(a, b *cause) int { return cmp.Compare(lost(a), lost(b)) }); lost(c) > 0 {
			apart = append(apart, c.site)
		}
	}
	var rows []*row
	for _, s := range m.samples {
		if avoids(s) {
			rows = append(rows, s.row)
		}
	}
	odds, rivals = l.leadOn(rows, m, tr)
	return odds, append(apart, rivals...)
}

// warnedOf returns the odds for a floor fault on a link beside an explanation's faults: by its warnings from around the samples' time,
// and by the samples from between those. One from earlier or later does not clear it.
func (l *Loop) warnedOf(c *cause, m *model, beside explanation) float64 {
	odds, during := l.warnings(c.site.Link, interval.Of(m.samples[0].at, m.samples[len(m.samples)-1].at).Widen(SpellGap), beside)
	if odds < warnedFrom {
		return odds
	}
	chances := m.chances(beside.faults)
	for _, x := range c.crossings {
		s, rate := &m.samples[x.sample], floorRate*l.trainLength*x.p
		// Where the explanation has a fault, its rate was fitted to the loss, whichever link that was on.
		if during.Holds(s.at) && during.Holds(s.at.Add(roundLength)) && chances[x.sample] < s.baseline+rate/2 {
			odds += s.short*math.Log1p(rate/chances[x.sample]) - rate*s.trains
		}
	}
	return odds
}

// warnings returns the highest that a link's counter would have been on its warnings of some time, had an explanation been known,
// and when those came that took it there.
func (l *Loop) warnings(link topology.LinkID, within interval.Interval, known explanation) (most float64, during interval.Interval) {
	var c counter
	var run interval.Interval
	for _, h := range slices.SortedStableFunc(slices.Values(l.links[link].hits), pool.ByTime) {
		if h.Removed() || h.Retest || !within.Holds(h.At) {
			continue
		}
		chance := l.Baseline(h.Route) + l.trickled(h.Route)
		if l.settled { // their untraced warnings count on every host's link
			chance += l.believed(h.Route)
		}
		for _, f := range known.faults {
			chance += f.rate * float64(l.Fabric.Crosses(f.site, h.Route))
		}
		if c.odds, c.at = l.worn(link, &c, h.At), h.At; c.odds == 0 {
			run.From = h.At
		}
		c.odds += math.Log1p(floorRate * l.trainLength * float64(l.Fabric.Crosses(route.LinkSite(link), h.Route)) / chance)
		if run.Until = h.At; c.odds > most {
			most, during = c.odds, run
		}
	}
	return most, during
}
