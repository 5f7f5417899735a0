package hole_test

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/lab/clos"
)

// Now and then, all the five-tuples that are drawn for a pair of hosts take the dead links.
func TestARackIsNotBlamedForThePairsThatItsDeadLinksCutOff(t *testing.T) {
	dead := []string{"agg-0-1-0>tor-0-1-0", "agg-0-1-1>tor-0-1-0", "agg-0-1-2>tor-0-1-0"}
	for seed := range uint64(30) {
		r := newRig(t, clos.Spec{Hosts: [][][]int{{{3, 2}, {3, 2}}}, ECMP: 4, AggUplinks: 4}, seed, at(dead[0], nil), at(dead[1], nil), at(dead[2], nil))
		if r.run(3500 * time.Millisecond); !slices.Equal(r.places(), dead) {
			t.Errorf("seed %d: got %q", seed, r.places())
		}
	}
}

// One that is placed alone gets the untraced trains of both, and the other then has no finding.
func TestDeadSiblingsThatEndDuringAnInquiryAreBothPlacedOrNeither(t *testing.T) {
	for seed := range uint64(6) {
		for _, lasts := range []time.Duration{4 * step, 5 * step} {
			r := newRig(t, pods, seed, at("tor-0-0-0>agg-0-0-0", nil), at("tor-0-0-0>agg-0-0-1", nil))
			r.run(lasts)
			r.faults = nil
			if r.run(3500 * time.Millisecond); len(r.places()) == 1 {
				t.Errorf("seed %d, after %v: got %q", seed, lasts, r.places())
			}
		}
	}
}
