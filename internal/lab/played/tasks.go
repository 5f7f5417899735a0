package played

import (
	"net/netip"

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

// Perform returns the result of a task on a fabric that loses nothing. It cannot vouch for the probes of another process.
func (f *Fabric) Perform(task api.Task) api.TaskResult {
	const train = 64
	result := api.TaskResult{ID: task.ID, Vouched: true, Merged: train}
	for _, burst := range task.Send {
		sent := api.BurstCount{Probes: burst.Probes, Trains: burst.Probes / train}
		result.Sent = append(result.Sent, sent)
		f.bursts.Store(burst.Tuple, sent)
	}
	for _, trace := range task.Traces {
		from, _ := f.Owner(trace.Tuple.Src)
		to, _ := f.Owner(trace.Tuple.Dst)
		path := f.Trace(f.route(Flow{Tuple: trace.Tuple, From: from, To: to}), 0)
		for i := range path.Hops {
			if trace.Ask&(1<<i) == 0 {
				path.Hops[i] = netip.Addr{}
			}
		}
		path.Asked = trace.Ask
		result.Paths = append(result.Paths, *path)
	}
	for _, tuple := range task.Count {
		sent, known := f.bursts.LoadAndDelete(tuple)
		count, _ := sent.(api.BurstCount)
		result.Counted, result.Vouched = append(result.Counted, count), result.Vouched && known
	}
	return result
}
