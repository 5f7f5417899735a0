package place

import (
	"cmp"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

func (e *evidence) verdicts(best explanation, trials []trial) []Fault {
	faults := make([]Fault, len(best.causes))
	for i, c := range best.causes {
		faults[i] = e.describe(c)
	}
	for i := range faults {
		e.attribute(&faults[i], faults)
		e.judge(&faults[i], trials[i])
	}
	return slices.DeleteFunc(faults, func(f Fault) bool { return len(f.Hits) == 0 })
}

// describe returns a cause as a fault without hits or a place.
func (e *evidence) describe(c *cause) Fault {
	first, end := c.on.bounds()
	f := Fault{
		Kind: e.Kind, Whole: c.whole(), Site: c.Site, Device: NoDevice, Picks: c.picks, For: NoDevice,
		During: interval.Of(e.instant(first), e.instant(end)), Rate: anyHarm(c.rate),
		topology: e.Topology, weighed: e.During.Until, rate: c.rate, spared: map[api.Tuple]bool{},
	}
	if c.Shape == Hole {
		f.Picks, f.For = Destinations, c.For
	}
	for k, x := range c.crossings {
		if c.affects[k] < 0.1*x.chance*c.share {
			f.spared[f.unit(x.Tuple)] = true
		}
	}
	for k, x := range c.crossings {
		if c.affects[k] > 0.5 {
			delete(f.spared, f.unit(x.Tuple))
		}
		trains, probes := x.Trains(f.During)
		f.Trains += c.affects[k] * x.part * trains
		f.Probes += c.affects[k] * x.part * probes
	}
	c.portions(e.Topology, func(l topology.LinkID, part float64) {
		trains := c.reach * part * e.Rows.Unmapped(l, f.During)
		f.Trains += trains
		f.Probes += trains * e.short[One] * MeanTrain
	})
	f.During = interval.Of(e.instant(first-1), e.instant(end+1))
	return f
}

// attribute gives a fault the hits of which it is the likeliest cause.
func (e *evidence) attribute(f *Fault, all []Fault) {
	for _, r := range e.rowsAt(f.Site) {
		var previous *row.Hit
		own := false
		for _, h := range e.hitsOf(r) {
			if r.Question || h.Kind != e.Kind || !f.During.Meets(timeOf(h)) {
				continue
			}
			if previous == nil || GradeOf(h) != GradeOf(previous) || e.bin(h.At) != e.bin(previous.At) {
				previous, own = h, e.likeliestCause(h, all) == f
			}
			if own {
				f.Hits = append(f.Hits, h)
			}
		}
	}
	slices.SortFunc(f.Hits, func(a, b *row.Hit) int { return cmp.Compare(a.At, b.At) })
	for i, h := range f.Hits {
		if i == 0 {
			f.During = timeOf(h)
		}
		f.During = f.During.Join(timeOf(h))
	}
}

// likeliestCause returns one of the faults, or nil if the hit is likelier from outside the question.
func (e *evidence) likeliestCause(h *row.Hit, all []Fault) (likeliest *Fault) {
	most := min(e.Expected(h), surest)
	for i := range all {
		if chance := all[i].Chance(h); chance > most && all[i].During.Meets(timeOf(h)) {
			likeliest, most = &all[i], chance
		}
	}
	return likeliest
}

// judge gives a fault its place: the union of the sites in all the explanations that are not excluded.
func (e *evidence) judge(f *Fault, t trial) {
	f.Odds, f.Real = t.odds, t.shows(f)
	f.Traced = t.traced >= realOdds || f.During.Length() > longestStale
	f.Sharp = f.Real && len(t.unweighed) == 0
	bar := float64(earlyBar)
	if e.Last && t.support >= realOdds && f.Picks != Pairs && f.Picks != Tuples {
		bar = lastBar
	}
	sites := slices.Concat([]Site{f.Site}, t.twins, t.unweighed)
	for _, r := range t.rivals {
		// The large wheel's trains may be overestimated where the rival is.
		if r.behind-r.estimated/5 >= bar || slices.ContainsFunc(r.standIns, f.Site.SamePlace) {
			continue
		}
		sites = append(sites, r.standIns...)
		f.Sharp = false
	}
	if senders := e.unsureSenders(f.Hits); slices.ContainsFunc(senders, func(s Site) bool { return s != f.Site }) {
		sites, f.Sharp = append(sites, senders...), false
	}
	f.Final = f.Sharp || e.Last
	for _, s := range sites {
		f.Links = append(f.Links, e.blamed(s, f.Hits)...)
	}
	slices.Sort(f.Links)
	f.Links = slices.Compact(f.Links)
	if !slices.ContainsFunc(sites, func(s Site) bool { return !s.SamePlace(f.Site) }) {
		f.Cable = f.Site.Shape == Cable
		if f.Site.inSwitch() {
			f.Device = f.Site.Device
		}
	}
	f.Rivals = nearestRivals(f, t.rivals)
}

func nearestRivals(f *Fault, all []rival) (nearest []Rival) {
	const most = 4
	listed := slices.Clone(f.Links)
	for _, r := range all {
		if s := r.standIns[0]; s.Shape == Link && !slices.Contains(listed, s.Link) && len(nearest) < most {
			nearest = append(nearest, Rival{s.Link, crossed(f.Hits, s.Link), r.behind})
			listed = append(listed, s.Link)
		}
	}
	return nearest
}

// unsureSenders returns the senders' own links, if nearly all of the hits may have been dropped by their NICs.
func (e *evidence) unsureSenders(hits []*row.Hit) (sites []Site) {
	unsure := 0
	for _, h := range hits {
		if h.Unconfirmed && h.Src >= 0 {
			unsure++
			for _, l := range e.Topology.Devices[h.Src].Out {
				sites = append(sites, Site{Link: l})
			}
		}
	}
	if 5*unsure < 4*len(hits) {
		return nil
	}
	return sites
}

// blamed returns a site's links. Those of a switch are the ones by which the hits came and went.
func (e *evidence) blamed(s Site, hits []*row.Hit) (links []topology.LinkID) {
	if !s.inSwitch() {
		return s.Links(e.Topology)
	}
	for _, h := range hits {
		for l, chance := range h.Path.Links {
			link := &e.Topology.Links[l]
			if chance < 1 && h.Chosen && e.thinning == 0 {
				continue
			}
			if (link.From == s.Device || link.To == s.Device) && !slices.Contains(links, l) {
				links = append(links, l)
			}
		}
	}
	return links
}

func crossed(hits []*row.Hit, l topology.LinkID) (n int) {
	for _, h := range hits {
		if h.Path.Chance(l) > 0 {
			n++
		}
	}
	return n
}
