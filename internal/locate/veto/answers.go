package veto

import (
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
	if !slices.ContainsFunc(c.spells, func(spell interval.Interval) bool {
		return len(c.Surveys.AnsweredOver(at.Link, spell.Widen(-interval.Grain))) > 0
	}) {
		return nil
	}
	return []route.Site{{Kind: route.Switch, Device: f.Links[at.Link].From}}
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
