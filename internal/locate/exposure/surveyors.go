package exposure

import (
	"slices"

	"dropsight/internal/locate/route"
)

// Surveys are a sample of the traffic only while hosts deliver them in proportion to what they send.
// Those of a host that delivers far more than the usual proportion count for less.

const (
	// A host may deliver surveySlack times its part, and surveyBurst more.
	surveySlack, surveyBurst = 3, 16
	// surveyFade is what remains of a count at each Weigh.
	surveyFade = 0.97
)

// surveyor counts an end's recent surveys.
type surveyor struct {
	count  float64
	excess float64 // the share of them that is beyond its allowance
}

// Worth returns what one of an end's surveys counts for as a sample of the fleet's traffic, from 0 to 1.
func (m *Meter) Worth(id route.EndID) float64 { return 1 - m.ends[id].surveys.excess }

func (m *Meter) weighSurveyors() {
	var proportions []float64
	for i := range m.ends {
		if e := &m.ends[i]; e.sent.peak() > 0 && e.surveys.count >= 1 {
			proportions = append(proportions, e.surveys.count/e.sent.peak())
		}
	}
	slices.Sort(proportions)
	for i := range m.ends {
		s, rate := &m.ends[i].surveys, m.ends[i].sent.peak()
		if s.excess = 0; rate > 0 && s.count >= 1 {
			s.excess = max(1-(surveySlack*proportions[len(proportions)/2]*rate+surveyBurst)/s.count, 0)
		}
		s.count *= surveyFade
	}
}

// peak returns the highest rate of the last few spans, so that a pause does not hide it.
func (s spans) peak() (rate float64) {
	const few = 4
	for _, sp := range s[max(0, len(s)-few):] {
		rate = max(rate, sp.rate)
	}
	return rate
}
