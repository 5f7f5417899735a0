package score

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// confusable is the longest gap between losses that a floor fault could well have left: it leaves a longer one once in 200.
// So a loss this near to a fault's time, on a path over its link, may pass for its own.
const confusable = 500 * time.Millisecond

// checkTimes compares every witness with the truth, on that witness's own clock.
func (j *judge) checkTimes(v *Fault, f *fault, finding *api.Finding) {
	if f.BeforeStart {
		return // nobody was there to see it begin
	}
	promised := j.promised(f) && v.Continues == ""
	if len(finding.Witnesses) == 0 {
		if promised {
			v.problem("it has no witness")
		}
		return
	}
	first, fair := j.firstLosses(f, finding.Device)
	var firstLoss, onset float64
	wrong := false
	v.earliestHeld = true
	for _, w := range finding.Witnesses {
		if _, ok := j.Scenario.Clos.Named(w.Receiver); !ok {
			v.problem("its witness %q does not exist", w.Receiver)
			return
		}
		off := j.errorMS(w.Receiver, w.FirstLoss, first, f)
		firstLoss = max(firstLoss, math.Abs(off))
		stated := first.Add(time.Duration(off * float64(time.Millisecond)))
		wrong = wrong || !slices.ContainsFunc(fair, func(s Span) bool { return s.widened(onsetLimit, onsetLimit).holds(stated) })
		onset = max(onset, math.Abs(j.errorMS(w.Receiver, w.Onset, f.Start, f)))
		v.earliestHeld = v.earliestHeld && j.errorMS(w.Receiver, w.OnsetEarliest, f.Start, f) <= 0
	}
	v.FirstLossErrorMS, v.OnsetErrorMS = rounded(firstLoss), rounded(onset)
	if !promised || !j.clean(f) {
		return
	}
	switch {
	case wrong:
		v.problem("first_loss is %.0f ms off", firstLoss)
	case firstLoss > onsetMS:
		v.FirstLossExcused = true
		j.score.FirstLossExcused++
	}
	if j.Scenario.Profile == "precise" && onset > onsetMS {
		v.problem("onset is %.0f ms off", onset)
	}
}

// firstLosses returns when the fault, or the switch that it is part of, first harmed a probe, and the moments that
// no host could tell from that: its losses up to the first plain one, and their lookalikes.
// A port of the switch that fails in a way of its own has its own finding, and does not date the switch's.
// A plain loss is between two healthy hosts, on a path with no other fault.
func (j *judge) firstLosses(f *fault, device string) (first time.Time, fair []Span) {
	first, plain := f.End, f.End
	var own []hit
	for _, o := range j.faults {
		if o.Probes == 0 || !f.sameCause(o) && (!touches(o.link, device) || !f.alike(o)) {
			continue
		}
		first, own = earlier(first, o.First), append(own, o.Early...)
		for _, h := range o.Early {
			if h.At.Before(plain) && !j.blind(h.Sender, h.At) && !j.blind(h.Receiver, h.At) && (device != "" || !j.crossesAnother(h, f)) {
				plain = h.At
			}
		}
	}
	for _, h := range own {
		if !h.At.After(plain) {
			fair = append(fair, Span{h.At, h.At})
		}
	}
	if f.Trains > len(f.Early) { // the later ones are not kept
		if last := f.Early[len(f.Early)-1].At; last.Before(plain) {
			fair = append(fair, Span{last, plain})
		}
	}
	return first, append(fair, j.lookalikes(f, plain)...)
}

// sameCause reports whether o is f, or the other direction of its dead cable.
func (f *fault) sameCause(o *fault) bool { return o.Event == f.Event && f.lies(o.link) }

func (j *judge) crossesAnother(h hit, f *fault) bool {
	return slices.ContainsFunc(slices.Concat(j.routes(h.Tuple, Span{h.At, h.At})...), func(l api.Link) bool {
		return slices.ContainsFunc(j.onLink[l], func(o *fault) bool {
			masks := o.drops() && !j.faint(o) || o.Do == "duplicate" // the other copy may have arrived
			return !f.sameCause(o) && masks && o.active.widened(confusable, confusable).holds(h.At)
		})
	})
}

// lookalikes returns the moments, from just before f's switch-on to until, at which other faults dropped a probe whose path led over its link too.
func (j *judge) lookalikes(f *fault, until time.Time) (moments []Span) {
	before := Span{f.Start.Add(-confusable), until}
	for _, o := range j.faults {
		if o == f || !o.drops() || !o.active.overlaps(before) {
			continue
		}
		for _, h := range o.Early {
			if at := (Span{h.At, h.At}); before.holds(h.At) && slices.Contains(slices.Concat(j.routes(h.Tuple, at)...), f.link) {
				moments = append(moments, at)
			}
		}
	}
	return moments
}

// clean reports whether nothing else dropped probes on the fault's link when it began.
func (j *judge) clean(f *fault) bool {
	return j.Scenario.Background == 0 && !slices.ContainsFunc(j.onLink[f.link], func(o *fault) bool {
		return o != f && o.drops() && o.active.overlaps(Span{f.Start, f.First})
	})
}

// errorMS is how much later a stated time is than what the host's clock read at the true one.
// If that clock was stepped while the fault lasted, the reading on either side of the step will do.
func (j *judge) errorMS(host string, stated, truth time.Time, f *fault) float64 {
	settings := append([]ClockSetting{{}}, j.Clocks[host]...)
	best := math.Inf(1)
	for i, c := range settings {
		replaced := i+1 < len(settings) && settings[i+1].From.Before(f.Start)
		if off := stated.Sub(c.reads(truth)).Seconds() * 1000; !replaced && !c.From.After(f.active.End) && math.Abs(off) < math.Abs(best) {
			best = off
		}
	}
	return best
}
