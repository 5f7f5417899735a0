package veto

import (
	"slices"

	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// A suspect is a site with how each witness bears on it.
type suspect struct {
	site    route.Site
	crossed []chances
	parts   []part
	total   float64 // of the traced parts
}

// chances are those of a witness having crossed a site: by its trace, and without it.
type chances struct{ traced, anyways float32 }

// A part is how much of a witness's harm a site could account for, likewise.
type part struct{ traced, anyways float64 }

// chancesOf fills in each witness's chances of a site.
func (c *check) chancesOf(site route.Site, sheet *route.Sheet, each []chances) []chances {
	sheet.Turn(site)
	for i := range each {
		each[i] = chances{sheet.Crosses(i), sheet.CrossesUntraced(i)}
	}
	return each
}

// suspects weighs the sites that the witnesses share. It allows each to lose everything.
// One that few of a pair's trains cross still cannot account for losing most of them.
func (c *check) suspects() []suspect {
	off, rate := slack, min(c.Rate, 1)
	if !c.Whole {
		off = doubled
	}
	partOf := func(onSite, onClaim float32, missed bool) float64 {
		const least = 1e-6
		switch {
		case missed: // it speaks no more against the suspect than against the claim
			return 1
		case onSite == 0:
			return 0
		}
		return min(off*float64(onSite)/max(rate*float64(onClaim), least), 1)
	}
	sites, n := c.sharedSites(), len(c.witnesses)
	sheet := c.Fabric.NewSheet(n, func(i int) route.Route { return c.witnesses[i].route })
	c.onClaim = c.chancesOf(c.Sites[0], sheet, make([]chances, n))
	missed := make([]struct{ traced, anyways bool }, n) // every site of the claim
	for i, w := range c.witnesses {
		missed[i].traced, missed[i].anyways = c.reach(c.Fabric, w.route) == 0, c.reach(c.Fabric, w.route.Untraced()) == 0
	}
	suspects, crossed, parts := make([]suspect, len(sites)), make([]chances, n*len(sites)), make([]part, n*len(sites))
	for k, site := range sites {
		s := suspect{site: site, crossed: c.chancesOf(site, sheet, crossed[k*n:][:n]), parts: parts[k*n:][:n]}
		for i, p := range s.crossed {
			s.parts[i].traced = partOf(p.traced, c.onClaim[i].traced, missed[i].traced)
			s.parts[i].anyways = partOf(p.anyways, c.onClaim[i].anyways, missed[i].anyways)
			s.total += s.parts[i].traced
		}
		suspects[k] = s
	}
	return suspects
}

// A headcount counts each witness once. They come in order, numbered from 1.
type headcount struct{ n, last int16 }

// add reports whether the witness is new.
func (h *headcount) add(witness int) bool {
	if h.last == int16(witness) {
		return false
	}
	h.n, h.last = h.n+1, int16(witness)
	return true
}

// sharedSites returns the sites outside the claim that a good part of the witnesses may have crossed,
// whatever their traces say.
func (c *check) sharedSites() (sites []route.Site) {
	f := c.Fabric
	links, switches := make([]headcount, len(f.Links)), make([]headcount, len(f.Devices))
	others := map[route.Site]int{} // cables, and a switch's routes to the receivers, which only lose everything
	for i, w := range c.witnesses {
		f.Each(w.route.Untraced(), func(l topology.LinkID, _ float32) {
			link := &f.Links[l]
			if links[l].add(i+1) && c.Whole && links[link.Reverse].last != links[l].last {
				others[f.CableSite(l)]++
			}
			if switches[link.To].add(i+1) && c.Whole && !f.Devices[link.To].Host {
				others[route.Site{Kind: route.Switch, Device: link.To, Scope: w.route.Scope(route.ToRack)}]++
				others[route.Site{Kind: route.Switch, Device: link.To, Scope: w.route.Scope(route.ToEnd)}]++
			}
		})
	}
	take := func(s route.Site, n int) {
		if n > 0 && float64(n) >= leastPart*float64(len(c.witnesses)) && !c.holds(s) {
			sites = append(sites, s)
		}
	}
	for l, count := range links {
		take(route.LinkSite(topology.LinkID(l)), int(count.n))
	}
	for _, d := range f.Switches {
		take(route.Site{Kind: route.Switch, Device: d}, int(switches[d].n))
	}
	for s, n := range others {
		take(s, n)
	}
	slices.SortFunc(sites, route.Compare)
	return sites
}
