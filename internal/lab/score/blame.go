package score

import (
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/render"
)

// checkBlames counts the links that any version of a finding held responsible for harm that they did not do, or not then.
// A shortlist is honest if one of its links did.
func (j *judge) checkBlames() {
	s := j.score
	for _, h := range j.findings {
		if h.gone {
			j.fail("finding %s was shown, and later gone", h.final.ID)
		}
		told := false
		for _, v := range h.versions {
			links := blamed(&v.Finding)
			if len(links) == 0 || j.justified(h, &v) {
				continue
			}
			for _, l := range links {
				if !slices.Contains(s.FalselyBlamed, l) {
					s.FalselyBlamed = append(s.FalselyBlamed, l)
				}
			}
			if !told {
				j.fail("false blame: at %s, %s finding %s named %s for %s to %s", j.clock(v.At), v.Finding.Kind, v.Finding.ID, render.Where(&v.Finding), j.clock(v.evidence.Start), j.clock(v.evidence.End))
			}
			told, h.falseBlame = true, true
		}
	}
	s.FalseBlames = len(s.FalselyBlamed)
}

// justified reports whether one of the links did such harm at the time that the version gives.
func (j *judge) justified(h *history, v *version) bool {
	if j.couldBeBackground(v) {
		return true
	}
	explains := func(f *fault) bool { return f.during(v) && j.explains(f, h, &v.Finding) }
	if d := v.Finding.Device; d != "" {
		return j.switchFails(d, func(f *fault) bool { return f.Do != "blackhole" && explains(f) }) ||
			slices.ContainsFunc(j.faults, func(f *fault) bool { return f.Do == "blackhole" && f.Switch == d && explains(f) })
	}
	return slices.ContainsFunc(j.culprits(v), func(f *fault) bool {
		return explains(f) && (f.Do != "blackhole" || j.swallowedOn(f, blamed(&v.Finding)))
	})
}

// culprits returns the faults at a version's time and place. One that blames no link could be about any place.
func (j *judge) culprits(v *version) (faults []*fault) {
	links := blamed(&v.Finding)
	for _, f := range j.faults {
		if f.during(v) && (len(links) == 0 || slices.ContainsFunc(links, f.lies)) && (!j.faint(f) || slight(&v.Finding)) {
			faults = append(faults, f)
		}
	}
	return faults
}

// faint reports whether the fault leaves its port's loss under the line between a warning and a page.
func (j *judge) faint(f *fault) bool {
	return f.Do == "drop" && j.worstRate(f)+j.background[f.link] < pageRate
}

// slight reports whether a finding claims no more than a faint loss.
func slight(f *api.Finding) bool {
	return f.Graded() == api.Warning && f.LossRateLow < pageRate && f.LossRate < 10*pageRate
}

// couldBeBackground reports whether a version is a fair account of the scenario's background loss.
// That is drawn for each port, so it never stands for a switch, and one of the ports must lose about what is claimed.
func (j *judge) couldBeBackground(v *version) bool {
	const overstated = 4 // a port is singled out when its luck is bad
	f := &v.Finding
	if j.Scenario.Background == 0 || !slight(f) || f.Device != "" || f.Kind != api.Loss && f.Kind != api.Unknown {
		return false
	}
	links, rate := blamed(f), 0.0
	for _, l := range links {
		rate += j.background[l]
	}
	return len(links) == 0 || f.LossRateLow <= overstated*rate
}

// explains reports whether the fault could rightly lead to a finding of that kind and weight.
func (j *judge) explains(f *fault, h *history, finding *api.Finding) bool {
	switch kind := finding.Kind; {
	case f.Expect == scenario.ExpectNothing || j.faint(f) && !slight(finding):
		return false
	case kind == f.kind() || kind == api.Unknown && f.kind() != "":
		return true
	case f.Do == "congest":
		return kind != api.Corruption // checkPages objects to any other kind
	case kind != api.Loss:
		return false
	case f.Do == "flip":
		return f.Vanished
	}
	// A probe that is over 2 s late may pass for lost, until it comes.
	return f.lateness() > 2*time.Second && !h.stands()
}

// checkStaleTopology demands that a wrong topology file is noticed, and a right one is not doubted.
func (j *judge) checkStaleTopology() {
	noticed := slices.ContainsFunc(j.findings, func(h *history) bool { return h.final.Cause == api.StaleTopology })
	switch stale := j.Scenario.Stale != nil; {
	case stale && !noticed && !slices.ContainsFunc(j.Notices, func(n string) bool { return strings.Contains(n, "topology") }):
		j.fail("the topology file is out of date, and neither a finding nor a notice says so")
	case !stale && noticed && len(j.faults) == 0:
		j.fail("a finding says that the topology file is out of date, but it is right")
	}
}
