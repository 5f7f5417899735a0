package locate_test

import (
	"testing"

	"dropsight/internal/lab/sim"
)

func TestHeavyLossPagesEvenWithDelay(t *testing.T) {
	eachTier(t, on(t, narrow), []string{tiers[1]}, func(r rig, link string) {
		r.Inject(sim.Fault{Link: r.link(link), At: 5 * sec, For: 4 * sec, Rate: 0.02, Queue: 2 * ms})
		r.drop(link, 5*sec, 4*sec, 0.6)
		r.run(5*sec + deadline)
		r.pages(r.count(1)[0])
	})
}
