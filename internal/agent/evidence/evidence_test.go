package evidence

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
)

func addr(tier, n int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18 + byte(tier/8), byte(tier%8*16 + n>>8), byte(n)})
}

// hit crosses a random path of a three-tier fabric to one receiver.
func hit(rng *rand.Rand, at time.Duration, harmed int) api.Hit {
	rack, plane := rng.IntN(100), rng.IntN(16)
	return api.Hit{
		Kind: api.Loss, Size: 100, Trains: 1, Sent: 64, Harmed: harmed, At: api.Instant(0).Add(at),
		Tuple: api.Tuple{Src: addr(0, rack*10+rng.IntN(10)), Dst: addr(1, 0), SrcPort: uint16(rng.Uint32())},
		Path:  &api.Path{Hops: []netip.Addr{addr(2, rack), addr(3, plane), addr(4, plane*4+rng.IntN(4)), addr(5, plane), addr(6, 0)}},
	}
}

func totals(hits []api.Hit) map[any]int {
	sums := map[any]int{}
	for _, h := range hits {
		for name, n := range map[string]int{"trains": h.Trains, "sent": h.Sent, "harmed": h.Harmed} {
			sums[[4]any{name, h.Kind, h.DSCP, h.Whole()}] += n
		}
		for _, f := range h.Flips {
			sums[[2]int{f.Offset, int(f.Value)}] += f.Count
		}
	}
	maps.DeleteFunc(sums, func(_ any, n int) bool { return n == 0 })
	return sums
}

func TestMergeKeepsCountsAndBounds(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		hits := make([]api.Hit, 1+rng.IntN(1500))
		for i := range hits {
			h := hit(rng, time.Duration(rng.IntN(10_000))*time.Millisecond, []int{1, 7, 64}[rng.IntN(3)])
			if h.DSCP = uint8(rng.IntN(2)); rng.IntN(3) == 0 {
				h.Kind, h.Flips = api.Corruption, []api.Flip{{Offset: rng.IntN(5), Value: uint8(rng.IntN(2)), Count: h.Harmed}}
			}
			if rng.IntN(2) == 0 {
				h.Path = nil
			}
			hits[i] = h
		}
		want, detailed := totals(hits), rng.IntN(200)
		merged := MergeHits(hits, detailed)
		again := MergeHits(merged, detailed/2)
		if !maps.Equal(totals(merged), want) || !maps.Equal(totals(again), want) || !maps.Equal(totals(hits), want) {
			t.Fatalf("seed %d: counts changed", seed)
		}
		if len(merged) > detailed*3/2+6 {
			t.Fatalf("seed %d: %d hits for a budget of %d", seed, len(merged), detailed)
		}
		for _, h := range again {
			if h.Trains > 1 && (h.Path != nil || h.Until < h.At) || h.Trains == 1 && h.Mixed {
				t.Fatalf("seed %d: malformed %+v", seed, h)
			}
		}
		if first := slices.MinFunc(hits, func(a, b api.Hit) int { return int(a.At - b.At) }); again[0].At != first.At {
			t.Fatalf("seed %d: the onset moved", seed)
		}
	}
}

func TestFewHitsStayAsTheyAre(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	hits := []api.Hit{hit(rng, 1e6, 1), hit(rng, 2e6, 64), hit(rng, 3e6, 1), hit(rng, 4e6, 1)}
	hits[2].Path, hits[3].Path = nil, nil
	if got := MergeHits(hits, len(hits)); !reflect.DeepEqual(got, hits) {
		t.Errorf("got %+v", got)
	}
}

// weakAmidStorms returns five minutes of heavy loss on some spines, and in the middle 2 s of a weak fault on another.
func weakAmidStorms(rng *rand.Rand, storms, stormHarm int) (all, weak []api.Hit) {
	through := func(h api.Hit, spine int) api.Hit {
		h.Path.Hops[1], h.Path.Hops[2], h.Path.Hops[3] = addr(3, spine/4), addr(4, spine), addr(5, spine/4)
		return h
	}
	for i := range 6000 {
		all = append(all, through(hit(rng, time.Duration(i)*50*time.Millisecond, stormHarm), 5*rng.IntN(storms)))
	}
	for i := range 18 {
		weak = append(weak, through(hit(rng, 150*time.Second+time.Duration(i)*110*time.Millisecond, 1), 63))
	}
	return append(all, weak...), weak
}

