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

const (
	callEvery = 200 * time.Millisecond
	// enoughCalls go unanswered before the cable is suspected.
	enoughCalls = 10
	// callWindow is one that no pinned stream gets to.
	callWindow = 1 << 31
)

type call struct {
	id       uint32
	sent     int
	last     api.Instant
	answered bool
}

// judgeByCalls takes a gateway that fell silent while no probes were sent, on an address that hears its peers.
func (e *Engine) judgeByCalls(g unvouched.Gateway, d *doubt) verdict {
	c := &d.call
	if g.Last == nil || c.answered {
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

// sendCall prefers peers that have just been heard, since those have a way back.
func (e *Engine) sendCall(g unvouched.Gateway, c *call) {
	peers := slices.DeleteFunc(e.Heard(), func(peer netip.Addr) bool { return !slices.Contains(g.Peers, peer) })
	if len(peers) == 0 {
		peers = g.Peers
	}
	if c.sent == 0 {
		c.id = uint32(e.random())
	}
	h := wire.Header{Kind: wire.KindAsk, Pinned: true, Incarnation: c.id, Window: callWindow}
	out := e.sealed(g.Own, peers[e.random()%uint64(len(peers))], h, wire.Ask{Brief: true})
	out.Via, c.last = g.Last, e.now
	if err := e.net.Send(out); err != nil {
		e.watchReply(g.Own, err)
		return
	}
	c.sent++
}

// answersCall takes an answer's header, and reports whether it is to a call.
func (e *Engine) answersCall(h *wire.Header) bool {
	if !h.Pinned || h.Window != callWindow {
		return false
	}
	for _, d := range e.host.doubts {
		d.call.answered = d.call.answered || d.call.sent > 0 && d.call.id == h.Incarnation
	}
	return true
}
