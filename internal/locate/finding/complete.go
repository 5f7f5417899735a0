package finding

import (
	"maps"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// The veto clears sites one by one, and each clearing takes the finding's hits for one fault's on known routes. Beside another fault,
// or while routes move, several may be wrong at once, and leave a list of healthy links. A long list sends nobody to a port anyway.
// So at such times it also has the rest of the way that its hits took, which cannot be without the fault.

// shortList is the most links that twins are likely to be, or the most sites for a total loss.
const shortList = 4

// suspects returns the links to publish for a finding.
func (t *Tracker) suspects(f *finding) []topology.LinkID {
	const often = 0.2
	if f.form != shortlist || t.twins(&f.place) || f.total.hole() && !f.critical {
		return f.links
	}
	all := place{links: slices.Clone(f.links)}
	for _, l := range f.links { // only traces that die tell twins apart
		if !f.total.hole() || f.perTrain < 0.5 {
			all.add(t.Fabric.Twins(l)...)
		}
	}
	if t.atOneSwitch(f) {
		return all.links[:min(len(all.links), maxSuspects)]
	}
	hits := spread(filter(f.hits, (*pool.Hit).Mapped), 64)
	if len(f.links) <= shortList && (t.inLine(f.links, hits) || len(f.sites) > 0 && f.sites[0].Kind == route.Switch && !f.total.hole()) || f.total.hole() && len(f.sites) <= shortList && !slices.ContainsFunc(f.sites, scoped) || !t.troubled(f) {
		return all.links[:min(len(all.links), maxSuspects)]
	}
	if len(hits) == 0 && f.shown != nil {
		all.add(t.placeIn(f.shown).links...)
	}
	shares := map[topology.LinkID]float64{}
	for i, h := range hits {
		r := h.Taken()
		if t.Untraced || h.Whole() {
			r = r.Untraced()
		}
		t.Fabric.Each(r, func(l topology.LinkID, p float32) {
			if shares[l] += float64(p) / float64(len(hits)); i == len(hits)/2 {
				shares[l]++
			}
		})
	}
	maps.DeleteFunc(shares, func(l topology.LinkID, share float64) bool { return share < often || all.has(l) })
	rest := slices.Sorted(maps.Keys(shares))
	all.add(rest[:min(len(rest), max(maxSuspects-len(all.links), 0))]...)
	return all.links
}

func scoped(s route.Site) bool { return s.Scope.By != route.All }

// inLine reports whether nearly all hits may have crossed each of some links, as they do twins.
func (t *Tracker) inLine(links []topology.LinkID, hits []*pool.Hit) bool {
	return !slices.ContainsFunc(links, func(l topology.LinkID) bool {
		return 5*count(hits, func(h *pool.Hit) bool { return t.Fabric.Crosses(route.LinkSite(l), h.Taken()) > 0 }) < 4*len(hits)
	})
}

// troubled reports whether routes were unsettled around a finding's place, or another fault was on.
func (t *Tracker) troubled(f *finding) bool {
	return len(f.sites) > 0 && f.sites[0].Kind != route.Everywhere && t.unsettled(f) || slices.ContainsFunc(t.all, func(g *finding) bool {
		return g != f && g.kind != api.Corruption && !g.empty() && g.total.during.Widen(time.Second).Meets(f.total.during)
	})
}
