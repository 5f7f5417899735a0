package score

import (
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/scenario"
	"dropsight/internal/render"
)

// checkBlames counts the links that any version of a finding held responsible for harm that they did not do.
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
			if len(links) == 0 || j.justified(h, &v, links) {
				continue
			}
			for _, l := range links {
				if !slices.Contains(s.FalselyBlamed, l) {
					s.FalselyBlamed = append(s.FalselyBlamed, l)
				}
			}
			if !told {
				j.fail("false blame: at %s, %s finding %s named %s", j.clock(v.At), v.Finding.Kind, v.Finding.ID, render.Where(&v.Finding))
			}
			told = true
		}
	}
	s.FalseBlames = len(s.FalselyBlamed)
}

func (j *judge) justified(h *history, v *version, links []api.Link) bool {
	if d := v.Finding.Device; d != "" && !j.switchFails(d, Span{End: v.At}) {
		return false
	}
	return slices.ContainsFunc(links, func(l api.Link) bool {
		return slices.ContainsFunc(j.onLink[l], func(f *fault) bool { return f.Start.Before(v.At) && f.explains(v.Finding.Kind, h) })
	})
}

// explains reports whether the fault could rightly lead to a finding of that kind.
func (f *fault) explains(kind api.Kind, h *history) bool {
	switch {
	case f.Expect == scenario.ExpectNothing:
		return false
	case kind == f.kind() || kind == api.Unknown && f.kind() != "":
		return true
	case kind != api.Loss:
		return false
	case f.Do == "flip":
		return f.vanished
	}
	// A probe that is over 2 s late may pass for lost, until it comes.
	late := time.Duration((f.MS + f.JitterMS + f.HoldMS) * float64(time.Millisecond))
	return late > 2*time.Second && !h.stands()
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
