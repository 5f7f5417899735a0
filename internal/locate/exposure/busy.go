package exposure

import (
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// Most surveys ask one hop, and only its answer shows which switch they came from. The traces of harmed trains can use
// up a switch's answers. Surveys then seem to avoid it, since those that take it cannot be counted for any group.

const (
	// A switch is busy once the recent traces that passed it outnumber its surveys by busyTraces.
	busyTraces = 8
	// busyFade is what remains of that count at each Weigh.
	busyFade = 0.7
	// A switch that was busy, or may have ignored a survey, counts as such for busyLasts.
	busyLasts = 5 * time.Second
)

// replies is what is known of the demand for a switch's answers.
type replies struct {
	others  float64     // the recent traces that passed it and were no surveys
	busy    api.Instant // when those were last many
	ignored api.Instant // the last survey that got no answer where it might have passed the switch
}

// countTraces adds n to the count of each switch that a trace is known to have passed.
func (m *Meter) countTraces(w *route.Way, n float64) {
	for _, c := range w.Links {
		if c.P >= route.Certain || len(w.Links) <= 4*w.Switches && m.fabric.BundleP(w, c.Link) >= route.Certain {
			m.replies[m.fabric.Links[c.Link].To].others += n * float64(c.P)
		}
	}
}

// noteIgnored marks the switches that may have left a survey unanswered.
func (m *Meter) noteIgnored(t route.Trace, now api.Instant) {
	for _, c := range t.Way.Links {
		if t.Reached == 0 || t.Way.Silent&(1<<c.Into) != 0 {
			m.replies[m.fabric.Links[c.Link].To].ignored = now
		}
	}
}

func (m *Meter) weighReplies(now api.Instant) {
	for i := range m.replies {
		r := &m.replies[i]
		if r.others >= busyTraces {
			r.busy = now
		}
		r.others *= busyFade
	}
}

// skewed reports whether a survey's choice among the next links of a switch is no fair sample of that switch's traffic.
// It always is fair if the survey had to pass the switch, since one that gets no answer is then counted too.
func (m *Meter) skewed(s survey, from topology.DeviceID, next []topology.LinkID) bool {
	since := s.at.Add(-busyLasts)
	outOfAnswers := func(l topology.LinkID) bool {
		r := &m.replies[m.fabric.Links[l].To]
		return min(r.busy, r.ignored) > max(since, 0)
	}
	return slices.ContainsFunc(next, outOfAnswers) && m.fabric.Enters(from, s.prior) < route.Certain
}
