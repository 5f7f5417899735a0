package infer

import (
	"math"
	"slices"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// rivals returns the sites of the explanations without f that are within the margin of the best:
// each other site in its place, each in the place of it and its neighbours, and the best set of other sites.
func (s *search) rivals(f *fault, own []int32) (rivals []route.Site) {
	was := s.state()
	defer s.restore(was.faults)
	if parts := slices.DeleteFunc(slices.Clone(s.faults), func(g *fault) bool { return s.main(g) != f }); len(parts) > 1 {
		// Sites are compared at one rate each.
		for _, g := range parts {
			s.remove(g)
		}
		if whole := s.fitBest(f.site, nil); whole != nil {
			f = whole
		}
		s.add(f)
		was = s.state()
	}
	sites, margin := s.explainers(own, f), s.Margin
	if s.faint(f) && f.plain >= manyDraws {
		margin = s.FaintMargin
	}
	near := func(likelihood float64, old, fresh []*fault) bool {
		difference := was.likelihood - likelihood
		// The lead may rest on trains that nobody has vouched for.
		confirmed, hull := difference, s.hull(f)
		for _, g := range old {
			hull = hull.Join(s.hull(g))
		}
		hull = s.commonTime(hull).Widen(interval.Grain)
		// If a rival picks pairs whose trains cross both sites or neither, doubts about those trains favour neither.
		same := len(old) == 1 && len(fresh) == 1 && s.picking(fresh[0]) && (s.atHost(f.site) || s.sameTrains(f, fresh[0]))
		for _, g := range old {
			_, most := s.Exposure.ConfirmedRange(g.site, hull)
			confirmed += s.credit(g, hull, most, same)
		}
		for _, g := range fresh {
			least, _ := s.Exposure.ConfirmedRange(g.site, hull)
			confirmed -= s.credit(g, hull, least, same)
		}
		// Or on trains that a heavier fault took.
		masked := 0.0
		for _, g := range old {
			masked -= g.plain * g.weight * math.Log(s.spared(g))
		}
		for _, g := range fresh {
			masked += g.plain * g.weight * math.Log(s.spared(g))
		}
		difference = min(difference, confirmed)
		difference += min(masked, 0)
		beyond := difference > (s.Margin+2*s.Penalty)*f.weight+s.Tolerance*4*f.hits && len(old)+len(fresh) == 2
		return !beyond && s.lead(difference, old, fresh) < margin
	}
	for _, site := range sites {
		if s.mayBePartOf(f, site) {
			rivals = append(rivals, site)
		} else if s.merge(f, site, func() bool {
			old := slices.DeleteFunc(slices.Clone(was.faults), func(g *fault) bool { return slices.Contains(s.faults, g) })
			return near(s.likelihood, old, s.faults[len(s.faults)-1:])
		}) {
			rivals = append(rivals, site)
			s.restore(was.faults)
		}
	}
	s.remove(f)
	for _, site := range sites {
		if site == f.site {
			continue
		}
		if g := s.fitBest(site, nil); g != nil && g.hits > f.hits/2 && near(s.likelihood+g.gain, []*fault{f}, []*fault{g}) {
			rivals = append(rivals, site)
		}
	}
	s.add(f)
	instead := func(sites []route.Site, narrow bool) {
		s.replace(f, own, sites, narrow)
		if old, fresh := s.changed(was, f); len(fresh) > 0 && near(s.likelihood, old, fresh) {
			for _, g := range fresh {
				rivals = append(rivals, g.site)
			}
		}
		s.restore(was.faults)
	}
	for _, narrow := range s.ways(f) {
		instead(sites, narrow)
	}
	if ports := s.ports(f, own); ports != nil {
		instead(ports, true)
	}
	if s.atHost(f.site) && s.picking(f) { // a cable cannot tell addresses apart, but its switch can
		rivals = append(rivals, slices.DeleteFunc(s.Fabric.Around(f.site.Link), func(site route.Site) bool { return site.Kind != route.Switch })...)
	}
	return distinct(slices.Concat(rivals, s.feeders(f), s.funnels(f)))
}

// sameTrains reports whether the pairs that a wider site picks have no other way through it than f's link.
func (s *search) sameTrains(f, picker *fault) bool {
	if f.site.Kind != route.Link || picker.site.Kind <= route.Cable || !s.Fabric.Has(picker.site, f.site.Link) {
		return false
	}
	return !slices.ContainsFunc(s.picks[picker.column].pairs, func(pr pair) bool {
		way := pr.hit.Untraced()
		return pr.picked && s.Fabric.Crosses(f.site, way) < route.Certain*s.Fabric.Crosses(picker.site, way)
	})
}

func (s *search) atHost(site route.Site) bool {
	return site.Kind == route.Link && s.Fabric.HostLink(site.Link)
}

// spared returns the share of a faint fault's exposure that lost no run of probes to another. Only such a train can show a faint loss.
func (s *search) spared(f *fault) float64 {
	const least = 0.1 // counts are too rough to tell a smaller share from none
	if !s.Loss || !s.faint(f) {
		return 1
	}
	taken := 0.0
	f.each(func(e *entry) {
		if h := &s.Hits[e.hit]; h.Class != Few && !h.Retest && !e.stray {
			taken += float64(e.p*h.Trains) * (1 - f.harm(e)/max(s.intensity[e.hit], f.harm(e)))
		}
	})
	return max(1-taken/f.rotation, least)
}

// credit is what a fault's likelihood gains if only confirmed trains count as its exposure during v. Its own hits are confirmed.
// With onlySpared, the pairs that it harms gain it nothing.
func (s *search) credit(f *fault, v interval.Interval, confirmed float64, onlySpared bool) float64 {
	clock := s.clock(f.site)
	clock.advance(v.From)
	presumed := clock.advance(v.Until)
	var spared, harmed float64
	if p, ok := s.picks[f.column]; ok {
		spared, harmed = s.pickedCredit(f, p, v, confirmed/presumed)
	} else {
		harmed = f.plain * f.weight * math.Log(presumed/max(confirmed, min(sum(f.raw)*presumed, presumed)))
	}
	if onlySpared {
		return spared
	}
	return spared + harmed
}
