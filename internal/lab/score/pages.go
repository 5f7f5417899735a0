package score

import (
	"slices"

	"dropsight/internal/api"
)

// checkPages checks the severity of every version of every finding about the fabric, and that something lay behind it.
func (j *judge) checkPages() {
	for _, h := range j.findings {
		if h.falseBlame {
			continue
		}
		for i := range h.versions {
			v := &h.versions[i]
			if f := &v.Finding; f.Host != "" || f.State == api.Withdrawn || j.Scenario.Stale != nil && f.Cause == api.StaleTopology {
				continue
			}
			if wrong := j.misgraded(v); wrong != "" {
				j.score.Misgraded++
				j.fail("at %s, %s %s finding %s %s", j.clock(v.At), v.Finding.Graded(), v.Finding.Kind, h.final.ID, wrong)
				break
			}
		}
	}
}

// misgraded says what is wrong with a version's kind and severity, if anything.
func (j *judge) misgraded(v *version) string {
	f, culprits := &v.Finding, j.culprits(v)
	critical := f.Graded() == api.Critical
	switch {
	case f.Kind == api.Corruption && !critical:
		return "must be critical"
	case f.Kind == api.Congestion && critical:
		return "must be a warning"
	case critical && len(culprits) == 0:
		return "pages for no fault"
	case critical && !slices.ContainsFunc(culprits, (*fault).mayPage):
		return "pages for " + culprits[0].ID + " (" + culprits[0].Do + ")"
	case j.couldBeBackground(v):
	case len(culprits) == 0 && !j.otherTrouble(v):
		return "has nothing behind it"
	case f.Kind == api.Loss && len(culprits) > 0 && !slices.ContainsFunc(culprits, func(o *fault) bool { return o.Do != "congest" }):
		return "is about congestion"
	}
	return ""
}

func (f *fault) mayPage() bool { return !f.rerouted && f.Do != "congest" && f.Do != "duplicate" }

// mustPage reports whether the finding of a fault has to be critical.
func (j *judge) mustPage(f *fault) bool { return f.mayPage() && j.promised(f) }

// otherTrouble reports whether a host, a collector or the lab itself was in trouble at a version's time.
func (j *judge) otherTrouble(v *version) bool {
	near := func(s Span) bool { return s.widened(labelSlack, labelSlack).overlaps(v.evidence) }
	return slices.ContainsFunc(j.Stalls, near) || slices.ContainsFunc(j.Events, func(e Event) bool { return len(e.Links) == 0 && near(e.Span) })
}
