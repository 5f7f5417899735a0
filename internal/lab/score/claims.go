package score

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/render"
)

// checkClaims fails a finding whose links did harm, but which ends up mostly about another fault's, or dates from it.
// That tells the engineer that a faint fault is heavy, or that a repair did not hold.
// A few strays are allowed, since no host can know whose a loss was on a path over both.
func (j *judge) checkClaims() {
	const overstated, strays, tooEarly = 3, 20, 2 * time.Second
	for _, h := range j.findings {
		v := h.last()
		claim, links := &v.Finding, v.Finding.Links()
		if !h.stands() || h.falseBlame || len(links) == 0 || claim.Kind == api.Delay || claim.Kind == api.Unknown && claim.Link == nil || j.couldBeBackground(v) {
			continue
		}
		noise := 0.0
		for _, l := range links {
			noise += j.background[l] * float64(j.Counts.PerLink[l])
		}
		probes, trains, began := int(noise), int(noise), v.evidence.End
		for _, f := range j.faults {
			if f.during(v) && (slices.ContainsFunc(links, f.lies) || touches(f.link, claim.Device)) {
				probes, trains, began = probes+f.Probes, trains+f.Trains, earlier(began, f.Start)
			}
		}
		switch {
		case claim.Hits > overstated*trains+strays && claim.Harmed > overstated*probes:
			j.fail("finding %s overstates: it has %d probes for %s, which harmed %d", claim.ID, claim.Harmed, render.Where(claim), probes)
		case j.Scenario.Background == 0 && began.Sub(v.evidence.Start) > tooEarly:
			j.fail("finding %s overstates: it has %s at fault from %s, not %s", claim.ID, render.Where(claim), j.clock(v.evidence.Start), j.clock(began))
		}
	}
}
