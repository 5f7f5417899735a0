package score

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/lab/scenario"
)

// flapGap is the longest pause in a repeated fault across which its finding must carry on.
const flapGap = 10 * time.Second

// Fault is the verdict on one port fault. A figure that does not apply is null.
type Fault struct {
	ID    string `json:"id"`
	Hits  int    `json:"hits"`
	Found bool   `json:"found"`
	// Seconds run from the switch-on until a saved finding places it, as harm too.
	Seconds *float64 `json:"seconds"`
	// The errors are those of the worst witness.
	FirstLossErrorMS *float64 `json:"first_loss_error_ms"`
	OnsetErrorMS     *float64 `json:"onset_error_ms"`

	// PagedSeconds run until that finding is critical.
	PagedSeconds *float64 `json:"paged_seconds"`
	// InTime: it was placed, with the right kind and severity, within its deadline.
	InTime bool `json:"in_time"`
	// Overlaps: another event was on at some time while it was.
	Overlaps bool `json:"overlaps"`
	// Floor: it dropped 0.03% for 2 s, and no more.
	Floor bool `json:"floor"`
	// Chance is the proof that luck alone made it a miss, which then does not fail the run.
	Chance string `json:"chance,omitempty"`

	Do               string   `json:"do"`
	Link             api.Link `json:"link"`
	At               float64  `json:"at"`
	Binding          bool     `json:"binding"`
	Outcome          Outcome  `json:"outcome"`
	RangeHeld        *bool    `json:"range_held,omitempty"`
	Finding          string   `json:"finding,omitempty"`
	Continues        string   `json:"continues,omitempty"` // the earlier fault whose finding this one joined; the errors are that one's
	Problems         []string `json:"problems,omitempty"`
	FirstLossExcused bool     `json:"first_loss_excused,omitempty"`

	earliestHeld bool
}

func (v *Fault) problem(format string, args ...any) {
	v.Problems = append(v.Problems, fmt.Sprintf(format, args...))
}

func (j *judge) checkFaults() {
	s := j.score
	var seconds []float64
	var missed []string
	timed, held := 0, 0
	for _, f := range j.faults {
		v := j.verdict(f)
		s.Faults = append(s.Faults, v)
		if !v.Binding {
			continue
		}
		seconds = append(seconds, math.Inf(1))
		if v.Found {
			seconds[len(seconds)-1] = *v.Seconds
		}
		if v.OnsetErrorMS != nil && v.Continues == "" {
			timed++
			if v.earliestHeld {
				held++
			}
		}
		if len(v.Problems) > 0 && v.Chance == "" {
			missed = append(missed, fmt.Sprintf("fault %s (%s on %s at %s): %s", v.ID, v.Do, v.Link, j.clock(f.Start), strings.Join(v.Problems, "; ")))
		}
	}
	s.Tally = j.tally(s.Faults)
	s.FaultsBinding, s.Misses, s.MissesAllowed = len(seconds), len(missed), j.Scenario.Tolerance.Misses
	s.SecondsP50, s.SecondsP99, s.SecondsMax = percentile(seconds, 0.5), percentile(seconds, 0.99), percentile(seconds, 1)
	if timed > 0 {
		s.OnsetEarliestHeld = rounded(float64(held) / float64(timed))
	}
	if s.Misses > s.MissesAllowed {
		s.Failures = append(s.Failures, missed...)
	}
	j.checkOneFindingEach()
}

