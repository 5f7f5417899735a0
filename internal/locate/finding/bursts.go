package finding

import (
	"math"

	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
)

// A burst is the trains that lost scattered probes at one moment. They met one queue, so they are one piece of evidence.
type burst struct {
	at         api.Instant
	lost, sent int
	room       int // the trains that found room in the queue, less the others
}

func burstsOf(marks []mark) (bursts []burst) {
	for _, m := range marks {
		if m.shape != scattered {
			continue
		}
		if len(bursts) == 0 || m.at.Sub(bursts[len(bursts)-1].at) > interval.Grain {
			bursts = append(bursts, burst{at: m.at})
		}
		b := &bursts[len(bursts)-1]
		if b.lost, b.sent, b.room = b.lost+m.lost, b.sent+m.sent, b.room-1; m.room {
			b.room += 2
		}
	}
	return bursts
}

// angle returns the share that was lost as an angle, whose standard error depends only on the number of probes.
func (b burst) angle() (angle, sigma float64) {
	return math.Asin(math.Sqrt(float64(b.lost) / float64(b.sent))), 0.5 / math.Sqrt(float64(b.sent))
}

// burstsBegan returns when a silent fault began to give some of a port's bursts, or 0. A few bursts are enough, where their waits alone are not:
// a fault's all lose one share, mostly while the queue has room, and a queue's share keeps changing. It is a cumulative sum test for each share.
func burstsBegan(marks []mark) api.Instant {
	const (
		shares  = 75
		step    = math.Pi / 2 / shares
		faults  = 0.5                // of the bursts
		density = 2.5                // the most that a queue's angles have, but for small ones
		spell   = 2 * interval.Grain // for which a queue may keep its share
		// How much likelier a fault is than a queue to give a burst with room, and one without.
		withRoom, without = 7, 0.3
		// The odds that it takes grow by this with each chance that the queue has had, up to silentOdds.
		oddsPerBurst = 1000
	)
	var tests [shares]struct {
		odds          float64
		began, raised api.Instant
		agree, room   int // the bursts that raised it, and those of them with room
	}
	for n, b := range burstsOf(marks) {
		angle, sigma := b.angle()
		sigma = math.Hypot(sigma, step/2)
		wait := without
		if b.room > 0 {
			wait = withRoom
		}
		peak := wait / (sigma * math.Sqrt(2*math.Pi) * max(density, 1/angle))
		for i := range tests {
			t, z := &tests[i], (angle-step*float64(i+1))/sigma
			if t.odds <= 1 {
				t.odds, t.began, t.agree, t.room = 1, b.at, 0, 0
			}
			ratio := 1 - faults + faults*peak*math.Exp(-z*z/2)
			if ratio > 1 {
				if b.at.Sub(t.raised) < spell {
					continue
				}
				if t.raised, t.agree = b.at, t.agree+1; b.room > 0 {
					t.room++
				}
			}
			// A steady overload keeps one share too, but leaves no room.
			if t.odds = min(t.odds*ratio, silentOdds); t.odds >= min(oddsPerBurst*float64(n+1), silentOdds) && 3*t.room >= t.agree {
				return t.began
			}
		}
	}
	return 0
}
