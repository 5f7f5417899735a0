package locate_test

import (
	"testing"
	"time"

	"dropsight/internal/lab/sim"
)

// On a noisy fabric a trickle is first found where its hits happen to be dense, and the rest of it passes for background.
func TestATrickleIsNotTakenForABriefFault(t *testing.T) {
	for _, c := range []struct {
		seed uint64
		at   time.Duration
		rate float64
	}{{16, 1, 5e-5}, {17, 15*sec + 1, 8e-5}} {
		cfg := on(t, narrow)
		cfg.Background, cfg.Seed = 3e-5, c.seed
		fleet, err := sim.New(cfg)
		if err != nil {
			t.Fatal(err)
		}
		r := rig{TB: t, Fleet: fleet, topo: cfg.Topology}
		r.drop(tiers[2], c.at, time.Hour, c.rate)
		r.run(c.at + 20*sec)
		r.neverPages()
	}
}
