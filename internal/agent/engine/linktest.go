package engine

import (
	"errors"
	"net/netip"
	"slices"

	"dropsight/internal/agent/linktest"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// StartTasks begins the agent's parts in link tests.
func (e *Engine) StartTasks(tasks []api.Task) {
	for _, task := range tasks {
		if task.Flow == nil { // which is traced outside the engine
			e.tester.Start(task, e.now)
		}
		if len(task.Send) > 0 && slices.ContainsFunc(task.Traces, asksASwitch) {
			e.tracer.Yield(e.now)
		}
		if task.Hush {
			e.tracer.Hush(e.now)
		}
		if task.Quiet {
			e.tracer.Quiet(e.now)
		}
	}
}

// YieldTraces leaves the switches' scarce answers, for a moment, to a trace that is made outside the engine.
func (e *Engine) YieldTraces() {
	e.tracer.Yield(e.now)
	e.tracer.Hush(e.now)
}

func asksASwitch(t api.TraceTask) bool { return t.Ask != 0 }

// TaskResults returns those of the tasks that have ended since the last call.
func (e *Engine) TaskResults() []api.TaskResult { return e.tester.Results() }

var errNotOwn = errors.New("the five-tuple is not this host's")

// testHost is an Engine as a linktest.Host.
type testHost struct{ *Engine }

func (h testHost) Lost(losses []api.TestLoss) {
	h.found.TestLosses = append(h.found.TestLosses, losses[:min(len(losses), api.MaxTestLosses-len(h.found.TestLosses))]...)
}

func (h testHost) Now() api.Instant { return h.net.Now() }

func (h testHost) SendTrain(b api.Burst, test uint16, window uint32) (int, error) {
	t := b.Tuple
	if h.address(t.Src) == nil || !h.ports.Has(t) {
		return 0, errNotOwn
	}
	discarded := h.sender.Drops.Of(t.Src).To(t.Dst).Last() > max(h.host.checked-1, h.sender.Drops.Of(t.Src).ToMost().Last())
	if discarded || h.heldUp() || slices.Contains(h.plan.Absent, t.Dst) {
		return 0, nil
	}
	return h.sender.SendTest(b, test, window)
}

func (h testHost) SendTrace(t api.Tuple, ttl uint8) error {
	if h.address(t.Src) == nil || !h.ports.Has(t) {
		return errNotOwn
	}
	var class uint8
	if len(h.plan.Classes) > 0 {
		class = uint8(h.plan.Classes[0])
	}
	return h.net.Send(wire.TraceProbe(t, class, ttl))
}

func (h testHost) Checked(since api.Instant) bool {
	h.answers.latest = max(h.answers.latest, since) // see WantsCheck
	return h.host.checked >= since
}

func (h testHost) SentAll(own, peer netip.Addr, since api.Instant) bool {
	return since > h.sender.Drops.Of(own).To(peer).Last()
}

func (h testHost) HeardAll(own netip.Addr, since api.Instant) bool { return h.listeningAt(own, since) }

func (h testHost) Covered(own netip.Addr, from, until api.Instant) bool {
	since, through := h.cleanAt(own)
	return since < from && through >= until
}

// Spare returns the probes/s that the host can send for tests within its orders and its time, and that its ring can hold.
func (e *Engine) Spare() float64 {
	if e.plan.Paused || e.strained() || e.heldUp() || e.bypass(netip.Addr{}, netip.Addr{}).works() {
		return 0
	}
	inTime := linktest.SendFor.Seconds() / e.plan.Tick.Seconds() * e.net.Speed()
	return min(e.tester.Spare(), e.sender.Spare(), inTime, linktest.MostBytes/e.sender.MeanPayload())
}
