package locate

import (
	"math/rand/v2"
	"slices"
	"testing"

	"dropsight/internal/api"
)

func TestAfterAgreesWithCounting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		list := make([]entry, random.IntN(40))
		for i := range list {
			list[i].at = api.Instant(random.IntN(30))
		}
		slices.SortFunc(list, func(a, b entry) int { return int(a.at - b.at) })
		at := api.Instant(random.IntN(34) - 2)
		if got, want := after(list, at), len(filter(list, func(e entry) bool { return e.at <= at })); got != want {
			t.Fatalf("after %d in %v: got %d, want %d", at, list, got, want)
		}
	}
}
