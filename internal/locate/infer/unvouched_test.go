package infer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"dropsight/internal/known"
	"dropsight/internal/locate/infer"
)

// The hosts that vouch for nothing seem to be spared, so the link is best fitted as one that picks pairs.
func TestHostsThatCannotVouchDoNotCostALinkItsName(t *testing.T) {
	const downlink, traces = "agg-0-0-0>tor-0-0-0", 20
	var failure error
	for seed := range uint64(4) {
		w := newWorld(t, seed)
		w.vouched = func(t train) bool {
			sender, _, _ := strings.Cut(t.path, ">")
			return strings.HasSuffix(sender, "-0")
		}
		all := w.trains
		w.trains = slices.DeleteFunc(slices.Clone(all), func(t train) bool { return !w.vouched(t) })
		hits := w.harm(infer.Few, 0.2, 1, 5, downlink)
		w.trains = all
		untrace(hits[traces:])
		if got := w.explain(); slices.Equal(got, []string{"shortlist"}) {
			failure = fmt.Errorf("seed %d gave a list", seed)
		} else if !slices.Equal(got, []string{downlink}) {
			t.Errorf("seed %d: %d hits gave %q", seed, len(hits), got)
		}
	}
	known.Expect(t, "only-listed", "gave a list", failure)
}
