package engine

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestOnlyAPeerThatIsSilentAndUnheardGetsATrickle(t *testing.T) {
	t.Parallel()
	n := newNet(1, 3)
	nd, others, down, packets := n.nodes[0], n.nodes[1:], false, 0
	n.cut(func(_, to int, _ *wire.Outgoing) bool {
		if to == 0 {
			packets++
		}
		return to == 0 && down
	})
	rate := func(after time.Duration) int {
		n.run(after)
		packets = 0
		n.run(2 * time.Second)
		return packets / 2
	}
	silent := func(a *api.Assignment) { a.Silent = []netip.Addr{nd.addr} }
	full := rate(0) * 8 / 10

	reassign(silent, others...)
	if got := rate(time.Second); got < full {
		t.Errorf("cut off from the collectors, it gets %d packets/s", got)
	}
	reassign(nil, others...)
	nd.paused, down = true, true
	if got := rate(10 * time.Second); got < full {
		t.Errorf("behind a black hole, it gets %d packets/s", got)
	}
	reassign(silent, others...)
	if got := rate(2 * time.Second); got == 0 || got > 4 {
		t.Errorf("dead, it gets %d packets/s", got)
	}
	others[0].found.Unanswered = nil
	n.run(5 * time.Second)
	if len(others[0].found.Unanswered) == 0 {
		t.Error("nothing would show that its cable was dead all along")
	}
	nd.paused, down = false, false
	nd.start()
	nd.assign(0, nd.plan.Keys...) // it sends nothing unasked
	if got := rate(2 * time.Second); got < full {
		t.Errorf("back, it gets %d packets/s", got)
	}
	n.drain()
	if hits, _ := n.hits(api.Loss); len(hits) > 0 {
		t.Errorf("%d hits", len(hits))
	}
}
