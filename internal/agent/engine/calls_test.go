package engine

import (
	"testing"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/api"
)

func TestCallsTellADeadCableFromAGatewayThatFellSilentUnwatched(t *testing.T) {
	t.Parallel()
	for _, stalled := range []bool{false, true} {
		for dead, want := range map[bool]string{false: "the host", true: "the link or the host"} {
			calls := 0
			p := start(func(p *play, c *Check) {
				p.doubt(c, unvouched.Gateway{Last: new(wire.Neighbour), Peers: p.roster.Racks[0][1:]})
			}, func(p *play, from, _ int, out *wire.Outgoing) bool {
				if out.Via != nil {
					calls++
					return dead
				}
				return from == 0 && p.after(lapse)
			})
			nd := p.nodes[0]
			nd.paused = stalled
			reassign(func(a *api.Assignment) { a.Paused = !stalled }, nd)
			if p.run(4 * lapse); calls > 0 {
				t.Error("it calls while it is paused")
			}
			nd.paused = false
			reassign(nil, nd)
			p.run(12 * time.Second)
			if got := nd.blames(); got != want || !dead && calls > 2 {
				t.Errorf("stalled %t, dead %t: after %d calls it blames %s", stalled, dead, calls, got)
			}
		}
	}
}
