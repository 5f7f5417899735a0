package finding

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

func TestHitsAreKnownAgainHoweverHighTheirReportsNumbers(t *testing.T) {
	for _, first := range []uint64{100, 1 << (64 - hashBits), 1_800_000_000_000_000} {
		f := &finding{through: first + 5}
		for seq := first - 3; seq <= first+1; seq++ {
			f.departed = append(f.departed, mentionOf(&pool.Hit{Seq: seq, Hit: api.Hit{Kind: api.Loss}}))
		}
		tracker := &Tracker{all: []*finding{f}}
		if tracker.Reread(first); len(tracker.owners) != 2 {
			t.Errorf("from report %d on, it expects %d hits again", first, len(tracker.owners))
		}
	}
}
