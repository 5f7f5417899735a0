package locate_test

import (
	"slices"
	"testing"

	"dropsight/internal/lab/sim"
)

func TestALastingFaultIsConfirmedSoonAfterItIsNamed(t *testing.T) {
	cfg := on(t, narrow)
	cfg.Background = 1e-5
	eachTier(t, cfg, tiers[1:5], func(r rig, link string) {
		fault := r.drop(link, 10*sec, 20*sec, 2*floor)
		r.At(22*sec, r.Failover)
		r.run(28 * sec)
		id := r.named(fault, deadline).ID
		versions := slices.DeleteFunc(slices.Clone(r.Saved), func(v sim.Version) bool { return v.ID != id })
		first := slices.IndexFunc(versions, func(v sim.Version) bool { return v.Confirmed })
		if first <= 0 || versions[first].At-versions[0].At > 8*sec {
			r.Fatalf("version %d is the first to be confirmed:%s", first, r.summary())
		}
		if slices.ContainsFunc(versions[first:], func(v sim.Version) bool { return !v.Confirmed }) {
			r.Errorf("it did not stay confirmed:%s", r.summary())
		}
	})
}

func TestAFaultThatEndedBeforeItWasNamedIsNotConfirmed(t *testing.T) {
	eachSeed(t, on(t, narrow), func(r rig) {
		fault := r.flip(r.link(tiers[2]), 5*sec, 300*ms, 0.003, 70)
		r.run(20 * sec)
		if r.named(fault, deadline).Confirmed {
			r.Errorf("it is confirmed:%s", r.summary())
		}
	})
}