func (j *judge) verdict(f *fault) Fault {
	v := Fault{ID: f.id, Hits: f.Probes, Do: f.Do, Link: f.link, At: *rounded(f.Start.Sub(j.Zero).Seconds()), Binding: j.binds(f)}
	v.Overlaps, v.Floor = j.overlapsAnother(f), f.plain() && f.Rate == floorRate && f.For.Duration() == floorTime
	h, first := j.find(f)
	if h == nil {
		if v.Outcome = j.missed(f); v.Binding {
			v.problem("not found (%s), with %d probes hit%s", v.Outcome, f.Probes, j.nearMiss(f))
			v.Chance = j.chance(f)
		}
		return v
	}
	since := func(v *version) *float64 { return rounded(max(v.At.Sub(f.active.Start).Seconds(), 0)) }
	v.Found, v.Finding, v.Seconds = true, h.final.ID, since(first)
	v.Outcome, v.RangeHeld = j.placed(f, &h.final), j.rangeHeld(f, h)
	paged := h.paged(first)
	if paged != nil {
		v.PagedSeconds = since(paged)
	}
	switch deadline := j.deadline(f); {
	case first.At.After(deadline):
		v.problem("saved only after %.1f s", *v.Seconds)
	case (j.mustPage(f) || f.Do == "flip") && (paged == nil || paged.At.After(deadline)):
		v.problem("it is not critical, or not in time")
		v.Chance = j.chance(f)
	case h.final.Kind == api.Harm:
		v.problem("it is still harm at the end")
	default:
		v.InTime = v.Outcome == Named || v.Outcome == ExactShortlist
	}
	j.checkRate(&v, f, &h.final)
	if f.isHole() {
		j.checkUnreachable(&v, f, &h.final)
	}
	if f.Closes && h.final.State != api.Closed {
		v.problem("still open %.0f s after the repair", j.End.Sub(f.End).Seconds())
	}
	origin := j.origin(f, h)
	if origin != f {
		v.Continues = origin.id
	}
	if f.Expect != scenario.ExpectShortlist {
		j.checkTuples(&v, f, Span{origin.Start, f.End}, &h.final)
	}
	if f.Do != "blackhole" { // its receivers have no gap to time
		j.checkTimes(&v, origin, &h.final)
	}
	return v
}

// overlapsAnother reports whether any other event, or another port of the fault's own, was on while it was.
func (j *judge) overlapsAnother(f *fault) bool {
	for i := range j.Events {
		if e := &j.Events[i]; e != f.Event && !e.steady() && e.overlaps(f.active) {
			return true
		}
	}
	return len(f.Links) > 1 && !f.wholeSwitch()
}

// origin returns the fault with which a finding began: f, or an earlier one on its link or a twin.
func (j *judge) origin(f *fault, h *history) *fault {
	for _, o := range j.onPort(f) {
		if o.active.End.Before(f.active.Start) {
			if found, _ := j.find(o); found == h {
				return o
			}
		}
	}
	return f
}

// nearMiss describes a finding that came close to a fault that was not found.
func (j *judge) nearMiss(f *fault) string {
	for _, h := range slices.Backward(j.findings) {
		for _, v := range slices.Backward(h.versions) {
			if n := len(v.Finding.Suspects); f.during(&v) && slices.ContainsFunc(v.Finding.Links(), f.lies) {
				return fmt.Sprintf(" (%s finding %s, %s in the end, has it among %d links)", v.Finding.Kind, h.final.ID, h.final.State, max(n, 1))
			}
		}
	}
	return ""
}

// checkOneFindingEach fails a port with two findings for one fault or for one that flaps, and a failed switch with several.
func (j *judge) checkOneFindingEach() {
	var order []string
	ids := map[string][]string{}
	last := map[api.Link]*fault{}
	episodes := map[*fault]string{}
	for _, f := range j.faults {
		episode := "fault " + f.id
		switch before := last[f.link]; {
		case f.rerouted || f.Do == "congest":
			continue // checkCables counts the first, and the second comes and goes
		case f.Switch != "":
			episode = "the failure of " + f.Switch + " in " + f.ID
		case before != nil && before.Of == f.Of && f.Pick == 0 && f.Start.Sub(before.End) <= flapGap:
			episode = episodes[before]
		default:
			if !j.binds(f) && f.kind() == api.Loss {
				continue // so faint that its evidence may come and go
			}
		}
		last[f.link], episodes[f], order = f, episode, append(order, episode)
		turn := j.turn(f)
		for _, h := range j.findings {
			last := h.last()
			if h.stands() && j.places(&h.final, f) && last.evidence.overlaps(turn) && f.during(last) && !j.aboutAnother(f, last) && !slices.Contains(ids[episode], h.final.ID) {
				ids[episode] = append(ids[episode], h.final.ID)
			}
		}
	}
	for _, episode := range order {
		if len(ids[episode]) > 1 {
			j.fail("%s has %d findings: %s", episode, len(ids[episode]), strings.Join(ids[episode], ", "))
			delete(ids, episode)
		}
	}
}

// aboutAnother reports whether a version that lists a link of a failed switch may be about another event there.
func (j *judge) aboutAnother(f *fault, v *version) bool {
	return (f.Do == "blackhole" || f.wholeSwitch() && v.Finding.Device == "") && (j.couldBeBackground(v) || slices.ContainsFunc(j.culprits(v), func(o *fault) bool { return o.Of != f.Of }))
}
