package plan_test

import (
	"math"
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/plan"
)

func TestSettleRisesAtOnceAndFallsLate(t *testing.T) {
	planned := 0.0
	for _, c := range []struct{ measured, want float64 }{
		{1e-7, 0}, {1.1e-5, 1e-5}, {0.9e-5, 1e-5}, {1.6e-5, 3e-5}, {1.4e-5, 3e-5}, {1.6e-5, 3e-5}, {5e-6, 1e-5}, {0, 0}, {2, 1e-3},
	} {
		if planned = plan.Settle(planned, c.measured); planned != c.want {
			t.Fatalf("after measuring %g the plan is for %g, want %g", c.measured, planned, c.want)
		}
	}
}

func TestBackgroundRaisesRatesAndThenFloors(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{20}}}})
	last := 0.0
	for _, background := range []float64{0, 1e-6, 1e-5, 3e-5, 1e-4} {
		p := mustPlan(t, topo, plan.Options{Background: background})
		if floor := p.Floor(0); p.Target < last || p.Target == last && background > 1e-5 || math.Abs(floor/plan.PromisedLoss-0.975) > 0.01 {
			t.Errorf("at %g the target is %.0f and the floor %g", background, p.Target, floor)
		}
		last = p.Target
	}
	if p := mustPlan(t, topo, plan.Options{Background: 1e-3}); p.Target != last || p.Floor(0) < 2*plan.PromisedLoss {
		t.Errorf("at 1e-3 the target is %.0f and the floor %g", p.Target, p.Floor(0))
	}
}

func TestFollowUpsComeWithBackgroundAndDieOut(t *testing.T) {
	topo := build(t, clos.Spec{Hosts: [][][]int{{{20}}}})
	for _, background := range []float64{0, 1e-7, 1e-5, 3e-5, 1.4e-4, 3e-4, 1e-3} {
		followUp := mustPlan(t, topo, plan.Options{Background: background}).Assignment(hostsOf(topo)[0]).FollowUp
		if (followUp > 0) != (background > 1e-6) || float64(followUp)*background > 0.5 {
			t.Errorf("at %g, a follow-up has %d probes", background, followUp)
		}
	}
}
