package score

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/lab/scenario"
)

// checkBlames judges the place and the kind that every version of every finding gives.
func (j *judge) checkBlames() {
	s := j.score
	for _, h := range j.findings {
		if h.gone {
			j.fail("finding %s was shown, and later gone", h.final.ID)
		}
		var place, kind *version // the first that are wrong
		confirmed := false
		for i := range h.versions {
			v := &h.versions[i]
			links := v.Finding.Links()
			switch {
			case len(links) == 0 && v.Finding.Device == "":
				continue
			case j.healthy(v):
				place, confirmed = cmp.Or(place, v), confirmed || v.Finding.Confirmed
			case !j.couldBeBackground(v) && !j.behind(v, func(f *fault) bool { return j.explains(f, h, &v.Finding) }):
				kind = cmp.Or(kind, v)
			default:
				continue
			}
			for _, l := range links {
				if !slices.Contains(s.FalselyBlamed, l) {
					s.FalselyBlamed = append(s.FalselyBlamed, l)
				}
			}
		}
		h.falseBlame, h.wrongPlace = place != nil || kind != nil, place != nil
		if place != nil {
			s.WrongConfirmed += count(confirmed)
			s.WrongPlaces = append(s.WrongPlaces, j.account(place)+"; "+j.meanwhile(place))
			j.failGravely("false blame, wrong place: %s", s.WrongPlaces[len(s.WrongPlaces)-1])
		} else if kind != nil {
			s.WrongKinds++
			j.fail("false blame, wrong kind or weight: %s; %s", j.account(kind), j.meanwhile(kind))
		}
	}
	s.FalseBlames = len(s.FalselyBlamed)
}

// healthy reports whether a version names a healthy link or switch, or lists only healthy links.
// A link that loses next to nothing counts as healthy for a finding that is harm or critical.
func (j *judge) healthy(v *version) bool {
	f := &v.Finding
	urgent := f.Kind == api.Harm || f.Graded() == api.Critical
	if !urgent && f.Device == "" && slices.ContainsFunc(f.Links(), j.noisy) {
		return false
	}
	return !j.behind(v, func(o *fault) bool { return !urgent || o.Do != "drop" || j.portRate(o) > quietRate })
}

// noisy reports whether a link's background loss is twice the mean.
func (j *judge) noisy(l api.Link) bool {
	return j.background[l] > 0 && j.background[l] >= 2*j.meanBackground
}

// behind reports whether faults that count were at a version's place, at the time that it gives.
// A black hole is in its switch. It stands behind a list that has one of the links by which its victims enter or leave, but behind no link that is named.
func (j *judge) behind(v *version, counts func(*fault) bool) bool {
	links, device := v.Finding.Links(), v.Finding.Device
	then := func(f *fault) bool { return f.during(v) && counts(f) }
	if device != "" {
		return j.switchFails(device, func(f *fault) bool { return f.Do != "blackhole" && then(f) }) ||
			slices.ContainsFunc(j.faults, func(f *fault) bool { return f.Do == "blackhole" && f.Switch == device && then(f) })
	}
	return slices.ContainsFunc(j.faults, func(f *fault) bool {
		return then(f) && slices.ContainsFunc(links, f.lies) && (f.Do != "blackhole" || !single(links) && j.swallowedOn(f, links))
	})
}

// account says in a line what a version claims.
func (j *judge) account(v *version) string {
	f := &v.Finding
	return fmt.Sprintf("at %s, %s %s finding %s gave %s for %s to %s", j.clock(v.At), f.Graded(), f.Kind, f.ID, where(f), j.clock(v.evidence.Start), j.clock(v.evidence.End))
}

