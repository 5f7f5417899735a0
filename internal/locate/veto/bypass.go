package veto

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// bypassed reports whether a site had traffic between live hosts, while the fault was on, that kept off the claim's likeliest site.
// The search counts on such traffic: a fault at the suspect would have harmed it, and the hits would show that.
func (c *check) bypassed(s route.Site) bool {
	if c.Surveys.Empty() { // no agent makes any, so there is nothing to wait for
		return true
	}
	f, traced, around, middle := c.Fabric, 0, c.around, c.middle
	for _, w := range c.witnesses {
		if w.route.Traced() {
			traced++
		}
	}
	bypasses := func(r route.Route) bool {
		crosses := c.took(r, s) || c.passes(r, s)
		if !crosses || !c.Whole && (c.masked(r) || c.unasked(r)) {
			return false
		}
		if float64(traced) < min(avoidingShare+c.Noise, total)*float64(len(c.witnesses)) || traced < leastAvoiding {
			r = r.Untraced() // its hits would look like the claim's
		}
		return f.Crosses(c.Sites[0], r) == 0
	}
	if slices.ContainsFunc(c.withinRack(s), func(r route.Route) bool { return bypasses(r) && c.live(r) }) ||
		!c.Whole && c.anyOtherNear(s, bypasses) {
		return true
	}
	before, after := around.From == 0, false
	if c.Rerouted { // the wider it is, the likelier that routes have left and come back within it
		around = c.During.Widen(bracket)
	}
	links := f.Members(s)
	if link := &f.Links[s.Link]; s.Kind == route.Link && !f.HostLink(s.Link) {
		links = slices.Concat(f.Devices[link.From].In, f.Devices[link.To].In)
	}
	brackets := func(r route.Route, at api.Instant) bool {
		if bypasses(r) && c.live(r) && c.speaksForFault(r, at) {
			before, after = before || at <= middle.Until, after || at >= middle.From
			return before && after
		}
		return false
	}
	for _, l := range links {
		if slices.ContainsFunc(c.Surveys.During(l, around), func(p *survey.Path) bool { return brackets(p.Route, p.Trace.At) }) {
			return true
		}
	}
	// Hosts that are cut off from the leader give no surveys, but the baseline's hits from them are as good a sample.
	return !c.Whole && !c.Rerouted && c.Around != nil &&
		slices.ContainsFunc(c.baselineTraces(), func(t timedRoute) bool { return brackets(t.Route, t.at) })
}

// arrived reports whether a hit's train got all the way, by a route that fits the topology.
func arrived(h *pool.Hit) bool { return h.Mapped() && !h.Whole() && !h.Conflict }

// anyOtherNear tests the routes of the claim's time that may have taken a site, or passed a switch at an end of it.
// They are those of the hits that arrived, but for the claim's own, which speak for a suspect.
func (c *check) anyOtherNear(s route.Site, test func(route.Route) bool) bool {
	f := c.Fabric
	if c.nearby == nil {
		c.nearby = f.NewIndex(0, nil)
		for _, h := range pool.Spread(c.Nearby, mostNearby) {
			if arrived(h) && (h.Owner == 0 || h.Owner != c.witnesses[0].Owner) {
				c.nearby.Add(h.Route)
				c.nearbyRoutes = append(c.nearbyRoutes, h.Route)
			}
		}
	}
	anyAcross := func(s route.Site) bool {
		return slices.ContainsFunc(c.nearby.Near(nil, s), func(i int32) bool { return test(c.nearbyRoutes[i]) })
	}
	if s.Kind != route.Link || f.HostLink(s.Link) {
		return anyAcross(s)
	}
	from, to := f.Links[s.Link].From, f.Links[s.Link].To
	return anyAcross(s) || anyAcross(route.Site{Kind: route.Switch, Device: from}) ||
		anyAcross(route.Site{Kind: route.Switch, Device: to})
}

// A timedRoute is a route with the time of its trace.
type timedRoute struct {
	route.Route
	at api.Instant
}

// baselineTraces returns the routes of the partial hits around the claim's time that no finding has.
func (c *check) baselineTraces() []timedRoute {
	if c.unowned == nil {
		c.unowned = []timedRoute{}
		for _, h := range pool.Spread(c.Around(c.During.Widen(bracket)), mostNearby) {
			if h.Owner == 0 && arrived(h) && h.Path != nil {
				c.unowned = append(c.unowned, timedRoute{h.Route, h.Path.At})
			}
		}
	}
	return c.unowned
}

// speaksForFault reports whether a route that was traced at some time can stand for traffic while the fault was on.
// One from before or after cannot, if a total loss on its way may have taken it out of use in between.
func (c *check) speaksForFault(r route.Route, at api.Instant) bool {
	return c.During.Holds(at) || !c.Unsettled(r) && !c.cutOff[racksOf(r)]
}

// unasked reports whether nothing gets back to a route's sender. It is never asked to vouch, so its partial losses are not reported.
func (c *check) unasked(r route.Route) bool {
	back := c.Fabric.Between(r.Dst, r.Src)
	return back.Way != nil && c.crossesOther(back, func(o *Claim) bool {
		return o.Whole && o.Rate >= total && c.Fabric.Crosses(o.Sites[0], back) >= route.Certain
	})
}

func racksOf(r route.Route) [2]int32 { return [2]int32{r.Way.From, r.Way.To} }

