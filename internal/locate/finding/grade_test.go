package finding

import (
	"math"
	"math/rand/v2"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

func TestTheShareHarmedCountsSparedTrainsAndNoOtherFault(t *testing.T) {
	const rate, length = 0.05, 32
	r := rand.New(rand.NewPCG(1, 2))
	var hits []*pool.Hit
	for i := range 5000 {
		h := &pool.Hit{Hit: api.Hit{Sent: length}, Contested: i%10 == 0}
		for range length {
			if r.Float64() < rate || h.Contested && r.IntN(2) == 0 {
				h.Harmed++
			}
		}
		if h.Harmed > 0 {
			hits = append(hits, h)
		}
	}
	if got := shareHarmed(mostlySure(hits)); math.Abs(got/rate-1) > 0.04 {
		t.Errorf("got %g, want %g", got, rate)
	}
}