// meanwhile says in a line which events were on at a version's time.
func (j *judge) meanwhile(v *version) string {
	const most = 6
	var events []string
	for i := range j.Events {
		if e := &j.Events[i]; !e.steady() && e.Start.Before(v.At) && e.widened(timeSlack, timeSlack).overlaps(v.evidence) {
			place := e.Switch
			if len(e.Links) == 1 {
				place = e.Links[0].FromDevice + "->" + e.Links[0].ToDevice
			}
			events = append(events, e.ID+" ("+strings.TrimSpace(e.Do+" "+place)+")")
		}
	}
	if len(events) == 0 {
		return "nothing was on"
	}
	return "on then: " + strings.Join(events[:min(len(events), most)], ", ")
}

// culprits returns the faults at a version's time and place. One that gives no link could be about any place.
func (j *judge) culprits(v *version) (faults []*fault) {
	links := v.Finding.Links()
	for _, f := range j.faults {
		if f.during(v) && (len(links) == 0 || slices.ContainsFunc(links, f.lies)) && j.warrants(f, &v.Finding) {
			faults = append(faults, f)
		}
	}
	return faults
}

// portRate is the most that a drop's port loses, with its background.
func (j *judge) portRate(f *fault) float64 { return j.worstRate(f) + j.background[f.link] }

// faint reports whether the fault leaves its port's loss under the line between a warning and a page.
func (j *judge) faint(f *fault) bool { return f.Do == "drop" && j.portRate(f) < pageRate }

// warrants reports whether the fault is heavy enough for what the finding makes of it.
func (j *judge) warrants(f *fault, finding *api.Finding) bool {
	if finding.Kind == api.Harm {
		return f.Do != "drop" || j.portRate(f) > quietRate
	}
	return !j.faint(f) || slight(finding)
}

// slight reports whether a finding claims no more than a faint loss.
func slight(f *api.Finding) bool {
	return f.Graded() == api.Warning && f.LossRateLow < pageRate && f.LossRate < 10*pageRate
}

// couldBeBackground reports whether a version is a fair account of the scenario's background loss.
// That is drawn for each port, so it never stands for a switch. One of the ports must be noisy, and they must lose about what is claimed.
func (j *judge) couldBeBackground(v *version) bool {
	const overstated = 4 // a port is singled out when its luck is bad
	f := &v.Finding
	if j.Scenario.Background == 0 || !slight(f) || f.Device != "" || f.Kind != api.Loss && f.Kind != api.Unknown {
		return false
	}
	links, rate := f.Links(), 0.0
	for _, l := range links {
		rate += j.background[l]
	}
	return len(links) == 0 || slices.ContainsFunc(links, j.noisy) && f.LossRateLow <= overstated*rate
}

// explains reports whether the fault could rightly lead to a finding of that kind and weight.
func (j *judge) explains(f *fault, h *history, finding *api.Finding) bool {
	switch kind := finding.Kind; {
	case f.Expect == scenario.ExpectNothing || !j.warrants(f, finding):
		return false
	case f.shownAs(kind) || kind == api.Unknown && f.kind() != "":
		return true
	case f.Do == "congest":
		return kind != api.Corruption // checkPages objects to any other kind
	case kind != api.Loss && kind != api.Harm:
		return false
	case f.Do == "flip":
		return f.Vanished
	}
	// A probe that is over 2 s late may pass for lost, until it comes.
	return f.lateness() > lossWait && !h.stands()
}

// checkStaleTopology demands that a wrong topology file is noticed, and a right one is not doubted.
func (j *judge) checkStaleTopology() {
	noticed := slices.ContainsFunc(j.findings, func(h *history) bool { return h.final.Cause == api.StaleTopology })
	switch stale := j.Scenario.Stale != nil; {
	case stale && !noticed && j.Scenario.Stale.WrongRows == 0 && // checkDifferences knows which drawn errors show
		!slices.ContainsFunc(j.Notices, func(n string) bool { return strings.Contains(n, "topology") }):
		j.fail("the topology file is out of date, and neither a finding nor a notice says so")
	case !stale && noticed && len(j.faults) == 0:
		j.fail("a finding says that the topology file is out of date, but it is right")
	}
}
