package watch

import (
	"math"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// baseline is the chance that each link takes a probe from a train while it is healthy. It is learnt from the hits
// that no fault explains. A link that has carried little is taken to be like the mean, which is as lossy as a
// healthy link may be until the fleet has carried something.
type baseline struct {
	links       []tally
	mean        float64
	sum         tally // of the links
	longestPath float64

	waiting []waiting // oldest first
	next    float64   // the link that is tallied next
	age     time.Duration
}

// tally is a link's part of the hits, and its trains. Both fade.
type tally struct {
	hits, trains float64
	summed       float64 // what the sum has of its hits
	until        api.Instant
	load         float64 // trains a second at that time
}

// waiting is a hit that a fault may yet be found for.
type waiting struct {
	*row.Hit
	until api.Instant
}

const wait = time.Second

func newBaseline(t *topology.Topology) baseline {
	b := baseline{links: make([]tally, len(t.Links)), mean: quiet}
	for _, d := range t.Devices {
		b.longestPath = max(b.longestPath, float64(2*d.Tier))
	}
	return b
}

func (b *baseline) of(l topology.LinkID) float64 {
	t := &b.links[l]
	return min(max((1+t.hits)/(1/b.mean+t.trains), spotless), quiet)
}

// chance returns a train's chance of harm like the hit's on healthy links. A trickle is what a link's own baseline
// would have learnt, so for a slow decision no link counts as much worse than the mean.
func (b *baseline) chance(h *row.Hit, slow bool) float64 {
	switch h.Kind {
	case api.Corruption:
		return flipless
	case api.Delay:
		return lateness
	}
	sum := 0.0
	for l, chance := range h.Path.Links {
		own := b.of(l)
		if slow {
			own = min(own, 2*b.mean)
		}
		sum += chance * own
	}
	switch grade := place.GradeOf(h); {
	case grade == place.One || h.Sent <= h.Trains:
		return max(sum, spotless)
	case grade == place.Several:
		return freak + sum/50
	}
	return freak
}

func (b *baseline) note(h *row.Hit, now api.Instant) {
	if h.Kind == api.Loss && place.GradeOf(h) == place.One && now.Sub(h.At) < b.age+wait {
		b.waiting = append(b.waiting, waiting{h, now.Add(wait)})
	}
}

// learn shares out the hits that have waited, and adds the trains of as many links as gets round all in a second.
func (b *baseline) learn(rows row.Source, now api.Instant, elapsed time.Duration, faults func(*row.Hit) float64) {
	for ; len(b.waiting) > 0 && b.waiting[0].until <= now; b.waiting = b.waiting[1:] {
		h := b.waiting[0].Hit
		b.waiting[0].Hit = nil
		if h.State == row.TakenBack {
			continue
		}
		each := float64(max(h.Trains, 1)) / (b.chance(h, false) + faults(h))
		for l, chance := range h.Path.Links {
			b.links[l].hits += each * chance * b.of(l)
		}
	}
	b.age += elapsed
	end := b.next + float64(len(b.links))*min(elapsed.Seconds(), 1)
	for i := int(b.next); i < int(end); i++ {
		l := topology.LinkID(i % len(b.links))
		b.carry(&b.links[l], rows.Load(l), now)
	}
	b.next = math.Mod(end, float64(max(len(b.links), 1)))
	b.mean = min(max((b.sum.hits+1)/(b.sum.trains+1/quiet), spotless), quiet)
}

func (b *baseline) carry(t *tally, load float64, now api.Instant) {
	elapsed := now.Sub(t.until).Seconds()
	keep := math.Exp2(-elapsed / halfLife.Seconds())
	b.sum.hits, b.sum.trains = b.sum.hits-t.summed, b.sum.trains-t.trains
	t.hits, t.trains = keep*t.hits, keep*t.trains+t.load*elapsed
	// More than a healthy link can lose is a fault that has yet to be found.
	t.hits = min(t.hits, quiet*t.trains+2)
	t.summed, t.until, t.load = t.hits, now, load
	b.sum.hits, b.sum.trains = b.sum.hits+t.summed, b.sum.trains+t.trains
}
