package score

import (
	"fmt"
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// checkTuples checks that a finding's five-tuples crossed the link, and isolate it together with its clean ones.
// Where routes moved, each tuple may stand for any route that it had during the fault.
func (j *judge) checkTuples(v *Fault, f *fault, during Span, finding *api.Finding) {
	if len(finding.Tuples) == 0 {
		v.problem("it gives no five-tuples")
		return
	}
	crosses := func(route []api.Link) bool {
		return slices.ContainsFunc(route, func(l api.Link) bool {
			return l == f.link || finding.Device != "" && l.ToDevice == finding.Device
		})
	}
	during.End = later(during.End, j.lastFault(f.link))
	var shared []api.Link
	for i, t := range finding.Tuples {
		routes := j.routes(t, during)
		k := slices.IndexFunc(routes, crosses)
		if k < 0 {
			v.problem("five-tuple %s does not cross it", describe(t))
			return
		}
		if i == 0 {
			shared = slices.Clone(routes[k])
		}
		shared = slices.DeleteFunc(shared, func(l api.Link) bool { return !slices.Contains(routes[k], l) })
	}
	if finding.Device != "" {
		return
	}
	for _, t := range finding.CleanTuples {
		routes := j.routes(t, during)
		k := slices.IndexFunc(routes, func(route []api.Link) bool { return !crosses(route) })
		if k < 0 || f.tuples[t] {
			v.problem("clean five-tuple %s crosses it", describe(t))
			return
		}
		shared = slices.DeleteFunc(shared, func(l api.Link) bool { return slices.Contains(routes[k], l) })
	}
	shared = slices.DeleteFunc(shared, func(l api.Link) bool { return slices.Contains(j.twins[f.link], l) })
	if len(shared) > 0 {
		v.problem("its five-tuples do not clear %s", shared[0])
	}
}

func (j *judge) lastFault(l api.Link) (end time.Time) {
	for _, f := range j.onLink[l] {
		end = later(end, f.End)
	}
	return end
}

func (j *judge) routes(t api.Tuple, during Span) (routes [][]api.Link) {
	for _, r := range j.Routes {
		if r.overlaps(during) {
			routes = append(routes, r.Routes[t])
		}
	}
	return routes
}

func describe(t api.Tuple) string {
	return fmt.Sprintf("%s port %d -> %s port %d", t.Src, t.SrcPort, t.Dst, t.DstPort)
}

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
	first, seen := j.firstLoss(f, finding.Device)
	var firstLoss, onset, unexplained float64
	v.earliestHeld = true
	for _, w := range finding.Witnesses {
		if _, ok := j.Scenario.Clos.Named(w.Receiver); !ok {
			v.problem("its witness %q does not exist", w.Receiver)
			return
		}
		off := j.errorMS(w.Receiver, w.FirstLoss, first, f)
		firstLoss = max(firstLoss, math.Abs(off))
		unexplained = max(unexplained, -off, off-seen.Sub(first).Seconds()*1000)
		onset = max(onset, math.Abs(j.errorMS(w.Receiver, w.Onset, f.Start, f)))
		v.earliestHeld = v.earliestHeld && j.errorMS(w.Receiver, w.OnsetEarliest, f.Start, f) <= 0
	}
	v.FirstLossErrorMS, v.OnsetErrorMS = rounded(firstLoss), rounded(onset)
	if !promised || !j.clean(f) {
		return
	}
	if unexplained > onsetMS {
		v.problem("first_loss is %.0f ms off", firstLoss)
	}
	if j.Scenario.Profile == "precise" && onset > onsetMS {
		v.problem("onset is %.0f ms off", onset)
	}
}

// firstLoss returns when the fault, or the switch that it is part of, first harmed
// a probe, and when it first harmed one between two healthy hosts.
func (j *judge) firstLoss(f *fault, device string) (first, seen time.Time) {
	first, seen = f.End, f.End
	for _, o := range j.faults {
		if o.probes == 0 || o != f && (o.link.ToDevice != device && o.link.FromDevice != device || !o.active.overlaps(f.active)) {
			continue
		}
		first = earlier(first, o.first)
		for _, h := range o.early {
			if h.at.Before(seen) && !j.blind(h.sender, h.at, lossHeld) && !j.blind(h.receiver, h.at, lossHeld) {
				seen = h.at
			}
		}
	}
	return first, later(first, seen)
}

// clean reports whether nothing else dropped probes on the fault's link when it began.
func (j *judge) clean(f *fault) bool {
	return j.Scenario.Background == 0 && !slices.ContainsFunc(j.onLink[f.link], func(o *fault) bool {
		return o != f && o.kind() == api.Loss && o.active.overlaps(Span{f.Start, f.first})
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
