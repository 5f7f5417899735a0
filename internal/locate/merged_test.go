package locate_test

import (
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate"
)

// A spool merges the hits of a long partition. The work that those cause shows in what the locator allocates, as time would on an idle machine.
func TestAMergedHitCostsNoMoreForSpanningMonths(t *testing.T) {
	topo := build(t, narrow)
	address := func(name string) api.Tuple {
		from, _ := topo.Named(name)
		to, _ := topo.Named(victim)
		return api.Tuple{Src: topo.Devices[from].Addrs[0], Dst: topo.Devices[to].Addrs[0]}
	}
	cost := func(span time.Duration, harmed int) float64 {
		return testing.AllocsPerRun(1, func() {
			d := &desk{T: t, topo: topo, locator: locate.New(topo, locate.Options{}, nil), now: 200 * 24 * time.Hour}
			d.report(victim, api.Report{Hits: []api.Hit{{
				Kind: api.Loss, Tuple: address("host-0-2-0-0"), Trains: 50, Sent: 6400, Harmed: harmed, At: at(d.now - span), Until: at(d.now - 2*sec),
			}}})
			d.wait(5 * sec)
		})
	}
	for _, harmed := range [...]int{50, 6400} {
		if short, long := cost(2*time.Minute, harmed), cost(100*24*time.Hour, harmed); long > 2*short {
			t.Errorf("with %d probes lost, 100 days take %.0f allocations, and two minutes %.0f", harmed, long, short)
		}
	}
}
