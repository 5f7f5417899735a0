package finding

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/known"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/pool"
)

// burstHits returns the hits of so many trains that each lose every probe by one chance, on hosts that add 1.5 ms by themselves.
func burstHits(r *rand.Rand, when api.Instant, trains int, chance float64, wait time.Duration) (hits []*pool.Hit) {
	for range trains {
		h := &pool.Hit{Hit: api.Hit{Kind: api.Loss, Sent: 128, At: when, Queue: &api.Queue{Wait: wait, Delay: wait, Quiet: 1500 * time.Microsecond, Runs: 2}}}
		for range h.Sent {
			if r.Float64() < chance {
				h.Harmed++
			}
		}
		if h.Harmed > 0 {
			hits = append(hits, h)
		}
	}
	return hits
}

// Each is a port's bursts in a run of the lab, as the percentage lost, the wait in milliseconds, and the trains.
func TestAFewSilentBurstsShowBesideAQueue(t *testing.T) {
	for recorded, fault := range map[string]bool{
		"18@7.4x12 14@7.2x12 39@7.2x12 28@7.0x13 26@8.6x15 19@2.4x1 21@5.8x8 18@2.7x16 19@7.0x18 18@0.8x3 21@0.2x4 18@8.2x14 19@2.4x13 20@1.0x11 18@2.5x13 24@13.5x16": true,
		"34@7.7x14 19@1.7x4 20@2.9x8 21@5.3x9 29@8.4x23 18@1.4x13 21@2.6x2 40@7.2x7 12@6.9x18 19@1.7x14 18@7.3x13 20@2.1x13":                                           true,
		"49@3.9x12 21@6.3x13 25@3.7x9 10@5.7x9 33@5.1x17 34@7.9x10 10@8.5x36 7@1.6x8 29@4.3x9 32@4.2x1 27@15.2x11 50@5.1x4 21@2.4x1 27@20.5x37 42@2.0x1 25@4.8x11":     false,
	} {
		r := rand.New(rand.NewPCG(5, 6))
		var hits []*pool.Hit
		for i, b := range strings.Fields(recorded) {
			var percent, ms float64
			var trains int
			if _, err := fmt.Sscanf(strings.NewReplacer("@", " ", "x", " ").Replace(b), "%g %g %d", &percent, &ms, &trains); err != nil {
				t.Fatal(err)
			}
			hits = append(hits, burstHits(r, at(0.5*float64(i)), trains, percent/100, time.Duration(ms*1e6))...)
		}
		if is, silent := congested(marksOf(hits, 0)); is == fault || (silent != 0) != fault {
			t.Errorf("congested is %v, and silent since %v: %s", is, silent, recorded)
		}
	}
}

// overloaded returns the share that a queue loses at some moment, if the traffic that it is offered has this mean.
func overloaded(r *rand.Rand, load float64) float64 {
	return max(0, 1-1/(load*math.Exp(0.4*(r.NormFloat64()-0.2))))
}

func TestAQueuesBurstsShowNoFaultThoughSomeAreMistimed(t *testing.T) {
	r := rand.New(rand.NewPCG(7, 8))
	for range 100 {
		var hits []*pool.Hit
		for i := range 300 {
			wait := 7 * time.Millisecond
			if r.IntN(15) == 0 {
				wait = 2 * time.Millisecond
			}
			hits = append(hits, burstHits(r, at(0.2*float64(i)), 6, overloaded(r, 0.9), wait)...)
		}
		if began := burstsBegan(marksOf(hits, 0)); began != 0 {
			t.Fatalf("a fault began at %v", began)
		}
	}
}

func TestAQueuesWorstSecondIsNoOutage(t *testing.T) {
	// Of each ten moments, the shares lost. The estimate has the rate of the harmed trains, as when it takes nearly all for harmed.
	for name, c := range map[string]struct {
		shares  [10]float64
		seconds float64
		outage  bool
	}{
		"a queue that spares some trains": {[10]float64{0, 0, 0.08, 0.15, 0.25, 0.3, 0.35, 0.4, 0.45, 0.5}, 1.2, false},
		"28% of every train":              {[10]float64{0.28, 0.28, 0.28, 0.28, 0.28, 0.28, 0.28, 0.28, 0.28, 0.28}, 1.2, true},
		"40%, unevenly":                   {[10]float64{0, 0, 0.05, 0.05, 0.1, 0.7, 0.7, 0.8, 0.8, 0.8}, 1.2, true},
		"29%, unevenly and for long":      {[10]float64{0, 0, 0.05, 0.05, 0.1, 0.5, 0.5, 0.5, 0.6, 0.6}, 10, true},
	} {
		r := rand.New(rand.NewPCG(9, 10))
		var hits []*pool.Hit
		for i := range 100 {
			hits = append(hits, burstHits(r, at(c.seconds*float64(i)/100), 6, c.shares[i%10], 7*time.Millisecond)...)
		}
		e := estimate{perProbe: shareHarmed(hits), n: float64(len(hits)), during: interval.Of(at(0), at(c.seconds))}
		if got := e.outage(hits, 600); got != c.outage {
			t.Errorf("%s: outage is %v at a rate of %.2f", name, got, e.perProbe)
		}
	}
}

// While it does not drain, some pairs' quickest probes have stood in it too, and their trains seem not to wait.
func TestAQueueThatStaysFullShowsNoFault(t *testing.T) {
	r := rand.New(rand.NewPCG(11, 12))
	var hits []*pool.Hit
	for i := range 500 {
		when, share := at(0.01*float64(i)), 0.05+0.5*r.Float64()
		hits = append(hits, burstHits(r, when, 2, share, 6*time.Millisecond)...)
		if i >= 200 && i < 260 {
			hits = append(hits, burstHits(r, when, 1, share, time.Millisecond)...)
		}
	}
	if is, silent := congested(marksOf(hits, 0)); !is {
		t.Errorf("it is no queue, and silent since %v", silent)
	}
}

func TestSilentLossThatLooksLikeItsPortsQueuePages(t *testing.T) {
	const full, empty = 7 * time.Millisecond, time.Millisecond
	r := rand.New(rand.NewPCG(13, 14))
	// queue returns a queue's hits over 10 s, and those of a fault for each of its moments.
	queue := func(moments int, fault func(i int, when api.Instant) []*pool.Hit) (hits []*pool.Hit) {
		for i := range moments {
			when := at(10 * float64(i) / float64(moments))
			hits = slices.Concat(hits, burstHits(r, when, 6, 0.05+0.5*r.Float64(), full), fault(i, when.Add(5*time.Second/time.Duration(moments))))
		}
		return hits
	}
	for name, hits := range map[string][]*pool.Hit{
		"two bursts": queue(10, func(i int, when api.Instant) []*pool.Hit {
			return burstHits(r, when, map[int]int{3: 12, 7: 12}[i], 0.2, empty)
		}),
		"0.1% while the queue never empties": queue(500, func(i int, when api.Instant) []*pool.Hit {
			if i/100 != 2 {
				return nil
			}
			hits := burstHits(r, when, 12, 0.001, full)
			for _, h := range hits {
				h.Queue.Runs = h.Harmed
			}
			return hits
		}),
		"a changing share on a slow path": queue(20, func(int, api.Instant) []*pool.Hit { return nil }),
	} {
		t.Run(name, func(t *testing.T) {
			var failure error
			if is, _ := congested(marksOf(hits, 0)); is && !steady(hits) {
				failure = errors.New("it is congestion")
			}
			known.Expect(t, "taken-for-congestion", "^it is congestion", failure)
		})
	}
}
