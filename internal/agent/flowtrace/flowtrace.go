// Package flowtrace traces the five-tuple of another program on this host, without disturbing that program.
package flowtrace

import (
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
	"dropsight/internal/clock"
)

const (
	// hopWait is how long a switch has to answer before the next is asked.
	hopWait = 50 * time.Millisecond
	// askAgain is the time between two rounds. A Linux router has an answer for each asker once a second,
	// and beside a fault the agent's own traces leave it to this one only briefly.
	askAgain = 50 * time.Millisecond
	// ownWait is how long a flow is watched for a packet that shows its IPv6 label, or the way that it leaves the host.
	ownWait  = time.Second
	mostWait = 10 * time.Second
)

// Sockets are those of one flow. See hostnet.FlowSockets.
type Sockets interface {
	SeveralExits() bool
	HearOwn() error
	FollowOwn() error
	HearReplies() error
	Receive(wait time.Duration) []byte
	Send(packet []byte) error
	Close()
}

type tracer struct {
	api.FlowTask
	sockets Sockets
	flow    wire.Flow
	path    api.Path
}

// Trace asks the switches one after another, and those that are silent again until the task's time is up.
func Trace(sockets Sockets, task api.FlowTask) (result api.FlowTrace, err error) {
	t := &tracer{FlowTask: task, sockets: sockets, flow: wire.Flow{Tuple: task.Tuple, Mark: rand.Uint32()}}
	t.path.Hops = make([]netip.Addr, bits.Len16(task.Ask))
	if task.Tuple.Src.Is6() || sockets.SeveralExits() {
		seen, err := t.followOwn()
		if err != nil {
			return result, err
		}
		result.Unlabelled = !seen && task.Tuple.Src.Is6()
	}
	if err := sockets.HearReplies(); err != nil {
		return result, err
	}
	complete := func() bool { return len(t.silent()) == 0 }
	for end := clock.Mono() + min(task.Wait, mostWait); !complete() && clock.Mono() < end; {
		for _, hop := range t.silent() {
			if err := t.ask(hop); err != nil {
				return result, err
			}
		}
		if !complete() {
			t.await(askAgain, func(packet []byte) bool { t.readReply(packet); return complete() })
		}
	}
	result.Path = t.path
	return result, nil
}

// followOwn waits for one of the flow's packets, and has the probes take its label and its way out of the host.
func (t *tracer) followOwn() (seen bool, err error) {
	if err := t.sockets.HearOwn(); err != nil || !t.await(ownWait, t.readLabel) {
		return false, err
	}
	return true, t.sockets.FollowOwn()
}

// silent returns the hops that are to be asked and have not answered, up to the last switch.
func (t *tracer) silent() (hops []int) {
	for hop, from := range t.path.Hops {
		if slices.Contains(t.Last, from) {
			break
		}
		if t.Ask&(1<<hop) != 0 && !from.IsValid() {
			hops = append(hops, hop)
		}
	}
	return hops
}

func (t *tracer) ask(hop int) error {
	silent, probe := t.silent(), t.flow.Probe
	if !slices.Contains(silent, hop) {
		return nil
	}
	if silent[0] < hop { // that switch may be the last, so this probe may reach the peer
		probe = t.flow.CutProbe
	}
	if err := t.sockets.Send(probe(uint8(hop + 1))); err != nil {
		return err
	}
	if t.path.Asked&(1<<hop) == 0 {
		t.path.Asked |= 1 << hop
		t.await(hopWait, func(packet []byte) bool { t.readReply(packet); return t.path.Hops[hop].IsValid() })
	}
	return nil
}

// await passes packets to done until it returns true, and reports whether it did so in time.
func (t *tracer) await(wait time.Duration, done func(packet []byte) bool) bool {
	for end := clock.Mono() + wait; clock.Mono() < end; {
		if packet := t.sockets.Receive(end - clock.Mono() + time.Millisecond); packet != nil && done(packet) {
			return true
		}
	}
	return false
}

func (t *tracer) readLabel(packet []byte) (ok bool) {
	t.flow.Label, ok = t.flow.LabelOf(packet)
	return ok
}

func (t *tracer) readReply(packet []byte) {
	if r, ok := t.flow.ParseReply(packet); ok && t.path.Asked&(1<<(r.Distance-1)) != 0 {
		t.path.Answer(r.Distance-1, r.From, r.Port)
	}
}
