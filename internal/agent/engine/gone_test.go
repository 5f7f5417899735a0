package engine

import (
	"net/netip"
	"testing"
	"time"

	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

// A Linux switch answers each host once a second, and other faults' hits need those answers.
func TestAPeerThatIsGoneCostsFewTraces(t *testing.T) {
	t.Parallel()
	for _, reached := range []bool{true, false} {
		n := newNet(1, 2)
		nd := n.nodes[0]
		reassign(func(a *api.Assignment) { a.SurveyRate = 2 }, nd)
		n.nodes[1].paused = true
		n.cut(func(_, _ int, _ *wire.Outgoing) bool { return true })
		n.reply = func(out *wire.Outgoing) netip.Addr {
			if out.TTL == hops && !reached {
				return netip.Addr{}
			}
			return router(out.Tuple, out.TTL)
		}
		n.run(12 * time.Second)
		nd.found.Unanswered = nil
		n.run(12 * time.Second)
		traced := 0
		for _, u := range nd.found.Unanswered {
			if u.Path != nil {
				traced++
			}
		}
		if traced == 0 || traced <= 6 != reached {
			t.Errorf("where traces get to its rack (%t), %d visits are traced in 12 s", reached, traced)
		}
	}
}
