package finding

import (
	"slices"
	"testing"
)

func TestALaterFaultLeavesATestedLinkItsEarlierSpell(t *testing.T) {
	for later, want := range map[float64]int{7: 300, 2.5: 330} {
		d := newDesk(t)
		first := d.hits(overUplink, 30, 1, 0)
		d.standing(uplink, first).vetting.tested = "A test lost probes."
		if got := d.afterTested(nil, slices.Concat(first, d.hits(overUplink, 300, 1, later))); len(got) != want {
			t.Errorf("a fault from %g s on gets %d hits, not %d", later, len(got), want)
		}
	}
}
