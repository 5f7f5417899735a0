package engine

import (
	"net/netip"
	"slices"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// A call shows whether the cable to a silent gateway works. It is a question about a stream that does not exist,
// which any peer answers at once. It goes to the gateway's last Ethernet address, past the neighbour table.
// While calls are answered, acks and questions go that way too, so loss towards the host still shows.

const (
	callEvery = 200 * time.Millisecond
	// enoughCalls go unanswered before the cable is suspected.
	enoughCalls = 10
	// A way past the table works until more than fewCalls in a row go unanswered.
	fewCalls = 3
	// enoughAnswers take longer than the kernel does to find its gateway again on a mended cable.
	enoughAnswers = 8
	// callWindow is one that no pinned stream gets to.
	callWindow = 1 << 31
)

type call struct {
	id      uint32
	way     unvouched.Gateway
	peer    netip.Addr
	last    api.Instant
	sent    int // since the latest answer
	answers int // since the way last began to work
}

func (c *call) works() bool { return c != nil && c.answers > 0 && c.sent <= fewCalls }

func (c *call) answer(id uint32) {
	if c.sent == 0 || c.id != id {
		return
	}
	if !c.works() {
		c.answers = 0
	}
	c.sent, c.answers = 0, c.answers+1
}

// wentStale takes a permanent entry that used to work. It reports whether all visits and calls by it are now lost,
// while calls to the router that delivers are answered.
func (e *Engine) wentStale(g unvouched.Gateway, d *doubt) bool {
	visits := e.visitsBy(g, d.seen.Add(-resolving), d.seen)
	dead := g.Last != nil && g.Legs == 1 && visits.Misses(1)
	stale := dead && d.call.answers >= fewCalls && d.control.answers == 0
	if !dead || stale {
		d.call, d.control = call{}, call{}
	} else if e.now.Sub(d.call.last) >= callEvery {
		e.sendCall(g, &d.call)
		g.Last = nil
		e.sendCall(g, &d.control)
	}
	return stale
}

// checkByCalls keeps calling past an address's only silent gateway, and holds a verdict on that against the answers.
func (e *Engine) checkByCalls(g unvouched.Gateway, a *address, d *doubt, v verdict) verdict {
	c := &d.call
	if g.Last == nil || g.Legs > 1 {
		return v
	}
	if v == notHostsFault || e.plan.Paused || d.seen.Sub(a.down) <= afterOutage {
		*c = call{}
		return v
	}
	if e.now.Sub(c.last) >= callEvery {
		e.sendCall(g, c)
	}
	// Peers that are not heard may have no way to answer, as when the gateway has lost its entry for the host too.
	wayOut := (c.answers > 0 || d.before.Acked() > 0) && (d.seen.Sub(a.heardRouted) < resolving || d.verdict == eithersFault)
	bothWays := c.answers > 0 && c.sent > 2*enoughCalls && a.solicited < d.since
	switch {
	case c.works() && c.answers >= enoughAnswers:
		return hostsFault
	case v == hostsFault && c.sent > enoughCalls && (wayOut || bothWays) &&
		e.visitsBy(g, d.lately(), d.seen).Acked() == 0:
		return eithersFault
	}
	return v
}

// bypass returns the calls past the silent gateway between two addresses, or nil. The zero address stands for any.
func (e *Engine) bypass(own, peer netip.Addr) (found *call) {
	for _, d := range e.host.doubts {
		g := &d.call.way
		leads := (!own.IsValid() || g.Own == own) && (!peer.IsValid() || slices.Contains(g.Peers, peer))
		if g.Legs == 1 && leads && (found == nil || d.call.works()) {
			found = &d.call
		}
	}
	return found
}

// callBack answers a call past the host's own silent gateway. Otherwise no call would be answered once all gateways are silent.
func (e *Engine) callBack(own, peer netip.Addr, h wire.Header, answer wire.Answer) {
	if c := e.bypass(own, peer); c != nil && !c.works() && isCall(&h) {
		out := e.sealed(own, peer, h, answer)
		out.Via = c.way.Last
		e.watchReply(own, e.net.Send(out))
	}
}

func isCall(h *wire.Header) bool { return h.Pinned && h.Window == callWindow }

// judgeByCalls takes a gateway that fell silent while no probes were sent, on an address that hears its peers.
func (e *Engine) judgeByCalls(g unvouched.Gateway, d *doubt) verdict {
	c := &d.call
	if g.Last == nil || c.answers > 0 {
		return hostsFault
	}
	if e.now.Sub(c.last) >= callEvery {
		e.sendCall(g, c)
	}
	if c.sent <= enoughCalls {
		return undecided
	}
	return eithersFault
}

// sendCall keeps to a peer that answers. Failing that it prefers those that have just been heard, since they have a way back.
func (e *Engine) sendCall(g unvouched.Gateway, c *call) {
	peers := slices.DeleteFunc(e.Heard(), func(peer netip.Addr) bool { return !slices.Contains(g.Peers, peer) })
	if len(peers) == 0 {
		peers = g.Peers
	}
	if c.id == 0 {
		c.id = uint32(e.random())
	}
	if c.sent > 0 || !slices.Contains(g.Peers, c.peer) {
		c.peer = peers[e.random()%uint64(len(peers))]
	}
	h := wire.Header{Kind: wire.KindAsk, Pinned: true, Incarnation: c.id, Window: callWindow}
	out := e.sealed(g.Own, c.peer, h, wire.Ask{Brief: true})
	out.Via, c.way, c.last = g.Last, g, e.now
	if err := e.net.Send(out); err != nil {
		e.watchReply(g.Own, err)
		return
	}
	c.sent++
}

// answersCall takes an answer's header, and reports whether it is to a call.
func (e *Engine) answersCall(h *wire.Header) bool {
	if !isCall(h) {
		return false
	}
	for _, d := range e.host.doubts {
		d.call.answer(h.Incarnation)
		d.control.answer(h.Incarnation)
	}
	return true
}
