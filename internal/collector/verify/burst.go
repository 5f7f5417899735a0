package verify

import (
	"context"
	"slices"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/route"
	"dropsight/internal/topology"
)

// darkProbes are enough to show whether anything gets through on a five-tuple.
const darkProbes = 2000

// A pace gives flows their probes, and says how long they take.
type pace func([]*flow) (probes map[*flow]float64, length time.Duration)

// burst sends on the flows that can tell anything, has the senders trace them again, and then asks the receivers.
func (t *test) burst(ctx context.Context, pace pace) {
	flows := slices.DeleteFunc(t.chosen(), func(f *flow) bool { return !t.usable(f) || !t.beside(f) && !t.across(f) && !t.dark(f) })
	if !slices.ContainsFunc(flows, func(f *flow) bool { return !t.beside(f) }) || t.unstable() {
		return
	}
	// A switch may answer only a host's first few traces.
	flows = slices.Concat(slices.DeleteFunc(slices.Clone(flows), t.beside), slices.DeleteFunc(flows, func(f *flow) bool { return !t.beside(f) }))
	probes, length := pace(flows)
	t.length = length
	t.forgetBurst()
	var send step
	for _, f := range flows {
		if _, paced := probes[f]; !paced {
			continue
		}
		task := t.task(&send, t.sender(f), f, api.Task{For: length, TraceWait: confirmWait})
		f.asked = max(1, int(probes[f]+0.5))
		task.Send = append(task.Send, t.stratum.burst(f.tuple, f.asked))
		task.Traces = append(task.Traces, api.TraceTask{Tuple: f.tuple, Ask: t.hops(f)})
	}
	began := t.Now()
	t.run(ctx, &send, length+confirmWait, func(f *flow, r *api.TaskResult, i int) {
		f.sent, f.vouched, f.sized = r.Sent[i], r.Vouched, r.Sized
		t.retraced(f, &r.Paths[i])
	})
	t.starved = t.starved || t.fellShort()
	t.count(ctx, flows, began)
	insist(t.unconfirmed, func(flows []*flow) { t.confirm(ctx, flows) })
}

// forgetBurst clears what the flows hold of the latest burst.
func (t *test) forgetBurst() {
	for _, f := range t.flows {
		f.counted, f.sent, f.afterPath = false, api.BurstCount{}, api.Path{}
		f.after = route.Trace{Route: f.trace.Untraced()}
	}
}

// count asks the receivers what has arrived of the probes that were sent since a time.
func (t *test) count(ctx context.Context, flows []*flow, began time.Duration) {
	var count step
	back := t.Now() - began + linger + graceForMost
	for _, f := range flows {
		if f.sent.Probes > 0 {
			task := t.task(&count, t.receiver(f), f, api.Task{For: linger, Back: back})
			task.Count = append(task.Count, f.tuple)
		}
	}
	t.run(ctx, &count, linger, func(f *flow, r *api.TaskResult, i int) {
		f.caught, f.vouched, f.counted = r.Counted[i], f.vouched && r.Vouched && t.fits(f), true
	})
}

// mostSent and mostReceived return the probes/s that a host can handle in a test.
func (t *test) mostSent(host topology.DeviceID) float64 { return min(t.Spare[host], mostPerHost) }

func (t *test) mostReceived(host topology.DeviceID) float64 {
	return min(mostReads*max(1, float64(t.merged[host])), mostPerHost)
}

// fits reports whether a flow's receiver takes all that its sender sends.
func (t *test) fits(f *flow) bool { return t.mtu(t.sender(f)) <= t.mtu(t.receiver(f)) }

// unstable reports whether traces cannot be relied on at the cable.
func (t *test) unstable() bool {
	return slices.ContainsFunc(t.flows, func(f *flow) bool { return f.moved })
}

// across reports whether a flow was traced across its link before the burst.
func (t *test) across(f *flow) bool { return f.aim != nil && t.crossed(f.trace, f.aim.link) }

// dark reports whether a flow's trace ended at its link's near end.
func (t *test) dark(f *flow) bool {
	return f.aim != nil && !t.across(f) && len(t.exits(f.trace, f.aim.link)) > 0
}

// share returns each flow's probes, and how long they take. A host that cannot keep up cuts all its flows alike.
func (t *test) share(flows []*flow) (probes map[*flow]float64, length time.Duration) {
	probes = t.wanted(flows)
	sends, receives := map[topology.DeviceID]float64{}, map[topology.DeviceID]float64{}
	for _, f := range flows {
		sends[t.sender(f)] += probes[f]
		receives[t.receiver(f)] += probes[f]
	}
	needs := func(f *flow) float64 { // seconds
		from, to := t.sender(f), t.receiver(f)
		return max(sends[from]/t.mostSent(from), receives[to]/t.mostReceived(to))
	}
	seconds, most := leastBurst.Seconds(), max(sentBy-(t.Now()-t.began), leastBurst).Seconds()
	fewest := 0.0
	for _, f := range flows {
		if seconds = min(max(seconds, needs(f)), most); t.across(f) {
			fewest = max(fewest, needs(f)*fewestEachWay/probesEachWay)
		}
	}
	if t.limited = fewest > seconds; t.limited && fewest < 2*longestBurst.Seconds() {
		seconds = min(fewest, longestBurst.Seconds())
	}
	for _, f := range flows {
		probes[f] *= min(1, seconds/needs(f))
		t.capped = t.capped || t.across(f) && sends[t.sender(f)] > seconds*t.Spare[t.sender(f)]
	}
	return probes, time.Duration(seconds * float64(time.Second))
}

// wanted returns the probes that each flow would get without limits. The controls together get as many as one direction,
// and most of those go where many five-tuples across the cable rest on few controls.
func (t *test) wanted(flows []*flow) map[*flow]float64 {
	across, needed, covered := map[*direction]float64{}, map[site]float64{}, map[site]float64{}
	for _, f := range flows {
		counts := covered
		if t.across(f) {
			counts = needed
			across[f.aim]++
		}
		for s, p := range t.sites(f) {
			counts[s] += p
		}
	}
	probes, weights, total := map[*flow]float64{}, map[*flow]float64{}, 0.0
	for _, f := range flows {
		switch {
		case t.across(f):
			probes[f] = probesEachWay / across[f.aim]
		case t.dark(f):
			probes[f] = darkProbes
		default:
			most := 1.0
			for s := range t.sites(f) {
				most = max(most, needed[s]/covered[s])
			}
			weights[f], total = most, total+most
		}
	}
	for f, weight := range weights {
		probes[f] = probesEachWay * weight / total
	}
	return probes
}
