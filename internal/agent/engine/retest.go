package engine

import (
	"slices"
	"time"

	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

const (
	// The panel holds the surveys of about this long, within these bounds.
	panelSpan              = 24 * time.Second
	leastPanel, mostPanel  = 16, 128
	firstRetest, maxRetest = 250 * time.Millisecond, 4 * time.Second
	// Where paths are never stable, each re-trace differs. The panel is refilled in a hurry only this often.
	refillEvery = 30 * time.Second
	// Routes that have just failed or moved often move back, and nothing is lost to show it. Traces of that time are kept briefly.
	unsettledFor, unsettledLife = 20 * time.Second, 8 * time.Second
)

// retests send on five-tuples whose paths are known. When one is lost, its earlier trace
// says which member of an ECMP group it took, where a new trace would just die.
type retests struct {
	panel      []traced // oldest first
	nextRefill api.Instant
	upset      api.Instant // the latest whole train lost, or change of routes
	missed     api.Instant // the latest late ack that has been seen

	alarm backoff
	// Retests are like the train that raised the alarm, in case the fault picks by length or class.
	size int
	dscp int // negative for each five-tuple's own
}

type traced struct {
	tuple     api.Tuple
	dscp      uint8
	path      api.Path
	unsettled bool
}

// surveyed puts a routine survey in the panel if every hop answered at once.
// One that took another path than before is repeated: if that differs too, paths are not stable.
func (e *Engine) surveyed(s *runningSurvey) {
	r := &e.retests
	if e.retraced(s.Tuple, s.Before, &s.Path) && s.repeats < trace.Repeats {
		e.surveys.again = append(e.surveys.again, runningSurvey{Survey: api.Survey{Tuple: s.Tuple, Before: new(s.Path)}, dscp: s.dscp, repeats: s.repeats + 1})
	}
	if s.trace.Whole() && !s.Path.Pieced {
		r.panel = slices.DeleteFunc(r.panel, func(t traced) bool { return t.tuple == s.Tuple })
		size := min(max(int(e.surveyRate()*panelSpan.Seconds()), leastPanel), mostPanel)
		r.panel = append(r.panel[max(0, len(r.panel)+1-size):], traced{s.Tuple, s.dscp, s.Path, e.now.Sub(r.upset) < unsettledFor})
	}
}

// retraced compares a trace with an earlier one of its five-tuple, or else with the panel's.
// If they differ, routes have moved, and no earlier trace can be trusted.
func (e *Engine) retraced(t api.Tuple, before, after *api.Path) (moved bool) {
	r := &e.retests
	if before == nil {
		i := slices.IndexFunc(r.panel, func(old traced) bool { return old.tuple == t })
		if i < 0 {
			return false
		}
		before = &r.panel[i].path
	}
	moved = len(before.Hops) != len(after.Hops)
	for i := 0; i < len(after.Hops) && !moved; i++ {
		moved = before.Hops[i].IsValid() && after.Hops[i].IsValid() && before.Hops[i] != after.Hops[i]
	}
	if !moved {
		return false
	}
	r.upset, r.panel = e.now, slices.DeleteFunc(r.panel, func(t traced) bool { return t.path.At < after.At })
	if e.now >= r.nextRefill {
		e.surveys.round, r.nextRefill = e.plan.Survey, e.now.Add(refillEvery)
	}
	return true
}

func (r *retests) raise(size, dscp int) { r.alarm.raised, r.size, r.dscp = true, size, dscp }

func (e *Engine) retest() {
	r := &e.retests
	if missed := e.sender.Missed(); missed > r.missed {
		if r.missed = missed; !r.alarm.raised {
			r.raise(wire.MinSize, -1)
		}
	}
	if e.strained() || !r.alarm.due(firstRetest, maxRetest, e.now) {
		return
	}
	r.panel = slices.DeleteFunc(r.panel, func(t traced) bool { return t.unsettled && e.now.Sub(t.path.At) > unsettledLife })
	for _, t := range r.panel {
		if r.dscp >= 0 {
			t.dscp = uint8(r.dscp)
		}
		e.sender.Retest(t.tuple, &t.path, t.dscp, r.size)
	}
}
