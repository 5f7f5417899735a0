package finding

import (
	"math/rand/v2"
	"slices"
	"testing"

	"dropsight/internal/locate/pool"
)

func TestALastingFaultsNewHitsOnlyAddToItsCount(t *testing.T) {
	d := newDesk(t)
	f := d.finding(d.place(uplink), d.hits(overUplink, 20, 1, 0))
	first := f.hits[0]
	for from := 2.0; from < 60; from += 2 {
		if from == 20 {
			first.Harmed += 100 // unannounced, so it shows only if that hit is counted again
		}
		for _, h := range d.hits(overUplink, 20, 1, from) {
			d.give(h, f)
		}
		f.recount()
	}
	if f.total.trains != 600 || f.total.harmed != 600 {
		t.Errorf("%d trains and %d probes", f.total.trains, f.total.harmed)
	}
}

func TestACountFollowsHitsOfAnyAgeThatComeGoAndChange(t *testing.T) {
	d, random := newDesk(t), rand.New(rand.NewPCG(1, 2))
	all := d.hits(overUplink, 2, 1, 0)
	f, g := d.finding(d.place(uplink), all[:1]), d.finding(d.place(downlink), all[1:])
	for step := range 600 {
		all = append(all, d.hits(overUplink, 1, 1, float64(step)/10)...)
		d.give(all[len(all)-1], f)
		switch h := all[len(all)-1-random.IntN(min(len(all), []int{20, 20, 20, 600}[step%4]))]; random.IntN(3) {
		case 0:
			d.give(h, g)
		case 1:
			d.give(h, g)
			d.give(h, f)
		default:
			h.Harmed++
			d.Changed(h)
		}
		own, harmed := filter(all, func(h *pool.Hit) bool { return h.Owner == f.number }), 0
		for _, h := range own {
			harmed += h.Harmed
		}
		if total := f.recount(); total.trains != len(own) || total.harmed != harmed || len(f.hits) != len(own) || !slices.IsSortedFunc(f.hits, pool.ByTime) {
			t.Fatalf("step %d: %d hits, %d trains and %d probes; want %d and %d", step, len(f.hits), total.trains, total.harmed, len(own), harmed)
		}
	}
}
