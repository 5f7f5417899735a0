// Package infer finds the faults that explain a set of harmed trains. It is a pure function from evidence to verdicts.
//
// Trains through a faulty site are harmed at the fault's rate while it is on, and all others at their path's baseline.
// The log-likelihood of a set of faults is then
//
//	sum over hits of ln(baseline + sum over faults of rate × chance that the hit crossed its site) − sum over faults of rate × exposure
//
// less a penalty for each fault. The search looks for the best set. Each of its faults is then tested three ways:
// whether it stands out from chance, whether another explanation is nearly as good, and whether it fits.
package infer

import (
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/route"
)

// Class sorts hits by how much of the train was harmed. A fault has a rate for each class,
// so a faint fault shows beside a heavy one. Flips are sorted by their bit instead.
type Class uint8

// The classes of loss.
const (
	Few   Class = iota // a probe or two
	Some               // up to a quarter
	Most               // more, but not all
	Whole              // the whole train
	Classes
)

// A Hit is a harmed train.
type Hit struct {
	route.Route
	At       api.Instant
	Baseline float32 // the chance of such a hit on this route in a healthy fabric; above zero
	Trains   float32 // how many hits it stands for, where the evidence is a sample
	// Weight is its part in the likelihood. It is 1, unless the hits of its class were not all sampled alike.
	Weight   float32
	FollowUp float32 // trains sent on its five-tuple just after it, besides the rotation's
	Retrace  *Retrace
	Class    Class
	// Reached is how many switches its trace got to while trains were still being lost, and Dark how many further ones were asked in vain.
	Reached, Dark uint8
	Retest        bool // it was not one of the rotation's trains
	Remembered    bool // its route is from an earlier trace, so it is wrong if routes have moved since
	Patchy        bool // hits like it are reported in batches, seconds apart
	Long          bool // its probes were far longer than a trace's
	Lone          bool // the train was lost whole, and those beside it were not
	Weighed       bool // an earlier search has had it, with the same route
	Pending       bool // its probes may yet come late
}

// floor is the baseline as the sample shows it.
func (h *Hit) floor() float64 { return float64(h.Baseline * min(h.Weight/h.Trains, 1)) }

// Exposure says how many trains crossed a site.
type Exposure interface {
	// Presumed returns the trains/s around t, if hosts that have yet to say went on as they were.
	Presumed(s route.Site, t api.Instant) float64
	// PresumedBetween does so for one pair of ends.
	PresumedBetween(src, dst route.EndID, t api.Instant) float64
	// ConfirmedRange returns bounds on the trains during v that both hosts have vouched for.
	ConfirmedRange(s route.Site, v interval.Interval) (least, most float64)
	// ConfirmedBetween returns the trains/s of one pair of ends that they have vouched for.
	ConfirmedBetween(src, dst route.EndID, v interval.Interval) float64
	// Crossed counts the traces that got across the site during v.
	Crossed(s route.Site, v interval.Interval) int
}

// Evidence is what is known about one kind of harm during some time.
type Evidence struct {
	Fabric   *route.Fabric
	Exposure Exposure
	Hits     []Hit // in order of time
	// Loss says that the classes are those of loss. Only then can cables and black holes be at fault.
	Loss bool
	// IPv4 and IPv6 are the shares of the fleet's trains. They are needed only where it has both.
	IPv4, IPv6 float64
	// Crowded says that the faults are many, and that each was sampled by itself.
	Crowded bool
	// Late, if set, reports whether the search is keeping newer hits waiting.
	Late func() bool
	// Known gives the sites that findings name or list already.
	Known map[route.Site]Known
}

// Known is what a finding says of a site.
type Known struct {
	During interval.Interval // its fault may have been on
	Named  bool              // and not only listed
	Early  bool              // none of its losses is final yet
	// Lasting says that its place has stood for longer than one weighing looks back.
	Lasting bool
	// Placed says that it is the site of a partial harm, whose place a test or the veto has borne out.
	Placed bool
	Hole   bool // it takes whole trains. A fault of the other sort at the same site is news
}

