package score

import (
	"fmt"
	"slices"

	"dropsight/internal/api"
)

// Outcome is how well findings placed a fault, whatever else is wrong with them.
type Outcome string

// The outcomes, from best to worst. With the first two a fault is placed.
const (
	Named          Outcome = "named"
	ExactShortlist Outcome = "exact_shortlist" // with only the links that no five-tuple could separate from it at the time
	Listed         Outcome = "listed"          // a longer list with a link of a black hole's switch
	OtherShortlist Outcome = "other_shortlist"
	Unlocated      Outcome = "unlocated" // a finding without links has a five-tuple that crossed it, or has its host
	Unreported     Outcome = "unreported"
)

var outcomes = []Outcome{Named, ExactShortlist, Listed, OtherShortlist, Unlocated, Unreported}

// Tally counts the due faults by outcome. The links of one cable, switch or black hole count once, as their worst.
type Tally struct {
	Due            int `json:"due"`
	Named          int `json:"named"`
	ExactShortlist int `json:"exact_shortlist"`
	Listed         int `json:"listed"`
	OtherShortlist int `json:"other_shortlist"`
	Unlocated      int `json:"unlocated"`
	Unreported     int `json:"unreported"`
	// Flawed are placed, but late, or wrong in their severity, five-tuples, times or unreachable.
	Flawed int `json:"flawed"`
	// InTime are placed, with the right kind and severity, within their deadline.
	InTime int `json:"in_time"`
	// Alone overlap no other event.
	Alone       int `json:"alone"`
	AloneInTime int `json:"alone_in_time"`
	// ByChance are misses that luck alone decided.
	ByChance int `json:"by_chance"`
	// Ranges counts the named faults with a known rate, and RangesHeld those where it was within the finding's range.
	Ranges     int `json:"ranges"`
	RangesHeld int `json:"ranges_held"`
}

// Placed returns how many were named, or listed with only their twins.
func (t Tally) Placed() int { return t.Named + t.ExactShortlist }

func (t Tally) String() string {
	return fmt.Sprintf("%d named, %d exact shortlist, %d black holes listed, %d other shortlist, %d unlocated, %d unreported",
		t.Named, t.ExactShortlist, t.Listed, t.OtherShortlist, t.Unlocated, t.Unreported)
}

// Add adds o to t.
func (t *Tally) Add(o Tally) {
	*t = Tally{
		t.Due + o.Due, t.Named + o.Named, t.ExactShortlist + o.ExactShortlist, t.Listed + o.Listed, t.OtherShortlist + o.OtherShortlist,
		t.Unlocated + o.Unlocated, t.Unreported + o.Unreported, t.Flawed + o.Flawed,
		t.InTime + o.InTime, t.Alone + o.Alone, t.AloneInTime + o.AloneInTime, t.ByChance + o.ByChance, t.Ranges + o.Ranges, t.RangesHeld + o.RangesHeld,
	}
}

// tally counts verdicts, which go with j.faults.
func (j *judge) tally(verdicts []Fault) (t Tally) {
	type whole struct {
		worst                            int
		flawed, late, overlaps, byChance bool
	}
	wholes, ranged := map[string]whole{}, map[string]bool{}
	for i, v := range verdicts {
		f := j.faults[i]
		if v.RangeHeld != nil && !ranged[v.Finding] {
			if ranged[v.Finding], t.Ranges = true, t.Ranges+1; *v.RangeHeld {
				t.RangesHeld++
			}
		}
		id := f.id
		if f.Switch != "" || f.Do == "link_down" {
			id = f.ID
		}
		if v.Binding {
			w := wholes[id]
			wholes[id] = whole{max(w.worst, slices.Index(outcomes, v.Outcome)), w.flawed || len(v.Problems) > 0, w.late || !v.InTime, w.overlaps || v.Overlaps, v.Chance != ""}
		}
	}
	for _, w := range wholes {
		t.Due++
		*[]*int{&t.Named, &t.ExactShortlist, &t.Listed, &t.OtherShortlist, &t.Unlocated, &t.Unreported}[w.worst]++
		t.Flawed += count(w.flawed && w.worst <= slices.Index(outcomes, ExactShortlist))
		t.InTime += count(!w.late)
		t.Alone += count(!w.overlaps)
		t.AloneInTime += count(!w.overlaps && !w.late)
		t.ByChance += count(w.byChance)
	}
	return t
}

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}

// placed returns the outcome of a fault that find has a finding for.
func (j *judge) placed(f *fault, finding *api.Finding) Outcome {
	switch links := finding.Links(); {
	case finding.Device != "" || len(links) == 1 || f.Do == "link_down" && single(links):
		return Named
	case j.exact(f, links):
		return ExactShortlist
	}
	return OtherShortlist // its scenario expects no more
}

// missed returns the outcome of a fault that no finding names.
func (j *judge) missed(f *fault) Outcome {
	outcome := Unreported
	for _, h := range j.findings {
		last := h.last()
		switch final := &h.final; {
		case !h.stands() || !f.during(last) || final.Kind == api.Host || final.Kind == api.Delay && f.kind() != api.Delay:
		case f.Do == "blackhole" && (final.Device != "" || single(final.Links())): // a healthy place
		case f.Do == "blackhole" && slices.ContainsFunc(final.Links(), f.lies):
			return Listed
		case slices.ContainsFunc(final.Links(), f.lies):
			return OtherShortlist
		case len(final.Links()) > 0 && (final.Kind != api.Unknown || final.Link != nil):
		case final.Host != "" && touches(f.link, final.Host),
			slices.ContainsFunc(final.Tuples, func(t api.Tuple) bool { return slices.ContainsFunc(slices.Concat(j.routes(t, f.active)...), f.lies) }):
			outcome = Unlocated
		}
	}
	return outcome
}

// rangeHeld reports whether a finding's range holds its port's true rate, or nil if the port had no one rate.
func (j *judge) rangeHeld(f *fault, h *history) *bool {
	last := h.last()
	if !f.plain() || slices.ContainsFunc(j.onPort(f), func(o *fault) bool { return o != f && o.drops() && !j.faint(o) && o.during(last) }) {
		return nil
	}
	// The range may be for the fault, or for all that the port loses.
	beside := j.background[f.link]
	for _, o := range j.onLink[f.link] {
		if o != f && j.faint(o) && o.during(last) {
			beside += o.Rate
		}
	}
	return new(h.final.LossRateLow <= f.Rate+beside && h.final.LossRateHigh >= f.Rate)
}
