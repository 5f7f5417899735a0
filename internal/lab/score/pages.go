package score

import (
	"fmt"
	"slices"

	"dropsight/internal/api"
)

// checkPages checks the severity of every version of every finding about the fabric, and that something lay behind it.
func (j *judge) checkPages() {
	for _, h := range j.findings {
		if h.wrongPlace {
			continue
		}
		var first string
		for i := range h.versions {
			v := &h.versions[i]
			f := &v.Finding
			elsewhere := f.Host != "" && len(f.Links()) == 0 || j.Scenario.Stale != nil && f.Cause == api.StaleTopology
			if f.State == api.Withdrawn || elsewhere && !pages(f) {
				continue
			}
			if pages(f) && !slices.ContainsFunc(j.culprits(v), func(o *fault) bool { return !o.onlyLate() }) {
				j.score.FalsePages, first = append(j.score.FalsePages, j.account(v)+"; "+j.meanwhile(v)), ""
				j.failGravely("at %s, %s finding %s pages for no fault", j.clock(v.At), f.Kind, f.ID)
				break
			}
			if wrong := j.misgraded(h, i); wrong != "" && first == "" && !h.falseBlame {
				first = fmt.Sprintf("at %s, %s %s finding %s %s", j.clock(v.At), f.Graded(), f.Kind, f.ID, wrong)
			}
		}
		if first != "" {
			j.score.Misgraded++
			j.fail("%s", first)
		}
	}
	j.score.Misgraded += len(j.score.FalsePages)
}

// misgraded says what is wrong with the kind and severity of a finding's version, if anything.
func (j *judge) misgraded(h *history, i int) string {
	v := &h.versions[i]
	f, culprits := &v.Finding, j.culprits(v)
	critical := f.Graded() == api.Critical
	only := func(is func(*fault) bool) bool {
		return len(culprits) > 0 && !slices.ContainsFunc(culprits, func(o *fault) bool { return !is(o) })
	}
	switch {
	case f.Kind == api.Corruption && !critical:
		return "must be critical"
	case (f.Kind == api.Congestion || f.Kind == api.Harm) && critical:
		return "must be a warning"
	case i > 0 && h.versions[i-1].Finding.Kind == api.Harm && !h.versions[i-1].Finding.Opened.Equal(f.Opened):
		return "did not keep the time at which it opened"
	case critical && !slices.ContainsFunc(culprits, (*fault).mayPage):
		return "pages for " + culprits[0].ID + " (" + culprits[0].Do + ")"
	case len(f.Unreachable) > 0 && !slices.ContainsFunc(j.faults, func(o *fault) bool { return o.cutsOff() && o.during(v) }):
		return "gives hosts as unreachable that reach each other"
	case j.couldBeBackground(v):
	case len(culprits) == 0 && (f.Kind == api.Harm || !j.otherTrouble(v)):
		return "has nothing behind it"
	case f.Kind == api.Loss && only(func(o *fault) bool { return o.Do == "congest" }):
		return "is about congestion"
	case f.Kind == api.Loss && only((*fault).onlyLate):
		return "is about probes that came within 2 s"
	}
	return ""
}

// checkUnpaged fails a silent fault that is due, but that a finding calls congestion, and none pages for.
func (j *judge) checkUnpaged() {
	for _, f := range j.faults {
		var calm *version
		paged := false
		for _, h := range j.findings {
			if last := h.last(); h.stands() && f.during(last) && slices.ContainsFunc(h.final.Links(), f.lies) {
				if paged = paged || pages(&h.final); h.final.Kind == api.Congestion {
					calm = last
				}
			}
		}
		if calm != nil && !paged && f.Probes > 0 && j.mustPage(f) {
			line := fmt.Sprintf("fault %s (%s on %s) went unpaged as congestion: %s", f.id, f.Do, f.link, j.account(calm))
			j.score.UnpagedAsCongestion = append(j.score.UnpagedAsCongestion, line)
			j.failGravely("%s", line)
		}
	}
}

// onlyLate reports whether the fault loses nothing, and holds no packet for so long that it may pass for lost.
func (f *fault) onlyLate() bool {
	return f.Do == "duplicate" || f.kind() == api.Delay && f.lateness() <= lossWait
}

func (f *fault) mayPage() bool { return !f.rerouted && f.Do != "congest" && !f.onlyLate() }

// mustPage reports whether the finding of a fault has to be critical.
func (j *judge) mustPage(f *fault) bool { return f.mayPage() && j.promised(f) }

// otherTrouble reports whether a host, a collector or the lab itself was in trouble at a version's time.
func (j *judge) otherTrouble(v *version) bool {
	near := func(s Span) bool { return s.widened(labelSlack, labelSlack).overlaps(v.evidence) }
	return slices.ContainsFunc(j.Stalls, near) || slices.ContainsFunc(j.Events, func(e Event) bool { return len(e.Links) == 0 && near(e.Span) })
}
