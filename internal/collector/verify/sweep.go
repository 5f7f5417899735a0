package verify

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/topology"
)

// Switches answer too few traces to prove the way of many five-tuples, so a burst uses about eight. A fault that picks
// one in 32 would mostly go unseen. A sweep sends briefly on many without tracing them, and traces those that lose.

const (
	// sweptEachWay five-tuples should cross the link, if sweepRounds are enough for that.
	sweptEachWay, sweepRounds = 200, 3
	// A receiver counts 256 five-tuples at a time, and other tests need some of those.
	sweptAtOnce = 144
	// A five-tuple gets sweepProbes. If it loses sweepLoss of them, it gets recheckProbes, and has to do so again.
	sweepProbes, recheckProbes, sweepLoss = 400, 2000, 0.004
	mostRechecked                         = 32
	// A round takes from leastSweep to longestSweep.
	leastSweep, longestSweep = 250 * time.Millisecond, 2 * time.Second
)

// sweep returns five-tuples that keep losing probes, and may cross a direction that seems clean.
// It spares a port whose queue overflows, since the trains of so many five-tuples come at once.
func (t *test) sweep(ctx context.Context, results [2]api.LinkTest) (victims []api.Tuple) {
	unharmed := func(i int) bool { return results[i].Outcome == api.Clean || t.wantsMore(results, i) }
	if !unharmed(0) || !unharmed(1) || t.hasShallowQueue() {
		return nil
	}
	var lossy []*flow
	left := [...]float64{sweptEachWay, sweptEachWay}
	borne := float64(min(results[0].Sent, results[1].Sent)) / t.length.Seconds() // probes/s, in the latest burst
	for round := 0; round < sweepRounds && max(left[0], left[1]) >= 1 && ctx.Err() == nil; round++ {
		var flows []*flow
		seconds := leastSweep.Seconds()
		for i, d := range t.directions {
			more, across := t.manyFlows(d, min(left[i], borne*longestSweep.Seconds()/sweepProbes))
			flows, left[i], seconds = append(flows, more...), left[i]-across, max(seconds, across*sweepProbes/borne)
		}
		lossy = append(lossy, t.losers(ctx, flows, sweepProbes, seconds)...)
	}
	slices.SortStableFunc(lossy, func(a, b *flow) int { return cmp.Compare(b.harm(), a.harm()) })
	lossy = lossy[:min(len(lossy), mostRechecked)]
	gently := max(leastSweep.Seconds(), min(float64(len(lossy)*recheckProbes)/borne, longestSweep.Seconds()))
	lossy = t.losers(ctx, lossy, recheckProbes, gently)
	untraced := func() []*flow {
		return slices.DeleteFunc(slices.Clone(lossy), func(f *flow) bool { return t.beside(f) || t.across(f) })
	}
	insist(untraced, func(flows []*flow) { t.traceAll(ctx, flows, t.silentHops, api.Task{TraceWait: confirmWait}) })
	for _, f := range lossy {
		if t.across(f) {
			victims = append(victims, f.tuple)
		}
	}
	return victims
}

// manyFlows adds random five-tuples between a direction's sides, until so many should cross its link or the receivers
// have their part. It also returns how many should.
func (t *test) manyFlows(d *direction, wanted float64) (flows []*flow, across float64) {
	each := sweptAtOnce / t.Tests
	for i := 0; i < each*len(d.to) && across < wanted && len(d.from) > 0; i++ {
		src, dst := d.from[t.random.IntN(len(d.from))], d.to[i%len(d.to)]
		if f := t.add(d, t.anyTuple(src, dst)); f != nil {
			flows, across = append(flows, f), across+t.chance(f.trace.Route, d.link)
		}
	}
	return flows, across
}

func (f *flow) harm() int { return f.lost() + f.caught.Corrupt }

// losers sends so many probes on each flow, for at least so many seconds. It returns those that lost sweepLoss.
func (t *test) losers(ctx context.Context, flows []*flow, probes int, seconds float64) []*flow {
	flows, length := t.withinLimits(flows, probes, seconds)
	if len(flows) == 0 {
		return nil
	}
	t.number++
	var send step
	for _, f := range flows {
		defer t.Room.release(t.name(t.receiver(f)))
		f.counted, f.sent = false, api.BurstCount{}
		task := t.task(&send, t.sender(f), f, api.Task{For: length})
		task.Send = append(task.Send, api.Burst{Tuple: f.tuple, Probes: probes})
	}
	began := t.Now()
	t.run(ctx, &send, length, func(f *flow, r *api.TaskResult, i int) { f.sent, f.vouched = r.Sent[i], r.Vouched })
	t.count(ctx, flows, began)
	return slices.DeleteFunc(flows, func(f *flow) bool {
		return !f.counted || !f.vouched || float64(f.harm()) < sweepLoss*float64(probes)
	})
}

// withinLimits returns the flows whose hosts can handle so many probes on each within longestSweep, and the time that
// takes. It takes room for them at their receivers.
func (t *test) withinLimits(flows []*flow, probes int, seconds float64) (kept []*flow, length time.Duration) {
	sending, receiving := map[topology.DeviceID]float64{}, map[topology.DeviceID]float64{} // seconds
	for _, f := range flows {
		from, to := t.sender(f), t.receiver(f)
		sends := sending[from] + float64(probes)/t.mostSent(from)
		receives := receiving[to] + float64(probes)/t.mostReceived(to)
		if t.usable(f) && max(sends, receives) <= longestSweep.Seconds() && t.Room.take(t.name(to)) {
			sending[from], receiving[to], kept = sends, receives, append(kept, f)
			seconds = max(seconds, sends, receives)
		}
	}
	return kept, time.Duration(seconds * float64(time.Second))
}

// Room keeps the sweeps of all tests within what receivers can count. The zero value is ready.
type Room struct {
	mu    sync.Mutex
	taken map[string]int // five-tuples, by receiver
}

func (r *Room) take(host string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taken[host] == sweptAtOnce {
		return false
	}
	if r.taken == nil {
		r.taken = map[string]int{}
	}
	r.taken[host]++
	return true
}

func (r *Room) release(host string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.taken[host]--; r.taken[host] == 0 {
		delete(r.taken, host)
	}
}
