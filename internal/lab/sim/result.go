package sim

import (
	"math"
	"slices"
	"time"

	"dropsight/internal/api"
)

// Result is what a campaign measured. Times are in seconds, and errors in milliseconds.
type Result struct {
	Target      float64 `json:"target"`     // probes/s per port that the plan settled on
	Measured    float64 `json:"background"` // as the locator measured it
	FleetDays   float64 `json:"fleet_days"`
	Faults      int     `json:"faults"`
	Named       int     `json:"named"` // within Deadline: the link, or just the links that nothing can tell from it
	Shortlisted int     `json:"shortlisted"`
	// FalseBlames are findings that named a link without a fault, or that were reopened without one.
	// FalseFindings are findings of any kind that never listed a faulty link.
	// Repeats are further findings that named the same fault.
	FalseBlames   int `json:"false_blames"`
	FalseFindings int `json:"false_findings"`
	Repeats       int `json:"repeats"`

	// Seconds has an entry for every fault, which is infinite for a miss. The errors have one for every fault named.
	Seconds        Sample `json:"-"`
	FirstLossError Sample `json:"-"`
	OnsetError     Sample `json:"-"`
	// OnsetsBounded counts the named faults whose onset_earliest was no later than their switch-on.
	OnsetsBounded int `json:"onsets_bounded"`
}

// Sample is a list of measurements.
type Sample []float64

// Quantile is the least value that a share q of the sample does not exceed.
func (s Sample) Quantile(q float64) float64 {
	if len(s) == 0 {
		return math.NaN()
	}
	return slices.Sorted(slices.Values(s))[max(int(math.Ceil(q*float64(len(s))))-1, 0)]
}

// Within is the share of the sample that is at most limit.
func (s Sample) Within(limit float64) float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(s), func(v float64) bool { return v > limit }))) / float64(len(s))
}

// explains reports whether the fault accounts for v. A finding that has been reopened needs a fault behind its latest evidence.
func (fault *Fault) explains(v Version, reopened bool) bool {
	// A neighbour's hits can stretch a finding a little. The quiet that closes one is longer than this.
	const overrun = 5 * time.Second
	from, until, end := v.From.Sub(origin), v.Until.Sub(origin), fault.At+fault.For
	return fault.At <= min(v.At, until) && from <= end+time.Second && (!reopened || until <= end+overrun)
}

func (r *Result) score(f *Fleet, faults []*Fault) {
	r.Target, r.FleetDays, r.Faults = max(r.Target, f.Plan().Target), r.FleetDays+f.Now().Hours()/24, r.Faults+len(faults)
	byLink := map[api.Link][]*Fault{}
	for _, fault := range faults {
		link := f.cfg.Topology.API(fault.Link)
		byLink[link] = append(byLink[link], fault)
	}
	closed, reopened := map[string]bool{}, map[string]bool{}
	behind := func(v Version, link api.Link) *Fault {
		i := slices.IndexFunc(byLink[link], func(fault *Fault) bool { return fault.explains(v, reopened[v.ID]) })
		if i < 0 {
			return nil
		}
		return byLink[link][i]
	}
	named, listed := map[*Fault][]Version{}, map[*Fault]bool{}
	all, founded, blamed := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, v := range f.Saved {
		all[v.ID] = true
		closed[v.ID] = closed[v.ID] || v.State == api.Closed
		reopened[v.ID] = reopened[v.ID] || closed[v.ID] && v.State == api.Open
		for _, link := range v.Suspects {
			if fault := behind(v, link); fault != nil {
				listed[fault], founded[v.ID] = true, true
				if len(v.Suspects) > 1 && len(v.Suspects) == len(f.cfg.Topology.Twins(fault.Link)) {
					named[fault] = append(named[fault], v)
				}
			}
		}
		if v.Link == nil {
			continue
		}
		if fault := behind(v, *v.Link); fault != nil {
			named[fault], founded[v.ID] = append(named[fault], v), true
		} else {
			blamed[v.ID] = true
		}
	}
	r.FalseBlames += len(blamed)
	r.FalseFindings += len(all) - len(founded)
	for _, fault := range faults {
		r.scoreFault(f, fault, named[fault], listed[fault])
	}
}

func (r *Result) scoreFault(f *Fleet, fault *Fault, versions []Version, listed bool) {
	if len(versions) == 0 || versions[0].At-fault.At > Deadline+max(fault.For-2*time.Second, 0) {
		r.Seconds = append(r.Seconds, math.Inf(1))
		if listed {
			r.Shortlisted++
		}
		return
	}
	r.Named++
	r.Seconds = append(r.Seconds, (versions[0].At - fault.At).Seconds())
	if slices.ContainsFunc(versions, func(v Version) bool { return v.ID != versions[0].ID }) {
		r.Repeats++
	}
	versions = slices.DeleteFunc(versions, func(v Version) bool { return len(v.Witnesses) == 0 }) // withdrawn
	w := versions[len(versions)-1].Witnesses[0]
	errorOf := func(got time.Time, want time.Duration) float64 {
		return (f.TrueTime(w.Receiver, got) - want).Abs().Seconds() * 1000
	}
	r.FirstLossError = append(r.FirstLossError, errorOf(w.FirstLoss, fault.First))
	r.OnsetError = append(r.OnsetError, errorOf(w.Onset, fault.At))
	if f.TrueTime(w.Receiver, w.OnsetEarliest) <= fault.At {
		r.OnsetsBounded++
	}
}
