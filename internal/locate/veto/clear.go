package veto

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
	"dropsight/internal/locate/route"
	"dropsight/internal/locate/survey"
	"dropsight/internal/topology"
)

// cleared reports whether a measurement shows that the fault is not at a site.
func (c *check) cleared(s route.Site) bool {
	switch {
	case c.Whole && c.diedBefore(s), s.Scope.By != route.All && c.hasRoute(s), s.Scope.By == route.All && c.Whole && c.Rate >= total && c.alive(s):
		return true
	case c.Whole && c.Switch && s.Kind <= route.Cable && c.Rate >= total && !c.answered(c.Sites[0].Device):
		return true // one dead cable would have left the switch answering over its others
	case c.selective:
		return (c.Rate >= total || c.pairs >= leastPairs || c.picksTuples()) && c.bypassed(s) && !c.harmsOthers(s)
	}
	return c.bypassed(s) && (c.pairs >= leastPairs || !c.harmsOthers(s))
}

// alive reports whether a trace got across a site while trains were being lost, or just after, if the claim's cable had gone out of use.
func (c *check) alive(s route.Site) bool {
	at := c.Sites[0]
	return slices.ContainsFunc(c.spells, func(spell interval.Interval) bool {
		v := spell.Widen(-interval.Grain)
		if after := interval.Of(spell.Until, spell.Until.Add(aftermath)); at.Kind == route.Cable && !c.Fabric.HostLink(at.Link) && c.Meter.Crossed(at, after) == 0 {
			v.Until = after.Until
		}
		return v.Length() > 0 && c.crossed(s, v)
	})
}

func (c *check) crossed(s route.Site, v interval.Interval) bool {
	f := c.Fabric
	if s.Kind > route.Cable || !f.HostLink(s.Link) {
		return c.Meter.Crossed(s, v) > 0
	}
	up := s.Link
	if !f.Devices[f.Links[up].From].Host {
		up = f.Links[up].Reverse
	}
	// The host's own trace has left by it, and the answer has come back.
	return slices.ContainsFunc(c.Surveys.During(up, v), func(p *survey.Path) bool { return slices.ContainsFunc(p.Trace.Hops, netip.Addr.IsValid) })
}

// answered reports whether a trace got to a switch while trains were being lost.
func (c *check) answered(d topology.DeviceID) bool {
	return slices.ContainsFunc(c.Fabric.Devices[d].In, func(l topology.LinkID) bool {
		return c.crossed(route.LinkSite(l), c.During.Widen(-interval.Grain))
	})
}

// darkened reports whether more than a share of the traces went dark, as judge has it. It counts those of the hits that may have crossed
// a site: the first few, since the fault may have come and gone; and all that were made while it was on, since those may be another's.
func (c *check) darkened(s route.Site, share float64, judge func(*pool.Hit) (dark, answered bool)) (darkened, judged bool) {
	hits := slices.DeleteFunc(slices.Clone(c.Hits), func(h *pool.Hit) bool {
		return h.Reached+h.Dark == 0 || h.Path.At < c.During.From || c.Fabric.Crosses(s, h.Route) == 0
	})
	slices.SortStableFunc(hits, func(a, b *pool.Hit) int { return cmp.Compare(a.Path.At, b.Path.At) })
	var darks, all float64
	for _, h := range hits {
		if all >= firstTraces && h.Path.At > c.During.Until {
			break
		}
		dark, answered := judge(h)
		if dark = dark && !c.behindOutage(h.Route); dark {
			darks++
		}
		if dark || answered {
			if all++; all == firstTraces && darks > share*all {
				break
			}
		}
	}
	return darks > share*all, all > 0
}

// placeOn returns how many switches come before d on a hit's way.
func (c *check) placeOn(h *pool.Hit, d topology.DeviceID) int {
	switch {
	case d == c.Fabric.Ends[h.Route.Src].Host:
		return -1
	case c.Fabric.Devices[d].Host:
		return h.Route.Way.Switches
	}
	return h.Route.Way.Switches - 1 - c.Fabric.Left(d, h.Route.Way.To)
}

// hasRoute reports whether a switch answered most of the first traces that came its way in a scope.
// One that has no route for a packet does not answer its trace either. One that only limits its answers is never silent for long.
func (c *check) hasRoute(s route.Site) bool {
	answers, last, silence := 0, c.During.From, time.Duration(0)
	darkened, judged := c.darkened(s, 0.5, func(h *pool.Hit) (dark, answered bool) {
		place := c.placeOn(h, s.Device)
		dark, answered = int(h.Reached) == place && h.Dark > 0, int(h.Reached) > place && c.Fabric.Crosses(s, h.Route) >= route.Certain
		if dark {
			silence = max(silence, h.Path.At.Sub(last))
		} else if answered {
			answers, last = answers+1, h.Path.At
		}
		return dark, answered
	})
	limited := answers >= firstTraces && silence < longestLimit
	return limited || !darkened && (judged || c.Meter.Crossed(s, c.During) > 0)
}

// diedBefore reports whether nearly all traces went dark, for two hops or more, before they could get to a site.
// Switches that limit their answers leave only some so.
func (c *check) diedBefore(s route.Site) bool {
	darkened, judged := c.darkened(s, 1-avoidingShare, func(h *pool.Hit) (dark, answered bool) {
		place := c.placeOn(h, s.Device) // of the first switch that a fault there would silence
		if link := &c.Fabric.Links[s.Link]; s.Kind <= route.Cable {
			place = max(c.placeOn(h, link.From), c.placeOn(h, link.To))
		}
		dark = h.Dark >= 2 && int(h.Reached) < place
		return dark && h.Reached > 0, !dark
	})
	return darkened && judged
}