func TestWeakFaultSurvivesStorms(t *testing.T) {
	for _, harm := range []int{1, 20, 64} {
		for storms := 1; storms <= 8; storms++ {
			all, weak := weakAmidStorms(rand.New(rand.NewPCG(2, 0)), storms, harm)
			merged := MergeHits(all, keptHits)
			for i, want := range weak {
				if !slices.ContainsFunc(merged, func(h api.Hit) bool { return reflect.DeepEqual(h, want) }) {
					t.Errorf("%d storms harming %d a train: weak hit %d lost its detail", storms, harm, i)
				}
			}
		}
	}
}

func TestAnsweredTracesComeFirst(t *testing.T) {
	rng := rand.New(rand.NewPCG(5, 0))
	var hits []api.Hit
	for i := range 5000 {
		h := hit(rng, time.Duration(i)*time.Millisecond, 1)
		if i%50 != 7 {
			clear(h.Path.Hops[i%2:]) // no answer, or only from the sender's own switch
		}
		hits = append(hits, h)
	}
	if kept := slices.DeleteFunc(MergeHits(hits, keptHits), func(h api.Hit) bool { return h.Path == nil || !h.Path.Hops[2].IsValid() }); len(kept) != 100 {
		t.Errorf("%d of 100 answered traces were kept", len(kept))
	}
}

func TestSampleFavoursNoPath(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 0))
	var hits []api.Hit // the receiver's own link is at fault, so all paths are alike
	for i := range 5000 {
		hits = append(hits, hit(rng, time.Duration(i)*time.Millisecond, 1))
	}
	planes := map[netip.Addr]int{}
	for _, h := range MergeHits(hits, 160) {
		if h.Path != nil {
			planes[h.Path.Hops[1]]++
		}
	}
	if counts := slices.Sorted(maps.Values(planes)); len(counts) != 16 || counts[15] > 25 {
		t.Errorf("hits kept per plane: %v", counts)
	}
}

func TestMergeReports(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 0))
	a, b := hit(rng, time.Second, 3), hit(rng, 2*time.Second, 2)
	earlier := api.Recall{Tuple: a.Tuple, At: 5, Count: 1}
	got := Merge([]api.Report{
		{Hits: []api.Hit{a, b}, Host: []api.HostEvent{{Cause: api.Paused, At: 10, Until: 20}, {Cause: api.Overload, At: 15, Until: 16}}},
		{
			At:      99,
			Recalls: []api.Recall{{Tuple: a.Tuple, At: a.At + 3000, Count: 1}, {Tuple: b.Tuple, At: b.At, Count: 2}, earlier},
			Host:    []api.HostEvent{{Cause: api.Paused, At: 20, Until: 30}, {Cause: api.Paused, At: 40, Until: 50}},
		},
	})
	a.Harmed = 2
	want := api.Report{At: 99, Hits: []api.Hit{a}, Recalls: []api.Recall{earlier}, Host: []api.HostEvent{
		{Cause: api.Paused, At: 10, Until: 30}, {Cause: api.Overload, At: 15, Until: 16}, {Cause: api.Paused, At: 40, Until: 50},
	}}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}

	var many api.Report
	for i := range api.Instant(1000) {
		many.Silences = append(many.Silences, api.Silence{At: i * 1e6, Until: i*1e6 + 1})
	}
	if s := Merge([]api.Report{many}).Silences; len(s) > keptSpans || s[0].At != 0 || s[len(s)-1].Until != 999e6+1 {
		t.Errorf("silences: %+v", s)
	}
}

func TestHalve(t *testing.T) {
	flipped := api.Hit{Kind: api.Corruption, Trains: 9, Sent: 90, Harmed: 9, Flips: []api.Flip{{Offset: 1, Count: 4}, {Offset: 2, Count: 5}}}
	var hits []api.Hit
	var surveys int
	var split func(api.Report)
	split = func(r api.Report) {
		if a, b, ok := Halve(r); ok {
			split(a)
			split(b)
			return
		}
		hits, surveys = append(hits, r.Hits...), surveys+len(r.Surveys)
	}
	split(api.Report{Hits: []api.Hit{flipped, flipped}, Surveys: make([]api.Survey, 3)})
	if len(hits) != 4 || surveys != 3 || !maps.Equal(totals(hits), totals([]api.Hit{flipped, flipped})) {
		t.Errorf("%d surveys, hits %+v", surveys, hits)
	}
}
