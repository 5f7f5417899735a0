package infer_test

import (
	"slices"
	"testing"

	"dropsight/internal/locate/infer"
)

// The switch above would have to pick just the rack's pairs, which have no other way into it.
func TestAnUplinkHasNoRivalThatPicksItsOwnPairs(t *testing.T) {
	for _, want := range []string{uplink, "agg-0-0-0"} {
		w := newWorld(t, 1)
		w.short = 0.3
		if want == uplink {
			w.harm(infer.Few, 0.6, 1, 5, want)
		} else {
			w.pick(1, 0.3, 1, 5, want)
		}
		if got := w.explain(); !slices.Equal(got, []string{want}) {
			t.Errorf("got %v, want %s", got, want)
		}
	}
}
