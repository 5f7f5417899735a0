// Package rate works out a fault's present, mean and peak rates from counts of each second. It does no I/O.
package rate

import "math"

const (
	// A rate is measured once it rests on this many seconds and harmed trains.
	leastSeconds, leastTrains = 3, 16
	// A rate has changed if two rates fit better than one by changeOdds, as a natural log, and differ by changeFactor.
	changeOdds, changeFactor = 12, 1.5
	// These are standard deviations, as shares: of the probes that cross a place, and of the harm from other causes.
	probesError, othersError = 0.12, 0.6
)

// A Count has the probes that crossed a place, and the harm to them. Both are of the same traffic and the same time.
type Count struct {
	Seconds    float64
	Probes     float64
	Diverted   float64 // more would have crossed, had the place its even share of its ECMP group
	Harmed     float64 // probes
	Trains     float64 // that had a harmed probe
	Disputed   float64 // the part of Harmed that may be other faults'
	Background float64 // the trains that would have been harmed with no fault
	Sure       Sample  // the trains that can have met no other known fault
}

// A Sample is some harmed trains, with their probes and those of them that were harmed.
type Sample struct{ Trains, Sent, Harmed float64 }

// Sum adds up counts.
func Sum(counts ...Count) (sum Count) {
	for _, c := range counts {
		sum.Seconds += c.Seconds
		sum.Probes += c.Probes
		sum.Diverted += c.Diverted
		sum.Harmed += c.Harmed
		sum.Trains += c.Trains
		sum.Sure.Trains += c.Sure.Trains
		sum.Sure.Sent += c.Sure.Sent
		sum.Sure.Harmed += c.Sure.Harmed
		sum.Disputed += c.Disputed
		sum.Background += c.Background
	}
	return sum
}

// Measured reports whether the count is enough for a rate, and stands out from the background.
func (c Count) Measured() bool {
	return c.Seconds >= leastSeconds && c.Probes > 0 && c.Trains >= max(leastTrains, 2*c.Background)
}

// A Range is a share of probes, with its 95% range.
type Range struct{ Rate, Low, High float64 }

// Range returns the share of the probes that the fault harmed. There must be some probes.
//
// Probes rests on a link's share of its ECMP group, and disputed harm on the shares of traced trains. Switches that
// limit their answers can spoil both, so the loss within the sure trains may lower the rate. It does so only as far as
// those two doubts reach, since a port that drops every 200th packet never takes two of one train.
func (c Count) Range() Range {
	const much = 0.25
	got, within := c.acrossPlace(), c.Sure.LossWithin()
	switch {
	case c.Diverted > 0 && within.High < got.Low:
		got = Range{within.Rate, within.Low, got.High}
	case c.Disputed > much*c.Harmed && within.Rate < got.Rate:
		// The two count by their precision. Disputed harm may all be another fault's, so the first is then the poorer.
		acrossError, withinError := 1.5*c.Disputed/c.Harmed, math.Log(within.High/within.Rate)/2
		weight := acrossError * acrossError / (acrossError*acrossError + withinError*withinError)
		rate := got.Rate * math.Pow(within.Rate/got.Rate, weight)
		got = Range{rate, min(within.Low, got.Low), max(min(within.High, got.High), rate)}
	default:
		return got
	}
	least := min(max(c.Sure.Harmed-c.Background, 0)/(c.Probes+c.Diverted), 1)
	return Range{max(got.Rate, least), max(got.Low, least/2), max(got.High, min(2*least, 1))}
}

// LossWithin goes by how many probes the harmed trains lost besides their first. It overstates loss in bursts.
func (s Sample) LossWithin() Range {
	if s.Sent <= s.Trains {
		return Range{1, 0, 1}
	}
	const slack = 1.15 // since trains differ in length
	length := s.Sent / s.Trains
	rateFor := func(further float64) float64 {
		low, high := 1e-9, 1.0
		for range 24 {
			rate := math.Sqrt(low * high)
			if s.Sent*rate/(1-math.Pow(1-rate, length)) < s.Trains+further {
				low = rate
			} else {
				high = rate
			}
		}
		return high
	}
	// The square root of a count has a standard deviation of a half.
	root := math.Sqrt(max(s.Harmed-s.Trains, 0))
	below, above := max(root-1, 0), math.Hypot(root, 1)+1
	return Range{rateFor(root*root + 0.5), rateFor(below*below) / slack, min(rateFor(above*above)*slack, 1)}
}

// acrossPlace sets the harm, less the background's, against all the probes.
func (c Count) acrossPlace() Range {
	trains := max(c.Trains, 1)
	own := max(trains-c.Background, trains/4)
	rate := min((max(c.Harmed, trains)-(trains-own))/c.Probes, 1)
	doubt := othersError * (min(c.Background/own, 2) + c.Disputed/max(c.Harmed, 1))
	factor := math.Exp(2 * math.Sqrt(trains/(own*own)+probesError*probesError+doubt*doubt))
	return Range{rate, rate / factor, min(rate*factor, 1)}
}

// Phases divides consecutive seconds where their rate changes, and returns the sum of each part, oldest first.
func Phases(seconds []Count) []Count {
	all := Sum(seconds...)
	change, bestOdds := 0, float64(changeOdds)
	var before Count
	for i, second := range seconds {
		if i >= leastSeconds && len(seconds)-i >= leastSeconds {
			if odds := oddsOfChange(before, all); odds > bestOdds {
				change, bestOdds = i, odds
			}
		}
		before = Sum(before, second)
	}
	if change == 0 {
		return []Count{all}
	}
	return append(Phases(seconds[:change]), Phases(seconds[change:])...)
}

// oddsOfChange returns the log of the odds that the first part of a count has another rate than the rest.
// The probes of a train may be lost together, so each train is one piece of evidence.
func oddsOfChange(first, all Count) (odds float64) {
	if all.Harmed == 0 || first.Probes == 0 || first.Probes >= all.Probes {
		return 0
	}
	harm, probes := first.Harmed/all.Harmed, first.Probes/all.Probes
	earlier, later := harm/probes, (1-harm)/(1-probes)
	if max(earlier, later) < changeFactor*min(earlier, later) {
		return 0
	}
	if earlier > 0 {
		odds += harm * math.Log(earlier)
	}
	if later > 0 {
		odds += (1 - harm) * math.Log(later)
	}
	return all.Trains * odds
}
