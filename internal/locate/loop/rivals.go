package loop

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// lead returns the odds by which the best explanation beats the best without some of its causes, and the sites of those that are too close.
func (l *Loop) lead(m *model, best explanation, place []*cause) (odds float64, rivals []route.Site) {
	apart := map[*cause]bool{}
	separable := func(c *cause) bool {
		if _, asked := apart[c]; !asked {
			apart[c] = l.separable(c.site, place[0].site)
		}
		return apart[c]
	}
	silent := map[*cause]bool{}
	quiet := func(c *cause) bool {
		if _, asked := silent[c]; !asked {
			silent[c] = l.quietBeside(c.site, place[0], m.samples[0].at)
		}
		return silent[c]
	}
	// Ports of one switch often fail together, so it takes a measurement to rule that out. But where none could, the one fault is believed.
	s := search{model: m, barred: place, price: func(faults []fault) (cost float64) {
		var fresh []*cause
		for _, f := range faults {
			sibling := slices.ContainsFunc(fresh, func(c *cause) bool { return f.link != nil && (c.link.From == f.link.From || c.link.To == f.link.To) })
			switch {
			case f.known || best.has(f.cause):
				cost += f.cost()
				continue
			case f.link == nil && !separable(f.cause):
				cost += 2*penalty + wider
			case f.link == nil && quiet(f.cause):
				cost += f.cost() + overRivals
			case sibling && separable(f.cause):
				cost += kindred
			case sibling:
				cost += penalty + wider
			default:
				cost += f.cost()
			}
			if f.link != nil {
				fresh = append(fresh, f.cause)
			}
		}
		return cost
	}}
	odds = 2 * overRivals
	for _, other := range s.instead(best) {
		lead := s.score(best) - s.score(other)
		for _, f := range other.faults {
			if lead < overRivals+wider && !best.has(f.cause) && !slices.Contains(rivals, f.site) {
				rivals = append(rivals, f.site)
			}
		}
		odds = min(odds, lead)
	}
	if m.work >= mostWork { // some rival may not have been tried
		odds = min(odds, 0)
	}
	return odds, rivals
}

// confirmedLead is lead on only the rows whose paths were traced again. Routes may have moved unseen, and made all the others wrong at once.
func (l *Loop) confirmedLead(m *model, tr *trial) (odds float64, rivals []route.Site) {
	return l.leadOn(l.confirmedRows(m, tr.link), m, tr)
}

// leadOn is lead on only some of a model's rows.
func (l *Loop) leadOn(rows []*row, m *model, tr *trial) (odds float64, rivals []route.Site) {
	if len(rows) == len(m.samples) {
		return overRivals, nil
	}
	sure := l.newModel(rows)
	var place []*cause
	for _, c := range sure.causes {
		if c.site == route.LinkSite(tr.link) {
			place = slices.Insert(place, 0, c)
		} else if c.link != nil && slices.Contains(tr.place, c.site.Link) {
			place = append(place, c)
		}
	}
	if len(place) == 0 || place[0].site.Link != tr.link {
		return 0, nil
	}
	kept := sure.explain()
	if !slices.ContainsFunc(place, kept.has) {
		return 0, nil
	}
	return l.lead(sure, kept, place)
}

// confirmedRows returns a link's witnesses, which have a check of their own, and of the others those that were traced again,
// or each of whose links has since kept another five-tuple to the same rack.
func (l *Loop) confirmedRows(m *model, link topology.LinkID) (rows []*row) {
	type use struct {
		link topology.LinkID
		to   int32
	}
	kept := map[use]api.Instant{}
	for _, s := range m.samples {
		for _, c := range s.Route.Way.Links {
			if s.confirmed && l.exact(s.Route) {
				kept[use{c.Link, s.Route.Way.To}] = s.at
			}
		}
	}
	for _, s := range m.samples {
		shared := !slices.ContainsFunc(s.Route.Way.Links, func(c route.Crossing) bool { return kept[use{c.Link, s.Route.Way.To}] < s.at })
		if l.exact(s.Route) && (s.confirmed || !l.stale(&s.Path) && (shared || slices.Contains(s.sites, route.LinkSite(link)))) {
			rows = append(rows, s.row)
		}
	}
	return rows
}

// separable reports whether any traffic is known to cross a site and not a place.
func (l *Loop) separable(site, place route.Site) bool {
	return site.Kind == route.Everywhere || place.Kind != route.Link || slices.ContainsFunc(l.Fabric.Members(site), func(link topology.LinkID) bool {
		return link != place.Link && (l.Fabric.HostLink(link) || slices.ContainsFunc(l.Surveys.Across(link), func(p *survey.Path) bool {
			// If the site has the place among its links, naming that is true either way.
			return !p.Moved && l.Fabric.Crosses(place, p.Route) == 0 && (!l.Fabric.Has(site, place.Link) || !l.faulty[link] && !l.stale(p))
		}))
	})
}
