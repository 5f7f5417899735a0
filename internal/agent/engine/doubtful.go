package engine

import (
	"net/netip"
	"time"

	"dropsight/internal/agent/ledger"
	"dropsight/internal/agent/unvouched"
	"dropsight/internal/api"
)

// A loss is vouched for if the host cannot have caused it, and void if the host has shown that it did.
// Between those lies doubtful loss: the host has had trouble that may be the cause. Such a loss never becomes a hit,
// so it convicts no link. It is reported as the host's api.DoubtfulLoss, with its rate. See journal/doubtful-loss.md.

const (
	// leastDoubtful losses, each within doubtFor of the last, are more than a fabric's background gives.
	leastDoubtful = 3
	// flowPeriod is how long probes are counted to measure their rate.
	flowPeriod = 2 * time.Second
)

// doubtfulFlow is the probes that go one way, and the doubtful losses among them.
type doubtfulFlow struct {
	perSecond float64
	counted   uint64
	countedAt api.Instant

	losses int           // since the last gap of doubtFor
	last   api.Instant   // the latest of those
	held   api.HostEvent // those that are not yet reported
}

// count takes the running total of the flow's probes.
func (f *doubtfulFlow) count(total uint64, now api.Instant) {
	elapsed := now.Sub(f.countedAt)
	if f.countedAt != 0 && elapsed < flowPeriod {
		return
	}
	if f.countedAt != 0 && total > f.counted {
		f.perSecond = float64(total-f.counted) / elapsed.Seconds()
	}
	f.counted, f.countedAt = total, now
}

// add takes a loss, and returns all that is held once the losses are enough to be reported.
func (f *doubtfulFlow) add(probes int, from, until api.Instant) (ev api.HostEvent, due bool) {
	if from.Sub(f.last) > doubtFor {
		f.losses, f.held = 0, api.HostEvent{}
	}
	f.losses, f.last = f.losses+1, max(f.last, until)
	loss := api.HostEvent{Cause: api.DoubtfulLoss, At: from, Until: until, Lost: probes, PerSecond: f.perSecond}
	if f.held.Cause != "" {
		loss.Join(&f.held)
	}
	if f.losses < leastDoubtful {
		f.held = loss
		return api.HostEvent{}, false
	}
	f.held = api.HostEvent{}
	return loss, true
}

func (e *Engine) doubtSent(probes int, from, until api.Instant, why string) {
	if ev, due := e.host.sent.add(probes, from, until); due {
		ev.Detail = "on their way out, while " + why
		e.reportHost(ev)
	}
}

func (e *Engine) doubtArrivals(loss ledger.Doubtful) {
	if ev, due := e.host.due.add(loss.Probes, loss.At, loss.At); due {
		ev.Detail = "on their way in, while " + loss.Why
		e.reportHost(ev)
	}
}

// Wrong routes and IPsec policies discard whole sends. While either may have,
// only trains that are lost whole are in doubt.
const (
	whileUnread  = "its routes changed faster than they could be read"
	whileUnkeyed = "an IPsec policy discarded packets for lack of a security association"
)

// doubtWhole takes trains that were lost whole. The address no longer claims to have sent anything in their time.
func (e *Engine) doubtWhole(own netip.Addr, probes int, from, until api.Instant, why string) {
	e.sender.Void(own, from, until)
	e.doubtSent(probes, from, until, why)
}

// doubtsWholeTrains reports whether the host may have discarded whole sends to a peer in a time.
func (e *Engine) doubtsWholeTrains(peer netip.Addr, from, until api.Instant) bool {
	_, unread := e.host.routes.unread.During(from, until)
	return unread || e.unkeyedDuring(peer, from, until)
}

func (e *Engine) watchIPsec(c Check) {
	if c.Unkeyed && len(c.UnkeyedTo) == 0 {
		e.host.unkeyed.Add(unvouched.Span{From: c.From, Until: c.Until})
	}
	for _, peer := range c.UnkeyedTo {
		e.host.unkeyed.Add(unvouched.Span{From: c.From, Until: c.Until, Peer: peer})
	}
}

// unkeyedDuring reports whether IPsec may have discarded packets to a peer in a time. The zero address stands for any.
func (e *Engine) unkeyedDuring(peer netip.Addr, from, until api.Instant) bool {
	_, unkeyed := e.host.unkeyed.To(peer).During(from, until)
	return unkeyed
}

// passedIPsec reports whether a visit's trace left the host while IPsec went on discarding packets.
// The trace has the visit's five-tuple, and so the same policy. The discarded packets were therefore others'.
func (e *Engine) passedIPsec(v *unansweredVisit) bool {
	return v.Path != nil && v.trace.Answered() && e.unkeyedDuring(v.Tuple.Dst, v.Path.At.Add(CheckEvery/2), e.now)
}
