// Package linktest is an agent's part in the test of a link: it sends, traces and counts as the collector's tasks say.
// It does no I/O, and judges nothing. Times are on the host's monotonic clock.
package linktest

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// checkWait is how long a task waits for a reading of the host's drop counters. Without one it does not vouch.
const checkWait = 500 * time.Millisecond

// Host is what tasks need of the agent.
type Host interface {
	Now() api.Instant
	// SendTrain returns how many probes it sent, which is none if the orders leave no room.
	SendTrain(b api.Burst, test uint16, window uint32) (int, error)
	SendTrace(t api.Tuple, ttl uint8) error
	// Checked reports whether the drop counters have been read since the given time. If not, they soon will be.
	Checked(since api.Instant) bool
	// SentAll and HeardAll report whether an own address has dropped nothing since the given time.
	// The zero address stands for all of them.
	SentAll(own, peer netip.Addr, since api.Instant) bool
	HeardAll(own netip.Addr, since api.Instant) bool
	// Covered reports whether the counters speak for all of that time, and show nothing at all.
	Covered(own netip.Addr, from, until api.Instant) bool
	// Lost takes trains that arrived short, for the next report.
	Lost([]api.TestLoss)
}

// Tester is not safe for concurrent use. The zero value is ready.
type Tester struct {
	running []*task
	results []api.TaskResult
	counts  counts
	merged  float32
	intake  intake
}

type task struct {
	api.Task
	result api.TaskResult
	began  api.Instant

	refused bool        // the host did not take a train
	sent    api.Instant // when the sending ended; 0 until then

	after tracing
}

// Start begins a task with the next Step.
func (t *Tester) Start(order api.Task, now api.Instant) {
	k := &task{Task: order, began: now, after: newTracing(order.Traces, order.TraceWait)}
	k.result = api.TaskResult{ID: order.ID, Sent: make([]api.BurstCount, len(order.Send)), Paths: k.after.paths}
	k.result.Sized = len(order.Send) > 0
	t.running = append(t.running, k)
}

// Step does what is due.
func (t *Tester) Step(h Host, now api.Instant) {
	t.counts.expire(now, streamIdle)
	if len(t.running) == 0 {
		return
	}
	turn := SendFor / time.Duration(len(t.running))
	t.running = slices.DeleteFunc(t.running, func(k *task) bool {
		if !k.send(h, now, h.Now().Add(turn)) {
			return false
		}
		checked := len(k.Send)+len(k.Count) == 0 || h.Checked(k.sent)
		if !k.after.step(h, now) || !checked && now.Sub(k.sent) < checkWait {
			return false
		}
		own, counted := k.own(), k.began.Add(-k.Back)
		k.result.Vouched = checked && k.sentAll(h, own) &&
			(len(k.Count) == 0 || h.HeardAll(own, counted) && t.counts.uncounted < counted)
		for i, tuple := range k.Count {
			count, short := t.counts.take(streamKey{tuple, k.Test}, now)
			if k.result.Counted = append(k.result.Counted, count); k.result.Vouched && i < len(k.Paths) {
				path := k.Paths[i]
				path.At = 0 // it is not on the host's clock
				for n := range short {
					short[n].Path = &path
				}
				h.Lost(short)
			}
		}
		k.result.Merged, k.result.Covered = t.merged, h.Covered(own, counted, k.sent)
		k.result.PortNames = k.after.names
		t.results = append(t.results, k.result)
		return true
	})
}

func (k *task) sentAll(h Host, own netip.Addr) bool {
	for i, b := range k.Send {
		peer := b.Tuple.Dst
		if k.result.Sent[i].Probes == 0 { // trouble with that one peer has cost nothing
			peer = netip.IPv6Unspecified()
		}
		if !h.SentAll(own, peer, k.began) {
			return false
		}
	}
	return !k.refused
}

// own returns the address that the task sends from and counts at. It is zero unless that is a single one.
func (k *task) own() netip.Addr {
	var addrs []netip.Addr
	for _, b := range k.Send {
		addrs = append(addrs, b.Tuple.Src)
	}
	for _, t := range k.Count {
		addrs = append(addrs, t.Dst)
	}
	if len(slices.Compact(addrs)) != 1 {
		return netip.Addr{}
	}
	return addrs[0]
}

// send sends the trains that are due, one from each burst in turn. It reports whether the sending has ended.
func (k *task) send(h Host, now, until api.Instant) bool {
	if k.sent != 0 {
		return true
	}
	share := min(1, float64(now.Sub(k.began)+1)/float64(k.For+1))
	for more := true; more && h.Now() < until; {
		more = false
		for i, burst := range k.Send {
			if sent := &k.result.Sent[i]; float64(sent.Probes) < share*float64(burst.Probes) {
				n, err := h.SendTrain(burst, k.Test, uint32(sent.Trains))
				sent.Probes, sent.Trains = sent.Probes+n, sent.Trains+min(n, 1)
				k.refused = k.refused || err != nil
				more = more || n > 0 && err == nil
			}
		}
	}
	if now.Sub(k.began) >= k.For {
		k.sent = now
	}
	return k.sent != 0
}

// Reply takes a switch's answer.
func (t *Tester) Reply(r wire.Reply) {
	for _, k := range t.running {
		k.after.reply(r)
	}
}

// Arrival counts probes of a test. That needs no task, so the sender never has to wait for the receiver.
func (t *Tester) Arrival(a *wire.Arrival, now api.Instant) {
	t.counts.add(a, now)
	t.intake.add(a.N*int(a.Header.Size), now)
}

// Results returns those of the tasks that have ended since the last call.
func (t *Tester) Results() (results []api.TaskResult) {
	results, t.results = t.results, nil
	return results
}
