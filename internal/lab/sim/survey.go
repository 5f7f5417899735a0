package sim

import (
	"slices"
	"time"

	"dropsight/internal/agent/trace"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/rotation"
	"dropsight/internal/topology"
)

// surveys keeps to the agent's schedule for tracing unharmed five-tuples: a round at start, a steady rate,
// and rounds at growing intervals while whole trains are lost.
type surveys struct {
	routine             []api.Survey // for the next heartbeat
	panel               []surveyed   // the latest whole ones, oldest first
	nextEveryHop        api.Instant
	nextRefill          api.Instant
	round               int // the latest, which replaces what is left of any other
	urgently, retesting alarm
}

// surveyed is a five-tuple with its latest trace, if it has one.
type surveyed struct {
	flow
	path    *api.Path
	repeats int // how many surveys of it came straight before
}

const (
	firstRepeat, lastRepeat = time.Second, 16 * time.Second
	everyHopEvery           = 15 * time.Second
	retraceOneIn            = 8
	refillEvery             = 30 * time.Second
	// The panel holds the surveys of about panelSeconds, within bounds.
	panelSeconds, leastPanel, mostPanel = 24, 16, 128
)

func (a *agent) startSurveys() {
	a.surveyRound(false)
	var steady func(share float64)
	steady = func(share float64) {
		a.atTick(time.Duration(share/a.plan.SurveyRate*float64(time.Second))-tick/2, func() {
			a.surveyRoutinely()
			steady(1)
		})
	}
	steady(1)
}

func (a *agent) surveyRoutinely() {
	f, s := a.shard, surveyed{flow: a.drawSurvey()}
	if f.now >= a.nextEveryHop && a.survey(s, a.tracer.Survey, false) {
		a.nextEveryHop = f.now.Add(everyHopEvery)
		return
	}
	if len(a.panel) > 0 && f.random.IntN(retraceOneIn) == 0 {
		s = a.panel[f.random.IntN(len(a.panel))]
	}
	if a.routeTo(s.dst).KeyHops != 0 {
		a.survey(s, a.tracer.Sample, false)
	}
}

// drawSurvey prefers a five-tuple whose path the topology does not fix.
func (a *agent) drawSurvey() flow {
	f := a.shard
	peer := f.traffic.peer(f.random, a, true)
	for draws := 1; draws < 8 && a.routeTo(peer).KeyHops == 0; draws++ {
		peer = f.traffic.peer(f.random, a, true)
	}
	return f.drawFlow(a, peer)
}

// surveyUrgently follows a train that was lost whole. A new alarm gets a second round, when routes may have moved.
func (a *agent) surveyUrgently() {
	a.raise(&a.urgently, firstRepeat, lastRepeat, func() {
		if a.surveyRound(true); a.urgently.wait == firstRepeat {
			a.surveyUrgently()
		}
	})
}

// retrace has the five-tuple of a train that was lost whole traced again, until that gets through.
func (a *agent) retrace(t *train) {
	f, running := a.shard, a.tracer.Retracing()
	a.tracer.Lost(t.tuple(), 0, a.routeTo(t.dst), t.sent)
	draw := func(like api.Tuple) api.Tuple {
		like.SrcPort = ports.Sources().At(f.random.Uint32())
		return like
	}
	var step func()
	step = func() {
		a.readReplies()
		a.tracer.Step(f.now)
		for _, control := range a.tracer.Retrace(f.now, draw) {
			control.Path.At = control.Path.At.Add(a.offset)
			a.routine = append(a.routine[max(0, len(a.routine)+1-api.MaxSurveys):], control)
		}
		if a.tracer.Retracing() {
			a.atTick(0, step)
		}
	}
	if !running {
		a.atTick(0, step)
	}
}

// surveyRound traces every hop of some five-tuples, a few in each tick and as the budget allows.
func (a *agent) surveyRound(urgent bool) {
	a.round++
	round, n := a.round, a.plan.Survey
	var next func()
	next = func() {
		wait := time.Duration(0)
		for range min(n, 1+a.plan.Survey/8) {
			if !a.survey(surveyed{flow: a.drawSurvey()}, a.tracer.Survey, urgent) {
				wait = 4 * tick
				break
			}
			n--
		}
		if n > 0 && a.round == round {
			a.atTick(wait, next)
		}
	}
	next()
}

