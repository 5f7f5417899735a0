package evidence

import (
	"maps"
	"math/rand/v2"
	"reflect"
	"testing"

	"dropsight/internal/api"
)

func TestMappedHitsMergeOnlyWithinTheirFiveTuple(t *testing.T) {
	harmByTuple := func(hits []api.Hit) map[api.Tuple]int {
		sums := map[api.Tuple]int{}
		for _, h := range hits {
			if h.Mapped {
				sums[h.Tuple] += h.Harmed
			}
		}
		return sums
	}
	rng := rand.New(rand.NewPCG(1, 0))
	var hits []api.Hit
	for range 40 {
		h := hit(rng, 0, 3)
		h.Tuple.Src, h.Before = addr(0, rng.IntN(3)), h.Path
		for range 50 {
			h.At, h.Mapped = api.Instant(rng.IntN(1e7)), rng.IntN(5) > 0
			hits = append(hits, h)
		}
	}
	merged := MergeHits(MergeHits(hits, 64), 16)
	if !maps.Equal(harmByTuple(merged), harmByTuple(hits)) || len(merged) > 16+40+3 {
		t.Errorf("%d hits have the harm %v", len(merged), harmByTuple(merged))
	}
	for _, h := range merged {
		if h.Mapped && (h.Before == nil || h.Path == nil) {
			t.Fatalf("the traces are gone: %+v", h)
		}
	}
	// With too little room for all five-tuples, the counts stay exact and none is given another's harm.
	thin, all := MergeHits(hits, 4), harmByTuple(hits)
	for five, harmed := range harmByTuple(thin) {
		if harmed > all[five] || len(thin) > 24 || !maps.Equal(totals(thin), totals(hits)) {
			t.Fatalf("%d hits give %v the harm %d of %d", len(thin), five, harmed, all[five])
		}
	}
}

func TestRetimeNewsMovesEveryInstant(t *testing.T) {
	var news api.MapNews
	visitInstants(reflect.ValueOf(&news), "", func(_ string, v reflect.Value) { v.SetInt(1) })
	RetimeNews(&news, func(t api.Instant) api.Instant { return t + 7 })
	visitInstants(reflect.ValueOf(&news), "", func(path string, v reflect.Value) {
		if v.Int() != 8 {
			t.Errorf("%s is %d", path, v.Int())
		}
	})
}
