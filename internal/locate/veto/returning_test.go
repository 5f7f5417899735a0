package veto_test

import (
	"testing"

	"dropsight/internal/locate/route"
)

// Only traffic to the third rack crosses the uplink without the downlink, and it needs the cable to that rack.
func TestSurveysAroundACablesOutageClearNoLinkThatLeadsToIt(t *testing.T) {
	const onward = "agg-0-0-1>tor-0-0-2"
	for _, wasDown := range []bool{false, true} {
		r := newRig(t)
		r.claim = r.claimOf(downlink, floor)
		r.Unsettled = func(way route.Route) bool {
			return wasDown && r.Fleet.Fabric.Crosses(route.LinkSite(r.Link(onward)), way) >= route.Certain
		}
		for second := 0.0; second < 25; second += 0.1 {
			r.Survey(4, at(second), sibling, "agg-0-0-0>tor-0-0-2")
			if second < 19 || second > 23 {
				r.Survey(4, at(second), "tor-0-0-1>agg-0-0-1", onward)
			}
		}
		r.hits(40, nil, uplink, downlink)
		r.stays(uplink, wasDown)
	}
}