// Params are the model's parameters. Scores and penalties are natural logs of odds.
type Params struct {
	// Threshold is the score that a fault needs, and Confirmed the score from hits that are not pending.
	Threshold, Confirmed float64
	// Beside is the score that it needs over the faint faults on its paths, if it has the Threshold over the baseline.
	// Only a few links share so many hits with them, and only while they last, so chance has far fewer tries.
	Beside float64
	// Margin is how much worse every other explanation must be, for a site to be named.
	// FaintMargin takes its place for a fault that harms a probe here and there: each hit is then a draw of its own,
	// and its trace took the same path, so the odds are what they seem.
	Margin, FaintMargin float64
	// Tolerance is the log of the ratio between two explanations' chances for a hit that is put down to errors in the counts.
	Tolerance float64
	// Misfit is the odds at which a fault's hits are too lopsided for its site.
	Misfit float64

	// Penalty is the cost of a fault at a link. A switch costs Wider more, one side of it as much as two links,
	// and a fault that has a finding already costs Continued less.
	Penalty, Wider, Continued float64
	// Relapse is the cost of each further time that a fault comes on.
	Relapse float64

	// No Instant adds more than InstantScore to a score, since a burst of congestion harms many trains at once.
	Instant      time.Duration
	InstantScore float64
	// Excess is the least that a fault adds to the baseline, as a multiple of it.
	Excess float64
	// Enough is a rate that need not be so far above the baseline, as long as it doubles it. Zero is none.
	Enough float64
	// Slack is the factor by which rates and exposure may be off. A fault scores only on hits that the others
	// do not explain even so, and whole trains that are lost within Converging of another black hole are that one's.
	Slack      float64
	Converging time.Duration
	// Stray is the chance that a trace shows another path than its train took, and StrayMemory that an earlier one does,
	// or one after a total loss, when routes move.
	Stray, StrayMemory float32
}

// Defaults returns the parameters for loss.
func Defaults() Params {
	return Params{
		Threshold: 25, Confirmed: 8, Beside: 16, Margin: 8, FaintMargin: 5, Tolerance: 0.12, Misfit: 14,
		Penalty: 12, Wider: 3, Continued: 9, Relapse: 11,
		Instant: 55 * time.Millisecond, InstantScore: 6, Excess: 2, Slack: 2, Converging: 1500 * time.Millisecond, Stray: 0.003, StrayMemory: 0.05,
	}
}

// A Verdict is a fault of the best explanation.
type Verdict struct {
	Site route.Site
	On   []interval.Interval
	// Rate is the chance that the fault harms a train which crosses its site, by class.
	Rate  [Classes]float64
	Least float64 // the lowest rate that was tried
	Hits  float64 // of the rotation's in the evidence, that are its
	// Exposure is the rotation's trains that crossed the site while the fault was on.
	Exposure float64
	// Spared is the share of those that could show its harm, since no heavier fault took them.
	Spared float64
	// Picks says that it harms only some pairs of hosts. Rate is the mean over all.
	Picks bool
	// Long says that it takes long trains whole, and next to no others. Its site is up, and short probes cannot measure it.
	Long bool

	Score float64
	// Stands says that the score is enough. Proven says that this does not rest on pending hits alone.
	Stands, Proven bool
	// Postponed says that it is not proven only because there was no time to examine it.
	Postponed bool
	// Continues says that it stands only as more of a known fault.
	Continues bool
	// Rivals are the sites of the explanations that are within the margin. They are sought only if the fault is proven.
	Rivals []route.Site
	// Misfit says that no fault in the catalogue accounts for how the hits are spread.
	Misfit bool
}

// Hull returns the time from the fault's first hit to its last.
func (v *Verdict) Hull() interval.Interval { return v.On[0].Join(v.On[len(v.On)-1]) }

// Total returns the chance that the fault harms a train.
func (v *Verdict) Total() float64 { return sum(v.Rate) }

// Hole reports whether most of a verdict's losses are whole trains.
func (v *Verdict) Hole() bool { return v.Rate[Whole] > v.Total()/2 }

func sum(rate [Classes]float64) (total float64) {
	for _, r := range rate {
		total += r
	}
	return total
}

// Explain returns the faults of the best explanation that it finds, and a measure of the work that took.
func Explain(e Evidence, p Params) (verdicts []Verdict, work int) {
	if len(e.Hits) == 0 {
		return nil, 0
	}
	s := newSearch(e, p)
	s.explain()
	for _, f := range s.inTurn() {
		if s.main(f) == f {
			verdicts = append(verdicts, s.verdict(f))
		}
	}
	return verdicts, s.work
}
