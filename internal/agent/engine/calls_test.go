package engine

import (
	"testing"
	"time"

	"dropsight/internal/agent/unvouched"
	"dropsight/internal/agent/wire"
	"dropsight/internal/agent/wire/wiretest"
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
					reader := wire.Reader{Ports: p.nodes[0].ports, Keys: p.nodes[0].plan.Keys}
					reader.Read(wiretest.Split(*out, 0)[0], false, func(a *wire.Arrival) {
						if isCall(&a.Header) {
							calls++
						}
					})
					if isProbe(out) || p.nodes[0].plan.Paused {
						t.Error("it sends probes past the table, or anything in a pause")
					}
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
			if got := nd.blames(); got != want || !dead && calls > int(12*time.Second/callEvery) {
				t.Errorf("stalled %t, dead %t: after %d calls it blames %s", stalled, dead, calls, got)
			}
		}
	}
}
