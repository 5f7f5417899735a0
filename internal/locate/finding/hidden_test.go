package finding

import (
	"slices"
	"testing"

	"dropsight/internal/api"
)

func TestTheVetoKnowsOfATotalLossThatHidesFlips(t *testing.T) {
	for _, c := range []struct {
		from  float64
		hides bool
	}{{0, true}, {-10, false}} {
		d := newDesk(t)
		flips := d.hits(overUplink, 20, 1, 0)
		for _, h := range flips {
			h.Kind = api.Corruption
		}
		f, dead := d.finding(d.place(uplink), flips), d.finding(d.place(sibling), d.hits(overSibling, 200, 128, c.from))
		dead.perTrain = 1
		if _, peers := d.contemporaries(f, false); slices.Contains(peers, dead) != c.hides {
			t.Errorf("a total loss from %g s: the flips have %d peers", c.from, len(peers))
		}
	}
}
