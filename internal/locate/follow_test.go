package locate_test

import (
	"fmt"
	"testing"
	"time"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/sim"
)

func TestRandomTracesNameNoUplink(t *testing.T) {
	for _, c := range []struct {
		spines           int
		background, rate float64
		lasts            time.Duration
	}{{2, 6e-6, floor, 2 * sec}, {3, 0, floor, 2 * sec}, {3, 0, 1, 3 * sec}} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint(c, seed), func(t *testing.T) {
				t.Parallel()
				cfg := on(t, clos.Spec{Hosts: twoTiers.Hosts, ECMP: c.spines})
				cfg.HashTTL, cfg.Background, cfg.Seed = true, c.background, seed
				f, err := sim.New(cfg)
				if err != nil {
					t.Fatal(err)
				}
				r := rig{TB: t, Fleet: f, topo: cfg.Topology, noisy: c.background > 0}
				fault := r.drop("agg-0-0-0>tor-0-0-2", 14*sec, c.lasts, c.rate)
				r.run(24 * sec)
				if r.blamesOnly(fault.Link); len(r.Saved) == 0 {
					t.Error("no finding")
				}
			})
		}
	}
}

// On two tiers with two spines, the few hits of one faint fault cannot show that traces follow probes.
func TestALoadForgetsNothingOfWhetherTracesFollowProbes(t *testing.T) {
	cfg := on(t, clos.Spec{Hosts: twoTiers.Hosts, ECMP: 2})
	for cfg.Seed = range 3 {
		r := newRig(t, cfg)
		r.drop("tor-0-0-0>agg-0-0-0", 5*sec, 2*sec, 10*floor)
		fault := r.drop("tor-0-0-2>agg-0-0-1", 25*sec, 2*sec, floor)
		r.stop(r.CutOff, "host-0-0-1", 24*sec, time.Minute)
		r.stop(r.CutOff, "host-0-0-3-0", 24*sec, time.Minute)
		r.At(27300*ms, func() { r.Load(parse(r, string(r.topo.CSV())+"spare,host,eth0,198.18.9.9,tor-0-0-0,spare\n")) })
		r.run(40 * sec)
		r.named(fault, deadline)
	}
}
