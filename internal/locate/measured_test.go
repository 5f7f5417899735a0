package locate_test

import (
	"strings"
	"testing"

	"dropsight/internal/lab/sim"
)

func withTests(t *testing.T) sim.Config {
	cfg := on(t, narrow)
	cfg.Tests = true
	return cfg
}

// Each takes the other's traces, and between them they cut two racks off from each other.
func TestDeadLinksAreMeasured(t *testing.T) {
	eachSeed(t, withTests(t), func(r rig) {
		faults := []*sim.Fault{r.drop("tor-0-0-0>agg-0-0-1", 8*sec, 6*sec, 1), r.drop("agg-0-2-0>tor-0-2-1", 8*sec, 6*sec, 1)}
		r.run(18 * sec)
		r.exactly(7*sec, faults...)
		for _, fault := range faults {
			if f := r.named(fault, 7*sec); !strings.Contains(f.Why, "A test sent") {
				r.Errorf("no test placed it: %s", f.Why)
			}
		}
	})
}

// The first fault's lost five-tuples lead to the second, which has just begun.
func TestAMeasuredOutageLeavesAnEarlierFaultItsHits(t *testing.T) {
	eachSeed(t, withTests(t), func(r rig) {
		brief, lasting := r.drop("tor-0-1-0>agg-0-1-0", 8*sec, 600*ms, 1), r.drop("agg-0-2-0>tor-0-2-1", 10200*ms, 6*sec, 1)
		r.run(20 * sec)
		r.blamesOnly(brief.Link, lasting.Link)
		r.timed(lasting, r.named(lasting, 7*sec))
	})
}

func TestAPortThatDiesOrRecoversInPartKeepsItsFindingAndShowsItsLatestLoss(t *testing.T) {
	const link, faint = "tor-0-0-0>agg-0-0-1", 0.001
	for name, rates := range map[string][2]float64{"it dies": {faint, 1}, "it recovers in part": {1, faint}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, withTests(t), func(r rig) {
				first := r.drop(link, 8*sec, 5*sec, rates[0])
				r.drop(link, 26*sec, 5*sec, rates[1])
				r.run(40 * sec)
				r.exactly(deadline, first)
				if f := r.named(first, deadline); f.LossRate > 2*rates[1] || f.LossRate < rates[1]/2 || len(f.Unreachable) > 0 != (rates[1] == 1) {
					r.Errorf("%v cannot be reached:%s", f.Unreachable, r.summary())
				}
			})
		})
	}
}
