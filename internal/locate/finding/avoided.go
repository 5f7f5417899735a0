package finding

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/infer"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
)

// A list that has a named link is taken for more of that link's fault, and gets no finding. That must not hide a second fault,
// whose untraced hits the first would explain as well. So a list leaves out the named links that cannot account for its harm.

// avoidedBy returns the findings that stand on verdicts of their own, and whose places the traces of a link's hits led round,
// on different five-tuples and at several moments.
func (t *Tracker) avoidedBy(v *infer.Verdict, hits []*pool.Hit, upheld map[*finding]bool) (avoided []*finding) {
	if hits[0].Kind != api.Loss || v.Site.Kind != route.Link || v.Hole() || v.Misfit || len(v.Rivals) == 0 || t.Untraced {
		return nil
	}
	traced := filter(hits, func(h *pool.Hit) bool {
		return !h.Retest && h.Taken().Traced() && t.Fabric.Crosses(v.Site, h.Taken()) >= route.Certain
	})
	for _, g := range t.all {
		if !upheld[g] || !g.named() && !t.stands(g) || g.has(v.Site.Link) {
			continue
		}
		if t.momentsRound(&g.place, spread(traced, 64)) >= leastMoments {
			avoided = append(avoided, g)
		}
	}
	return avoided
}

// placeBeside is placeOf, less the links of some findings. A rival that is left with no link of its own still keeps the place a list.
func (t *Tracker) placeBeside(others []*finding, v *infer.Verdict, hits []*pool.Hit) place {
	if len(others) == 0 {
		return t.placeOf(hits[0].Kind, v, hits)
	}
	var theirs place
	for _, g := range others {
		theirs.sites = append(theirs.sites, g.sites...)
		theirs.add(g.links...)
	}
	rest := *v
	rest.Rivals = slices.DeleteFunc(slices.Clone(v.Rivals), func(s route.Site) bool {
		return slices.Contains(theirs.sites, s) || s.Kind == route.Link && theirs.has(s.Link)
	})
	all := t.placeOf(hits[0].Kind, &rest, hits)
	own := all
	own.links = slices.DeleteFunc(slices.Clone(all.links), theirs.has)
	if t.twins(&own) {
		return all
	}
	return own
}
