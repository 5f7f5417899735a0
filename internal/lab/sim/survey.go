package sim

import (
	"time"

	"dropsight/internal/api"
)

// surveys keeps to the agent's schedule for tracing unharmed five-tuples: a round at start, one now
// and then, and rounds at growing intervals while whole trains are lost.
type surveys struct {
	routine          []api.Survey // for the next heartbeat
	alarmed, waiting bool
	round            int // the latest, which replaces what is left of any other
}

const (
	routineEvery            = 15 * time.Second
	firstRepeat, lastRepeat = time.Second, 16 * time.Second
)

func (a *agent) startSurveys() {
	keep := func(s api.Survey) { a.routine = append(a.routine, s) }
	a.surveyRound(a.survey, keep)
	a.fleet.every(routineEvery, func() { a.surveyRound(1, keep) })
}

func (a *agent) alarm() {
	if a.alarmed = true; !a.waiting {
		a.urgentRound(firstRepeat)
		a.alarmed = true
	}
}

func (a *agent) urgentRound(repeat time.Duration) {
	if a.waiting = a.alarmed; !a.alarmed {
		return
	}
	a.alarmed = false
	a.surveyRound(a.survey, func(s api.Survey) { a.found(api.Report{Surveys: []api.Survey{s}}) })
	a.fleet.after(repeat, func() { a.urgentRound(min(2*repeat, lastRepeat)) })
}

// surveyRound traces n five-tuples, a few in each tick and as the budget allows.
func (a *agent) surveyRound(n int, done func(api.Survey)) {
	f := a.fleet
	a.round++
	round := a.round
	var next func()
	next = func() {
		wait := time.Duration(0)
		for range min(n, 1+a.survey/8) {
			t, _ := f.drawTrain(a.id, f.traffic.peer(f.random, a.id, true))
			started := a.tracer.Survey(t.tuple, 0, a.routeTo(t.dst), f.now)
			if started == nil {
				wait = 4 * tick
				break
			}
			n--
			a.await(started, func(p api.Path) { done(api.Survey{Tuple: t.tuple, Path: p}) })
		}
		if n > 0 && a.round == round {
			a.atTick(wait, next)
		}
	}
	a.atTick(0, next)
}
