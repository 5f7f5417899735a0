package locate

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/api"
)

// episodes is the register of faults that are going on or may come back.
type episodes struct {
	all         []*episode // oldest first
	firstSwitch site
	bySite      [][]*episode
}

const (
	// episodeGap is the quiet that separates two findings about one port or host.
	episodeGap  = time.Minute
	maxEpisodes = 10_000
)

func (r *episodes) open(kind api.Kind, now api.Instant) *episode {
	e := &episode{kind: kind, since: now, grew: now}
	r.all = append(r.all, e)
	return e
}

// place sets the sites where e may be.
func (r *episodes) place(e *episode, sites []site) {
	if slices.Equal(e.sites, sites) {
		return
	}
	for _, s := range e.sites {
		r.bySite[s] = slices.DeleteFunc(r.bySite[s], func(other *episode) bool { return other == e })
	}
	e.sites, e.claiming, e.changed = sites, sites, true
	if links, _ := slices.BinarySearch(sites, r.firstSwitch); links > 0 {
		e.claiming = sites[:links]
	}
	for _, s := range sites {
		r.bySite[s] = append(r.bySite[s], e)
	}
}

// lately reports whether s has a finding of this kind that harm during w would continue.
func (r *episodes) lately(s site, kind api.Kind, w window) bool {
	return slices.ContainsFunc(r.bySite[s], func(e *episode) bool {
		return e.kind == kind && e.named && e.window().widen(e.gap()).meets(w)
	})
}

// A claim is a span's bid for a hit.
type claim struct {
	episode *episode
	span    *span
	weight  float64
	rate    float64 // at which the span produces such hits
}

// claims lists the episodes that account for h, whose route is r, best first.
func (r *episodes) claims(h *hit, route route) (claims []claim) {
	var seen []*episode
	for _, c := range route {
		for _, e := range r.bySite[c.site] {
			if e.path || e.kind != h.Kind || slices.Contains(seen, e) {
				continue
			}
			seen = append(seen, e)
			best := claim{episode: e, weight: e.weight(route)}
			for _, sp := range e.spans {
				if rate := e.claim(sp, h, best.weight); rate > best.rate {
					best.span, best.rate = sp, rate
				}
			}
			if best.span != nil {
				claims = append(claims, best)
			}
		}
	}
	slices.SortStableFunc(claims, func(a, b claim) int { return cmp.Compare(b.rate, a.rate) })
	return claims
}

// forget drops what no late report is likely to add to any more.
func (r *episodes) forget(now api.Instant) {
	excess := len(r.all) - maxEpisodes
	r.all = slices.DeleteFunc(r.all, func(e *episode) bool {
		idle := now.Sub(e.grew)
		if e.state == api.Open || e.changed && e.state != "" {
			return false
		}
		if idle > Replay && len(e.hits) > 2*maxTuples {
			e.hits = slices.Clone(e.hits[:2*maxTuples])
		}
		if excess > 0 && idle > episodeGap || idle > Memory || e.state == api.Withdrawn || e.state == "" && idle > e.gap() {
			excess--
			r.place(e, nil)
			return true
		}
		return false
	})
}