// survey reports whether the budget allowed it.
func (a *agent) survey(s surveyed, start func(api.Tuple, uint8, trace.Route, api.Instant) *trace.Trace, urgent bool) bool {
	started := start(s.tuple(), 0, a.routeTo(s.dst), a.shard.now)
	if started == nil {
		return false
	}
	a.await(started, func(path *api.Path, whole bool) {
		done := api.Survey{Tuple: s.tuple(), Path: *path, Before: s.path}
		if urgent {
			a.unsent.Surveys = append(a.unsent.Surveys, done)
			a.carrier.flush()
			return
		}
		a.routine = append(a.routine[max(0, len(a.routine)+1-api.MaxSurveys):], done)
		if a.retraced(s.path, path) && s.repeats < trace.Repeats {
			a.survey(surveyed{s.flow, path, s.repeats + 1}, a.tracer.Sample, false)
		}
		if whole && !path.Pieced {
			a.panel = slices.DeleteFunc(a.panel, func(old surveyed) bool { return old.flow == s.flow })
			size := min(max(int(a.plan.SurveyRate*panelSeconds), leastPanel), mostPanel)
			a.panel = append(a.panel[max(0, len(a.panel)+1-size):], surveyed{flow: s.flow, path: path})
		}
	})
	return true
}

// retraced forgets the panel if two traces of a five-tuple show that routes have moved. Either may be nil.
func (a *agent) retraced(before, after *api.Path) (moved bool) {
	if before == nil || after == nil {
		return false
	}
	for i, hop := range after.Hops {
		if was := before.Hops[i]; hop.IsValid() && was.IsValid() && hop != was {
			a.panel = slices.DeleteFunc(a.panel, func(s surveyed) bool { return s.path.At < after.At })
			if now := a.shard.now; now >= a.nextRefill {
				a.nextRefill = now.Add(refillEvery)
				a.surveyRound(false)
			}
			return true
		}
	}
	return false
}

func (a *agent) routeTo(peer *agent) trace.Route {
	return a.shard.traffic.racks[a.rack].routes[peer.rack]
}

// probe sends one TTL-limited probe, and keeps the reply, if there is one, for the next tick.
func (a *agent) probe(out wire.Outgoing) error {
	f := a.shard
	f.cost.Traces++
	dst, _ := f.network.Owner(out.Tuple.Dst)
	flow := flowOf(a.id, dst, out.Tuple.SrcPort, out.Tuple.DstPort)
	if f.cfg.HashTTL {
		flow = rotation.Mix(flow + uint64(out.TTL))
	}
	var buf [longestPath]topology.LinkID
	path := f.network.route(buf[:0], a.id, dst, flow)
	if int(out.TTL) >= len(path) || !f.passes(path[:out.TTL], flow) {
		return nil
	}
	by := f.network.Links[path[out.TTL-1]].To
	if from, ok := f.reply(by, a.id); ok && f.reaches(by, a.id) {
		f.cost.Replies++
		a.replies = append(a.replies, wire.Reply{From: from, Tuple: out.Tuple, Distance: int(out.TTL)})
	}
	return nil
}

func (a *agent) readReplies() {
	for _, r := range a.replies {
		a.tracer.Reply(r)
		a.tester.Reply(r)
	}
	a.replies = a.replies[:0]
}

// await calls done when t has ended. If the budget did not allow t, both it and the path are nil.
func (a *agent) await(t *trace.Trace, done func(path *api.Path, whole bool)) {
	if t == nil {
		done(nil, false)
		return
	}
	a.atTick(0, func() {
		a.readReplies()
		if a.tracer.Step(a.shard.now); !t.Done {
			a.await(t, done)
			return
		}
		path := t.Path()
		path.At = path.At.Add(a.offset)
		done(&path, t.Whole())
	})
}
