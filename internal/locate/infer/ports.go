package infer

import (
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// One link or group between switches explains the losses of several hosts' ports better than any one of those does, and so does
// its sibling. So the search would never come to try those ports together.

// ports returns the links of the few hosts that a fault between switches keeps to, far more than its site's traffic does.
func (s *search) ports(f *fault, own []int32) (sites []route.Site) {
	const mostHosts, fewer, odds = 8, 5, 6 // a host counts unless another has so many times its hits
	if !s.Loss || s.hole(f) || s.atHost(f.site) || f.site.Kind == route.Switch || f.site.Kind == route.Everywhere || len(own) == 0 {
		return nil
	}
	at := s.hull(f).Middle()
	for _, by := range [...]route.By{route.ToEnd, route.FromEnd} {
		var hosts []*Hit // one hit of each
		seen, groups := 0.0, s.commonest(own, by, mostHosts)
		for _, group := range groups {
			if fewer*len(group) > len(groups[0]) {
				hosts, seen = append(hosts, &s.Hits[group[0]]), seen+float64(len(group))/float64(len(own))
			}
		}
		if len(hosts) < 2 || seen < lopsided {
			continue
		}
		part, due := f.site, 0.0
		for _, h := range hosts {
			part.Scope = h.Scope(by)
			due += s.Exposure.Presumed(part, at) / max(s.Exposure.Presumed(f.site, at), leastRate)
		}
		if surprise(len(own), min(seen, 1), due) < odds {
			continue
		}
		for _, h := range hosts {
			s.Fabric.HostLinks(h.Route, func(l topology.LinkID, _ float32) {
				if s.Fabric.Devices[s.Fabric.Links[l].To].Host == (by == route.ToEnd) {
					sites = append(sites, route.LinkSite(l))
				}
			})
		}
	}
	return sites
}
