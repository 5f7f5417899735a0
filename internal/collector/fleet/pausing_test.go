package fleet

import (
	"testing"

	"dropsight/internal/collector/pauses"
)

func TestAPauseWaitsForNoPlan(t *testing.T) {
	s := settings{topology: parse(t, threeHosts), Keys: newKeyring()}
	running, err := newOrders(s, &orders{})
	must(t, err)
	c, _ := running.named("c")
	s.Pauses = pauses.Set{{Device: "c"}}
	paused, err := newOrders(s, running)
	must(t, err)
	if paused.plan != running.plan || !paused.paused[c] || len(paused.skips.addresses) != 1 {
		t.Errorf("at once, the paused are %v and the skipped %v; the plan must be the same", paused.paused, paused.skips.addresses)
	}
	s.Settled = s.Pauses
	settled, err := newOrders(s, paused)
	must(t, err)
	s.Pauses = nil
	resumed, err := newOrders(s, settled)
	must(t, err)
	if settled.plan.Sends(c) != 0 || resumed.plan.Sends(c) == 0 {
		t.Errorf("the plan has it send %g probes/s while paused, and %g once resumed", settled.plan.Sends(c), resumed.plan.Sends(c))
	}
}

func TestAHostThatIsResumedWhileItsPauseIsPlannedForStaysResumed(t *testing.T) {
	t.Parallel()
	m := startManager(t, threeHosts)
	m.spreading.Add(1) // or else Govern settles the pause
	must(t, m.amendPauses(func(s *settings) { s.Pauses = pauses.Set{{Device: "c"}} }))
	must(t, m.amend(func(s *settings) {
		s.Settled = s.Pauses
		must(t, m.amendPauses(func(s *settings) { s.Pauses = nil }))
	}))
	if o := m.orders.Load(); len(o.paused) > 0 || len(o.inputs.Absent) > 0 {
		t.Errorf("paused: %v; left out of the plan: %v", o.paused, o.inputs.Absent)
	}
}
