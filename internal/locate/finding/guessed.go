package finding

import (
	"slices"

	"dropsight/internal/locate/route"
)

// withGuessedCables lists a link with its parallel cables while only a guess about its far switch tells them apart.
func withGuessedCables(fabric *route.Fabric, p place) place {
	if fabric == nil || p.form != oneLink || len(p.links) == 0 || !fabric.Guessed(p.links[0]) {
		return p
	}
	link := p.links[0]
	p.form, p.sites, p.links = shortlist, slices.Clone(p.sites), slices.Clone(p.links)
	p.why = "The switch at the far end has not yet shown that its answers tell these parallel cables apart."
	for _, other := range fabric.Parallel(link) {
		if other != link {
			p.sites = append(p.sites, route.LinkSite(other))
			p.add(other)
		}
	}
	return p
}
