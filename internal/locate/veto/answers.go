package veto

import (
	"net/netip"
	"slices"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// filtering returns the switch before a link that seems dead, if its own answers to traces went on crossing that link.
// It then loses only what it forwards, as under an access list, and no probe can tell that from the link.
func (c *check) filtering() []route.Site {
	const nearlyAll = 0.75
	f, at := c.Fabric, c.Sites[0]
	if !c.Whole || c.Rate < nearlyAll || at.Kind != route.Link || f.HostLink(at.Link) || c.alive(at) {
		return nil
	}
	link, answers := &f.Links[at.Link], 0
	own := func(a netip.Addr) bool { return slices.Contains(f.Devices[link.From].Addrs, a) }
	for _, spell := range c.spells {
		if spell = spell.Widen(-interval.Grain); spell.Length() <= 0 {
			continue
		}
		for _, p := range c.Surveys.During(link.Reverse, spell) {
			if back := f.Next(link.From, p.Route.Way.From); len(back) == 1 && back[0] == at.Link && !p.Trace.Pieced && slices.ContainsFunc(p.Trace.Hops, own) {
				answers++
			}
		}
	}
	if answers == 0 {
		return nil
	}
	return []route.Site{{Kind: route.Switch, Device: link.From}}
}

// onWayBack reports whether a route may cross the claim's cable the other way, where another claim has a fault.
// A small MTU harms both ways, and says nothing against a switch that has other cables.
func (c *check) onWayBack(r route.Route, s route.Site) bool {
	const through = 2
	f, at := c.Fabric, c.Sites[0]
	if at.Kind != route.Link || s.Kind <= route.Cable || len(f.Devices[s.Device].Out) <= through {
		return false
	}
	back := route.LinkSite(f.Links[at.Link].Reverse)
	return f.Crosses(back, r) > 0 && slices.ContainsFunc(slices.Concat(c.peers, c.larger), func(o Claim) bool { return o.Sites[0] == back })
}
