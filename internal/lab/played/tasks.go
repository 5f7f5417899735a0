package played

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"dropsight/internal/api"
)

// amend applies an amendment. The rates stay as they were, unless the agent is paused.
func (a *Agent) amend(m *api.Amendment, now api.Instant) {
	a.assignment.Version, a.assignment.Paused, a.heartbeat.Assignment = m.Version, m.Paused, m.Version
	next := period{now, float64(a.cumulative[len(a.cumulative)-1]), a.assignment.Inbound, float64(a.assignment.Train)}
	if m.Paused {
		next.sent, next.heard = 0, 0
	}
	a.periods = append(a.periods, next)
}

// testTrain is the probes in each train of a test.
const testTrain = 64

// Begin puts a task's bursts on their way.
func (f *Fabric) Begin(task api.Task, now api.Instant) {
	for _, b := range task.Send {
		f.bursts.Store(burstKey{b.Tuple, task.Test}, burst{trains: b.Probes / testTrain, from: now, lasts: task.For})
	}
}

type burstKey struct {
	tuple api.Tuple
	test  uint16
}

type burst struct {
	trains int
	from   api.Instant
	lasts  time.Duration
}

// Loss gives the share of a flow's probes that the fabric loses at a moment.
type Loss func(Flow, api.Instant) float64

// Finish returns the result of a task that has begun. It cannot vouch for the probes of another process.
func (f *Fabric) Finish(task api.Task, loss Loss, rng *rand.Rand) api.TaskResult {
	result := api.TaskResult{ID: task.ID, Vouched: true, Covered: true, Merged: testTrain}
	for _, b := range task.Send {
		trains := b.Probes / testTrain
		result.Sent = append(result.Sent, api.BurstCount{Probes: trains * testTrain, Trains: trains})
	}
	for _, trace := range task.Traces {
		path := f.Trace(f.FlowOf(trace.Tuple), 0)
		for i := range path.Hops {
			if trace.Ask&(1<<i) == 0 {
				path.Hops[i] = netip.Addr{}
			}
		}
		path.Asked = trace.Ask
		result.Paths = append(result.Paths, *path)
	}
	for _, tuple := range task.Count {
		sent, known := f.bursts.LoadAndDelete(burstKey{tuple, task.Test})
		b, _ := sent.(burst)
		result.Counted, result.Vouched = append(result.Counted, b.count(f.FlowOf(tuple), loss, rng)), result.Vouched && known
	}
	return result
}

// FlowOf returns the route of a five-tuple between two hosts.
func (f *Fabric) FlowOf(t api.Tuple) Flow {
	from, _ := f.Owner(t.Src)
	to, _ := f.Owner(t.Dst)
	return f.route(Flow{Tuple: t, From: from, To: to})
}

// count draws what arrives of a burst. The loss must be so faint that no train loses two probes.
func (b burst) count(w Flow, loss Loss, rng *rand.Rand) api.BurstCount {
	c := api.BurstCount{Due: b.trains}
	for i := range b.trains {
		if rng.Float64() < testTrain*loss(w, b.from.Add(b.lasts*time.Duration(i)/time.Duration(b.trains))) {
			if c.Short++; c.Short == 1 {
				c.FirstShort = i
			}
		}
	}
	c.Probes, c.Trains, c.Missing, c.Spells = b.trains*testTrain-c.Short, b.trains-c.Short, c.Short, c.Short
	return c
}
