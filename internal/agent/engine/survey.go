package engine

import (
	"cmp"
	"slices"
	"time"

	"dropsight/internal/agent/sender"
	"dropsight/internal/agent/trace"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

const (
	// probesPerSurvey holds where the assignment gives no SurveyRate.
	probesPerSurvey = 36000
	everyHopEvery   = 15 * time.Second
	// After the collectors ask for a round, every hop is asked as often as a leaf answers one host, for a while.
	resurveyEvery, resurveyFor = 1200 * time.Millisecond, 15 * time.Second
	retraceOneIn               = 8
	// A switch that leaves a survey unanswered may have been asked too much. Harmed trains need its replies more.
	surveyRest = time.Second

	firstRepeat, lastRepeat = time.Second, 16 * time.Second // of an alarm's surveys
)

// surveys are traces of five-tuples that nobody complained about. Routine ones show each link's share of the traffic.
// After a train is lost whole, urgent ones show which members of an ECMP group are left.
type surveys struct {
	drawn         uint64
	credit        float64 // routine ones that are due
	ticked        api.Instant
	nextEveryHop  api.Instant
	round         int // still to start, of the round at the start or after routes have moved
	resurveyUntil api.Instant
	done          []api.Survey

	alarm  backoff
	urgent int // still to start

	running []runningSurvey
	again   []runningSurvey // to start at once
}

type runningSurvey struct {
	api.Survey
	dscp    uint8
	trace   *trace.Trace
	urgent  bool
	repeats int // how many of its five-tuple came straight before it
}

func (e *Engine) random() uint64 {
	e.surveys.drawn++
	return rotation.Mix(e.surveys.drawn)
}

func (e *Engine) surveyRate() float64 {
	if e.plan.Survey == 0 { // there is no topology
		return e.plan.SurveyRate
	}
	return cmp.Or(e.plan.SurveyRate, e.sender.Rate()/probesPerSurvey)
}

// resurvey starts the round that the collectors ask for when traces contradict the topology.
func (e *Engine) resurvey(round int) {
	s := &e.surveys
	s.round, s.nextEveryHop, s.resurveyUntil = round, e.now.Add(resurveyEvery), e.now.Add(resurveyFor)
}

func (e *Engine) survey() {
	s := &e.surveys
	if s.alarm.due(firstRepeat, lastRepeat, e.now) {
		// A new alarm gets a second round, when routes may have moved.
		s.urgent, s.alarm.raised = e.plan.Survey, s.alarm.wait == firstRepeat
	}
	// A few in each tick, so that a fleet's surveys do not reach a switch all at once.
	for range min(s.urgent+s.round, 1+e.plan.Survey/8) {
		if !e.surveyEveryHop(s.urgent > 0) {
			break
		}
		s.urgent, s.round = max(0, s.urgent-1), max(0, s.round-1)
	}
	s.credit, s.ticked = min(s.credit+e.surveyRate()*e.now.Sub(s.ticked).Seconds(), 2), e.now
	if s.credit >= 1 && e.surveyRoutinely() {
		s.credit--
	}
	s.running = slices.DeleteFunc(s.running, func(r runningSurvey) bool {
		if !r.trace.Done {
			return false
		}
		if r.Path = r.trace.Path(); r.urgent {
			e.found.Surveys = append(e.found.Surveys, r.Survey)
			return true
		}
		if !r.trace.Whole() {
			s.credit = min(s.credit, 1-e.surveyRate()*surveyRest.Seconds())
		}
		e.surveyed(&r)
		s.tell(r.Survey)
		return true
	})
	for _, r := range s.again {
		if route, ok := e.sender.Route(r.Tuple.Src, r.Tuple.Dst); ok {
			if r.trace = e.tracer.Sample(r.Tuple, r.dscp, route, e.now); e.runSurvey(r) {
				s.credit--
			}
		}
	}
	s.again = nil
	for _, control := range e.tracer.Retrace(e.now, e.drawLike) {
		s.tell(control)
	}
}

// drawLike draws a five-tuple between the hosts of another.
func (e *Engine) drawLike(t api.Tuple) api.Tuple {
	return e.ports.Slot(t.Src, t.Dst, uint32(e.random())).Tuple
}

// tell keeps a survey for the next heartbeat.
func (s *surveys) tell(done api.Survey) {
	s.done = append(s.done[max(0, len(s.done)+1-api.MaxSurveys):], done)
}

// drawTrain draws one of the latest trains. It prefers one whose path the topology does not fix,
// unless the topology is in doubt.
func (e *Engine) drawTrain() (w sender.Window, ok bool) {
	const draws = 8
	for i := 0; i < draws && (!ok || w.Route.KeyHops == 0 && e.now >= e.surveys.resurveyUntil); i++ {
		w, ok = e.sender.Sample(e.random())
	}
	return w, ok
}

func (e *Engine) surveyEveryHop(urgent bool) bool {
	w, ok := e.drawTrain()
	return ok && e.runSurvey(runningSurvey{Survey: api.Survey{Tuple: w.Tuple}, dscp: w.DSCP(), trace: e.tracer.Survey(w.Tuple, w.DSCP(), w.Route, e.now), urgent: urgent})
}

// surveyRoutinely reports false if the budget does not allow it yet.
func (e *Engine) surveyRoutinely() bool {
	s := &e.surveys
	if e.now >= s.nextEveryHop && e.surveyEveryHop(false) {
		s.nextEveryHop = e.now.Add(everyHopEvery)
		if e.now < s.resurveyUntil {
			s.nextEveryHop = e.now.Add(resurveyEvery)
		}
		return true
	}
	if panel := e.retests.panel; len(panel) > 0 && e.random()%retraceOneIn == 0 {
		old := panel[e.random()%uint64(len(panel))]
		if route, ok := e.sender.Route(old.tuple.Src, old.tuple.Dst); ok && route.KeyHops != 0 {
			t := e.tracer.Sample(old.tuple, old.dscp, route, e.now)
			return e.runSurvey(runningSurvey{Survey: api.Survey{Tuple: old.tuple, Before: new(old.path)}, dscp: old.dscp, trace: t})
		}
	}
	w, ok := e.drawTrain()
	return !ok || w.Route.KeyHops == 0 ||
		e.runSurvey(runningSurvey{Survey: api.Survey{Tuple: w.Tuple}, dscp: w.DSCP(), trace: e.tracer.Sample(w.Tuple, w.DSCP(), w.Route, e.now)})
}

func (e *Engine) runSurvey(r runningSurvey) bool {
	if r.trace != nil {
		e.surveys.running = append(e.surveys.running, r)
	}
	return r.trace != nil
}

// Surveys returns the routine surveys that have ended since the last call.
func (e *Engine) Surveys() []api.Survey {
	done := e.surveys.done
	e.surveys.done = nil
	return done
}
