package engine

import (
	"slices"
	"time"

	"dropsight/internal/agent/trace"
	"dropsight/internal/api"
)

const (
	routineEvery = 15 * time.Second
	firstRepeat  = time.Second // of an alarm's surveys; the wait doubles while alarms go on
	lastRepeat   = 16 * time.Second
)

// surveys are traces of five-tuples that nobody complained about.
// After a train is lost whole, they show which members of an ECMP group are left.
type surveys struct {
	drawn       uint64
	routine     int // still to start
	nextRoutine api.Instant
	done        []api.Survey // routine ones

	urgent    int // still to start
	alarms    int // rounds that are owed
	nextRound api.Instant
	repeat    time.Duration

	running []runningSurvey
}

type runningSurvey struct {
	tuple  api.Tuple
	trace  *trace.Trace
	urgent bool
}

func (s *surveys) start(n int, now api.Instant) {
	s.routine, s.nextRoutine = n, now.Add(routineEvery)
}

// alarm asks for a round of n surveys now and another later, when routes may have moved.
func (s *surveys) alarm(n int, now api.Instant) {
	if s.alarms == 0 && now.Sub(s.nextRound) > 2*firstRepeat {
		s.urgent, s.repeat, s.nextRound = n, firstRepeat, now.Add(firstRepeat)
	}
	s.alarms = 1
}

func (e *Engine) survey() {
	s := &e.surveys
	if s.alarms > 0 && e.now >= s.nextRound {
		s.repeat = min(2*s.repeat, lastRepeat)
		s.urgent, s.alarms, s.nextRound = e.plan.Survey, 0, e.now.Add(s.repeat)
	}
	if e.now >= s.nextRoutine {
		s.routine, s.nextRoutine = max(s.routine, 1), e.now.Add(routineEvery)
	}
	// A few in each tick, so that a fleet's surveys do not reach a switch all at once.
	for range min(s.urgent+s.routine, 1+e.plan.Survey/8) {
		w, ok := e.sender.Sample(s.drawn)
		if !ok {
			break
		}
		t := e.tracer.Survey(w.Tuple, w.DSCP(), w.Route, e.now)
		s.drawn++
		if t == nil {
			break
		}
		s.running = append(s.running, runningSurvey{w.Tuple, t, s.urgent > 0})
		s.urgent, s.routine = max(0, s.urgent-1), max(0, s.routine-1)
	}
	s.running = slices.DeleteFunc(s.running, func(r runningSurvey) bool {
		switch {
		case !r.trace.Done:
			return false
		case r.urgent:
			e.found.Surveys = append(e.found.Surveys, api.Survey{Tuple: r.tuple, Path: r.trace.Path()})
		default:
			s.done = append(s.done, api.Survey{Tuple: r.tuple, Path: r.trace.Path()})
		}
		return true
	})
}

// Surveys returns the routine surveys that have ended since the last call.
func (e *Engine) Surveys() []api.Survey {
	done := e.surveys.done
	e.surveys.done = nil
	return done
}
