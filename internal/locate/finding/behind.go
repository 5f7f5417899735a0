package finding

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// What crosses a rack's uplinks crosses its hosts' ports too, and the plan may send next to nothing else over those.
// So faults on all of the ports look like faults on all of the uplinks, or like one whose traces do not follow probes.

// mostBehind is the most ports of one rack that are taken to be able to fail together.
const mostBehind = 8

// behindGroups returns the hosts' ports of each small rack that most hits came from or went to, if a shortlist
// for partial loss has all of its uplinks in that direction, and traces spread the hits over those. Where paths are unstable, they always do.
func (t *Tracker) behindGroups(f *finding, p *place, hits []*pool.Hit) (links []topology.LinkID) {
	const most = 0.65
	if p.form != shortlist || f.total.hole() || t.Unstable {
		return nil
	}
	fabric, tried := t.Fabric, map[route.Site]bool{}
	crossing := func(s route.Site) int {
		return count(hits, func(h *pool.Hit) bool { return fabric.Crosses(s, h.Route.Untraced()) > 0 })
	}
	for _, l := range p.links {
		link := &fabric.Links[l]
		for _, sides := range [...][2]route.Site{
			{{Kind: route.Upwards, Device: link.From}, {Kind: route.FromBelow, Device: link.From}},
			{{Kind: route.FromAbove, Device: link.To}, {Kind: route.Downwards, Device: link.To}},
		} {
			group := sides[0]
			if tried[group] || fabric.Devices[group.Device].Tier != 1 || !fabric.Has(group, l) {
				continue
			}
			tried[group] = true
			uplinks, ports := t.inUse(group), fabric.Members(sides[1])
			if len(ports) <= mostBehind && (&place{links: uplinks}).within(p) && float64(crossing(group)) >= most*float64(len(hits)) && t.spreadOver(f, uplinks) {
				links = append(links, slices.DeleteFunc(ports, func(port topology.LinkID) bool { return crossing(route.LinkSite(port)) == 0 })...)
			}
		}
	}
	return links
}

// spreadOver reports whether the traces of a finding's five-tuples keep to no one of some links.
// It goes by them even if they are not believed, since this may be why they are not.
func (t *Tracker) spreadOver(f *finding, links []topology.LinkID) bool {
	const least, part = 2, 0.1 // of the traces must leave the commonest link
	counts, all, heard := make([]int, len(links)), 0, map[api.Tuple]bool{}
	for _, h := range spread(filter(f.hits, func(h *pool.Hit) bool { return h.Mapped() && h.Taken().Traced() }), 256) {
		i := slices.IndexFunc(links, func(l topology.LinkID) bool { return t.Fabric.Crosses(route.LinkSite(l), h.Taken()) >= route.Certain })
		if i >= 0 && !heard[h.Tuple] {
			counts[i], all, heard[h.Tuple] = counts[i]+1, all+1, true
		}
	}
	return all > 0 && float64(all-slices.Max(counts)) >= max(least, (part+f.claim().Noise)*float64(all))
}

// deadBehind returns the hosts' ports of a small rack, if the search puts a total loss on its uplinks in that direction,
// and meanwhile no trace crossed any of those, nor did the rack's switch answer any of its hosts.
func (t *Tracker) deadBehind(f *finding, p *place, now api.Instant) []topology.LinkID {
	fabric, during := t.Fabric, f.total.during.Widen(-settling)
	if !f.total.hole() || f.vetting.tested != "" || during.Length() < time.Second || p.sites[0].Kind == route.Cable || p.sites[0].Kind == route.Switch {
		return nil
	}
	members := fabric.Members(p.sites[0])
	if len(members) == 0 || fabric.HostLink(members[0]) {
		return nil
	}
	link := &fabric.Links[members[0]]
	uplinks, ports := route.Site{Kind: route.Upwards, Device: link.From}, route.Site{Kind: route.FromBelow, Device: link.From}
	if fabric.Devices[link.To].Tier == 1 {
		uplinks, ports = route.Site{Kind: route.FromAbove, Device: link.To}, route.Site{Kind: route.Downwards, Device: link.To}
	}
	fromHosts := fabric.Members(route.Site{Kind: route.FromBelow, Device: ports.Device})
	if fabric.Devices[ports.Device].Tier != 1 || len(fromHosts) > mostBehind || t.Meter.Crossed(uplinks, during) > 0 ||
		!t.stopped(t.inUse(uplinks), f.total.during, now) {
		return nil
	}
	answered := func(path *api.Path) bool {
		return path != nil && during.Holds(path.At) && slices.ContainsFunc(path.Hops, netip.Addr.IsValid)
	}
	for _, l := range fromHosts {
		if slices.ContainsFunc(t.Surveys.During(l, during), func(s *survey.Path) bool { return answered(&s.Trace) }) ||
			slices.ContainsFunc(f.hits, func(h *pool.Hit) bool {
				return h.Mapped() && answered(h.Path) && fabric.Crosses(route.LinkSite(l), h.Route) > 0
			}) {
			return nil
		}
	}
	return fabric.Members(ports)
}
