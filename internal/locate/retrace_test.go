package locate_test

import (
	"testing"
	"time"

	"dropsight/internal/lab/sim"
)

// The hole takes the traces of its five-tuples too, until it ends.
func TestAHoleForSomeFiveTuplesIsNamedOnceItEnds(t *testing.T) {
	eachTier(t, on(t, fourWay), []string{"tor-0-1-0>agg-0-1-1"}, func(r rig, link string) {
		fault := r.Inject(sim.Fault{Link: r.link(link), At: 5 * sec, For: 4 * sec, Rate: 1, TupleShare: 0.03})
		r.run(5*sec + deadline)
		r.exactly(deadline, fault)
	})
}

// Each blackout is over before its trains are traced.
func TestBlackoutsOnATimerAreNamed(t *testing.T) {
	eachTier(t, on(t, fourWay), []string{"tor-0-1-0>agg-0-1-1", "agg-0-1-2>tor-0-1-0", "tor-0-1-0>host-0-1-0-1"}, func(r rig, link string) {
		var first *sim.Fault
		for at := 13 * sec; at >= 5*sec; at -= 2 * sec {
			first = r.drop(link, at, 25*time.Millisecond, 1)
		}
		r.run(5*sec + deadline)
		r.exactly(deadline, first)
	})
}