// racksCutOff returns the pairs of racks that kept losing whole trains during a partial loss. Their traffic may have been
// lost before it came to a suspect, whether or not that has been placed, so only a survey of that very time speaks for it.
func (c *check) racksCutOff() map[[2]int32]bool {
	const several = 8
	lost, cutOff := map[[2]int32]int{}, map[[2]int32]bool{}
	for _, h := range pool.Spread(c.Nearby, mostNearby) {
		if !c.Whole && h.Mapped() && h.Whole() && h.During().Meets(c.middle) {
			racks := racksOf(h.Route)
			lost[racks] += h.Count()
			cutOff[racks] = lost[racks] >= several
		}
	}
	return cutOff
}

// tested reports whether tests' probes crossed a site unharmed while the fault was on.
func (c *check) tested(s route.Site) bool {
	return !c.selective && !c.Untraced && c.witnesses[0].Kind == api.Loss && c.Surveys.Clears(s, c.Sites[0], c.Rate, c.Meter.Dilution(c.Sites[0], s, c.During), c.During)
}

// took reports whether traffic like a route's is known to have crossed a site. It shares out over parallel cables
// and a host's two legs, but a trace that leaves the choice of switches open says nothing of a link that may have been drained.
func (c *check) took(r route.Route, s route.Site) bool {
	f := c.Fabric
	switch p := f.Crosses(s, r); {
	case p < total:
		return false
	case s.Kind == route.Link && !f.HostLink(s.Link):
		return p >= route.Certain || f.BundleP(r.Way, s.Link) >= route.Certain
	default:
		return p >= route.Certain || s.Kind != route.Switch || f.Devices[s.Device].Tier == 1
	}
}

// surveyed returns the time of the surveys that speak for the claim's. It is longer for a backlog, whose surveys have thinned out.
// It does not grow as a finding ages, or in the end it would reach round any drain.
func (c *check) surveyed() interval.Interval {
	if last := c.Hits[len(c.Hits)-1]; c.Whole || last.Arrived.Sub(last.At) > 2*bracket {
		return c.Surveys.Around(c.During, bracket)
	}
	return c.Surveys.Near(c.During, bracket)
}

// middleHalf returns the time of the middle half of the witnesses. Traffic that came only as the fault ended, or left as it began,
// had no time to show harm. A total loss shows at once.
func (c *check) middleHalf() interval.Interval {
	if c.Whole {
		return c.During
	}
	times := make([]api.Instant, len(c.witnesses))
	for i, w := range c.witnesses {
		times[i] = w.At
	}
	slices.Sort(times)
	return interval.Of(times[len(times)/4], times[3*len(times)/4])
}

// passes reports whether traffic like a route's, which cannot cross the claim, took a link if the witnesses did:
// it came to the switch where the link begins, and the next one had a route onwards; or it went from a witness's rack to that next one.
func (c *check) passes(r route.Route, s route.Site) bool {
	f, link := c.Fabric, &c.Fabric.Links[s.Link]
	if s.Kind != route.Link || f.HostLink(s.Link) {
		return false
	}
	came, went := f.Through(link.From, r) >= route.Certain, f.Through(link.To, r) >= route.Certain
	if !came && !went || f.Crosses(s, r.Untraced()) == 0 || f.Crosses(c.Sites[0], r.Untraced()) > 0 {
		return false
	}
	sameRack := func(w witness) bool { return w.route.Way.From == r.Way.From }
	return came && c.leadsTo(link.To, r.Way.To) || went && slices.ContainsFunc(c.witnesses, sameRack)
}

// leadsTo reports whether a switch is known to have forwarded to a rack while the fault was on, or both before and after.
func (c *check) leadsTo(d topology.DeviceID, rack int32) bool {
	speaks := func(p *survey.Path) bool { return c.speaksForFault(p.Route, p.Trace.At) }
	surveyed := func(v interval.Interval) bool {
		return slices.ContainsFunc(c.Fabric.Next(d, rack), func(l topology.LinkID) bool {
			return slices.ContainsFunc(c.Surveys.During(l, v), speaks)
		})
	}
	return c.Fabric.Left(d, rack) == 0 || slices.ContainsFunc(c.witnesses, func(w witness) bool { return w.route.Way.To == rack }) ||
		(c.around.From == 0 || surveyed(interval.Of(c.around.From, c.middle.Until))) && surveyed(interval.Of(c.middle.From, c.around.Until))
}

// withinRack returns routes between the hosts under a site's switch. Those need no survey.
func (c *check) withinRack(s route.Site) (routes []route.Route) {
	const some = 8
	f := c.Fabric
	for _, l := range f.LinksOf(s) {
		for _, own := range slices.Concat(f.EndsOf(f.Links[l].From), f.EndsOf(f.Links[l].To)) {
			for _, mate := range f.Racks[f.Ends[own].Rack].Ends {
				if f.Ends[mate].Host != f.Ends[own].Host && f.Between(own, mate).Way != nil && len(routes) < 2*some*some {
					routes = append(routes, f.Between(own, mate), f.Between(mate, own))
				}
			}
		}
	}
	return routes
}

// live reports whether the hosts of a route vouch for the middle of the fault.
func (c *check) live(r route.Route) bool {
	v := interval.At(c.middle.Middle()).Widen(interval.Grain)
	return c.Meter.Sent(r.Src, v) && c.Meter.Live(r.Dst, v)
}
