package score

import (
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/scenario"
)

// slowestReroute is the longest that routes may take to leave a dead cable before a page is in order.
const slowestReroute = 5 * time.Second

// routedAround reports whether e took a cable down, and its losses ended when routes converged.
func (j *judge) routedAround(e *Event, l api.Link) bool {
	const inFlight = 200 * time.Millisecond
	if e.Do != "link_down" || !e.Converged().Add(inFlight).Before(e.End) || e.Converged().Sub(e.Start) > slowestReroute {
		return false
	}
	return !slices.ContainsFunc([]api.Link{l, scenario.Reverse(l)}, func(way api.Link) bool {
		h := j.Truth.Harm[harmKey{e.ID, way}]
		return h != nil && h.Last.After(e.Converged().Add(inFlight))
	})
}

// group returns both directions of the cables in the ECMP group of l's cable, and of their twins.
func (j *judge) group(l api.Link) (links []api.Link) {
	c := j.Scenario.Clos
	id, _ := c.Find(l)
	for _, up := range c.Devices[c.Links[id&^1].From].Up {
		for _, twin := range slices.Concat([]api.Link{c.API(up)}, j.twins[c.API(up)], j.twins[c.API(up^1)]) {
			links = append(links, twin, scenario.Reverse(twin))
		}
	}
	return links
}

// checkCables allows a cable or switch that was routed around one finding, for it or its group, however often it flapped.
// checkPages sees to it that the finding is a warning.
func (j *judge) checkCables() {
	var order []*fault
	ids := map[*fault][]string{}
	for _, h := range j.findings {
		for i := range h.versions {
			v := &h.versions[i]
			cable := j.onlyCable(v)
			if cable == nil || v.Finding.State == api.Withdrawn {
				continue
			}
			if !slices.Contains(ids[cable], h.final.ID) {
				order, ids[cable] = append(order, cable), append(ids[cable], h.final.ID)
			}
			if links := v.Finding.Links(); i == len(h.versions)-1 && (len(links) == 0 || !j.withinGroup(cable, links)) {
				j.fail("finding %s is about the cable of %s, but gives %d links that are not its group", h.final.ID, cable.Of, len(links))
			}
		}
	}
	for _, cable := range order {
		if len(ids[cable]) > 1 {
			j.fail("the cable of %s has %d findings: %s", cable.Of, len(ids[cable]), strings.Join(ids[cable], ", "))
			delete(ids, cable)
		}
	}
}

func (j *judge) withinGroup(cable *fault, links []api.Link) bool {
	if cable.wholeSwitch() {
		return j.exact(cable, links)
	}
	return subset(links, j.group(cable.link))
}

// onlyCable returns the first outage of the rerouted cable that a version is about, unless other faults could be behind it.
func (j *judge) onlyCable(v *version) (cable *fault) {
	if v.Finding.Host != "" || j.couldBeBackground(v) {
		return nil
	}
	for _, f := range j.culprits(v) {
		if !f.rerouted || cable != nil && j.firstFlap(f) != cable {
			return nil
		}
		cable = j.firstFlap(f)
	}
	return cable
}

// firstFlap returns the same fault for both directions and all flaps of a cable, and for all cables of a switch that rebooted.
func (j *judge) firstFlap(f *fault) *fault {
	first := f
	for _, o := range slices.Backward(j.faults) {
		if o.Of == f.Of && (f.lies(o.link) || f.wholeSwitch()) && !o.Start.After(first.Start) && first.Start.Sub(o.End) <= flapGap {
			first = o
		}
	}
	return first
}
