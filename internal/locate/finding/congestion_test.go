package finding

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/pool"
)

func TestCongestionIsToldFromASilentFault(t *testing.T) {
	const quiet, slow, depth = 30 * time.Microsecond, time.Millisecond, 8 * time.Millisecond
	r := rand.New(rand.NewPCG(1, 2))
	// Each of these draws the probes that a train lost, and their runs.
	tails := func(*api.Queue) (int, int, bool) { return 1 + r.IntN(127), 1, true }
	singles := func(*api.Queue) (int, int, bool) { return 1, 1, r.IntN(128) == 0 }
	runs := func(*api.Queue) (int, int, bool) { return 20, 1, r.IntN(7) == 0 }
	wholes := func(*api.Queue) (int, int, bool) { return 128, 1, true }
	// As at a fluid queue in a noisy lab: some lose one probe, some are mistimed, and clean trains often seem slower.
	drops := func(q *api.Queue) (int, int, bool) {
		if r.IntN(20) == 0 {
			q.Wait, q.Delay = quiet, quiet
		}
		if r.IntN(10) == 0 {
			return 1, 1, false
		}
		return 20, 15, false
	}
	// hits are so many a second, at random times. Each of a hit's four controls waited longer with the given chance.
	hits := func(perSecond float64, during time.Duration, lose func(*api.Queue) (int, int, bool), wait time.Duration, longer float64) (list []*pool.Hit) {
		for range int(perSecond * during.Seconds()) {
			q := &api.Queue{Wait: wait, Delay: wait, Quiet: quiet}
			for range 4 {
				if r.Float64() < longer {
					q.Longer++
				} else {
					q.Shorter++
				}
			}
			h := &pool.Hit{Hit: api.Hit{Kind: api.Loss, Sent: 128, Queue: q, At: api.Instant(1e9).Add(time.Duration(r.Int64N(int64(during))))}}
			if h.Harmed, q.Runs, q.Tail = lose(q); h.Whole() {
				h.Queue = nil
			}
			list = append(list, h)
		}
		return list
	}
	const long, short = 10 * time.Minute, 10 * time.Second
	for _, c := range []struct {
		name      string
		hits      [][]*pool.Hit
		congested bool
		silent    bool // a silent fault is shown, whatever queue there was before
	}{
		{"a queue that takes tails", [][]*pool.Hit{hits(50, long, tails, depth, 0.4)}, true, false},
		{"one that takes as many trains whole", [][]*pool.Hit{hits(5, long, tails, depth, 0.1), hits(5, long, wholes, 0, 0)}, true, false},
		{"a queue that scatters its drops", [][]*pool.Hit{hits(50, long, drops, depth, 0.3)}, true, false},
		{"one that also takes a sixth of its hits as single probes", [][]*pool.Hit{hits(100, floorTime, drops, depth, 0.3), hits(20, floorTime, singles, depth, 0.3)}, true, false},
		{"a queue beside a trickle", [][]*pool.Hit{hits(2, long, tails, depth, 0.1), hits(0.5, long, singles, quiet, 0)}, true, false},
		{"whole trains", [][]*pool.Hit{hits(2, short, wholes, 0, 0)}, false, false},
		{"runs with no queue", [][]*pool.Hit{hits(2, short, runs, quiet, 0)}, false, true},
		{"runs on a slow path", [][]*pool.Hit{hits(2, short, runs, slow, 0.5)}, false, true},
		{"scattered bursts on a slow path", [][]*pool.Hit{hits(10, 2*short, drops, slow, 0.5)}, false, true},
		{"runs beside a queue", [][]*pool.Hit{hits(10, short, tails, depth, 0.1), hits(3, short, runs, slow, 0.5)}, false, true},
		{"a floor fault on a slow path", [][]*pool.Hit{hits(11, floorTime, singles, slow, 0.5)}, false, true},
		{"a floor fault while a busy queue is empty", [][]*pool.Hit{hits(20, short, drops, depth, 0.1), hits(11, floorTime, singles, quiet, 0)}, false, true},
		{"a floor fault behind a busy queue that takes tails", [][]*pool.Hit{hits(35, short, tails, depth, 0.2), hits(10, short, singles, depth, 0.4)}, false, true},
		{"a floor fault behind a standing queue", [][]*pool.Hit{hits(2, short, tails, depth, 0.1), hits(11, floorTime, singles, depth, 0.5)}, false, true},
	} {
		all := slices.SortedFunc(slices.Values(slices.Concat(c.hits...)), pool.ByTime)
		if is, silent := congested(marksOf(all, 1.8)); is != c.congested || c.silent != (silent != 0) {
			t.Errorf("%s: congested is %v, and silent since %v", c.name, is, silent)
		}
	}
}

func TestASteadyShareOfLossIsNoQueue(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 4))
	// bursts returns the hits of so many moments, in each of which five trains lose each probe by the moment's chance.
	bursts := func(moments int, chance func() float64) (hits []*pool.Hit) {
		for moment := range moments {
			p := chance()
			for range 5 {
				h := &pool.Hit{Hit: api.Hit{Sent: 128, Queue: &api.Queue{Runs: 2}, At: api.Instant(1e9).Add(time.Duration(moment) * 300 * time.Millisecond)}}
				for range h.Sent {
					if r.Float64() < p {
						h.Harmed++
					}
				}
				hits = append(hits, h)
			}
		}
		return hits
	}
	overload := func() float64 { return 1 - 1/(1+r.ExpFloat64()/2) }
	paged := 0
	for range 200 {
		if hits := bursts(20, func() float64 { return 0.05 }); !steady(hits) {
			t.Fatal("a fixed chance of 5% passes for a queue")
		}
		if steady(bursts(3+r.IntN(40), overload)) {
			paged++
		}
	}
	if paged > 0 {
		t.Errorf("%d of 200 queues pass for a fixed chance", paged)
	}
}

// Among thousands of hits a few are always late, and those must not make the rest look like a shallow queue's.
func TestAFewLateHitsShowNoQueue(t *testing.T) {
	const quiet = 1500 * time.Microsecond
	var hits []*pool.Hit
	for i := range 1000 {
		wait := 9 * quiet / 10
		if i%100 == 0 {
			wait = 5 * quiet / 2
		}
		hits = append(hits, &pool.Hit{Hit: api.Hit{Sent: 128, Harmed: 6, At: api.Instant(1e9 + i*3000), Queue: &api.Queue{Wait: wait, Delay: wait, Quiet: quiet, Runs: 6}}})
	}
	if is, _ := congested(marksOf(hits, 0)); is {
		t.Error("it is congestion")
	}
}
