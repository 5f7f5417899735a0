package infer

import (
	"math"
	"slices"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// misfit reports whether a fault's hits contradict its site: their traces avoid it, they are too few for a black hole, or they are
// far more from or for one rack or host than its traffic is.
func (s *search) misfit(f *fault, own []int32) bool {
	const strays = 0.25
	stray := 0.0
	f.each(func(e *entry) {
		if e.stray {
			stray += float64(e.w) * f.harm(e) / s.intensity[e.hit]
		}
	})
	// A bad forwarding entry takes all of its traffic.
	if stray > strays*f.hits || f.site.Scope.By != route.All && f.raw[Whole] < 1/s.Slack {
		return true
	}
	// While routes converge, any switch may pass for a black hole. And a count that is far off cannot single out a site.
	hole := f.site.Scope.By != route.All || s.selective(f)
	if hole && s.hull(f).Length() < 2*s.Converging || f.site.Kind > route.Cable && sum(f.raw) > s.Slack {
		return true
	}
	own = slices.DeleteFunc(slices.Clone(own), func(i int32) bool { return s.Hits[i].Retest })
	hull := s.hull(f).Widen(interval.Grain)
	all, _ := s.Exposure.ConfirmedRange(f.site, hull)
	for by := route.ToRack; by <= route.FromEnd && f.site.Scope.By == route.All && all > 0 && len(own) > 0; by++ {
		group := s.commonest(own, by, 1)[0]
		seen := float64(len(group)) / float64(len(own))
		if seen < lopsided {
			continue
		}
		part := f.site
		part.Scope = s.Hits[group[0]].Scope(by)
		clock := s.clock(part)
		clock.advance(hull.From)
		// The rest of its traffic counts only as far as it is confirmed, and may be less by the slack.
		inside := clock.advance(hull.Until)
		_, most := s.Exposure.ConfirmedRange(part, hull)
		due := inside / (inside + max(all-most-s.ofSparedFamily(f.site, own, hull), 0)/s.Slack)
		if surprise(len(own), seen, due) > s.Misfit {
			return true
		}
	}
	return f.site.Kind == route.Link && s.Fabric.HostLink(f.site.Link) && s.funnelled(own)
}

// funnelled reports whether nearly all of the traced hits passed one switch, which most such trains do not.
// A host's link would harm them whichever way they came.
func (s *search) funnelled(hits []int32) bool {
	hits = slices.DeleteFunc(slices.Clone(hits), func(i int32) bool { return !s.Hits[i].Traced() })
	seen, due := map[topology.DeviceID]float64{}, map[topology.DeviceID]float64{}
	for _, i := range hits {
		for _, c := range s.Hits[i].Way.Links {
			seen[s.Fabric.Links[c.Link].To] += float64(c.P) / float64(len(hits))
		}
		for _, c := range s.Hits[i].Prior.Links {
			due[s.Fabric.Links[c.Link].To] += float64(c.P) / float64(len(hits))
		}
	}
	for d, share := range seen {
		if share >= lopsided && surprise(len(hits), min(share, 1), s.Slack*due[d]) > s.Misfit {
			return true
		}
	}
	return false
}

// surprise returns the log of the odds against so high a share of n draws, where a lower one is due.
func surprise(n int, seen, due float64) float64 {
	if seen <= due {
		return 0
	}
	return float64(n) * (seen*math.Log(seen/due) + (1-seen)*math.Log(max(1-seen, 1e-9)/(1-due)))
}
