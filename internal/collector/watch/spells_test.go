package watch

import (
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
)

func TestTheTimeBetweenTwoSpellsStaysClean(t *testing.T) {
	r := newRig(t, leafSpine())
	r.change(store.Change{Findings: []api.Finding{{
		ID: "f", Kind: api.Loss, State: api.Closed, Link: new(link("leaf1", "s1")), Hits: 400, LossRate: 0.01,
		Started: at(20), LastSeen: at(72), From: 20e6, Until: 72e6,
		Spells:   []api.Spell{{From: 20e6, Until: 22e6, Hits: 200}, {From: 70e6, Until: 72e6, Hits: 200}},
		Timeline: []api.Moment{{Harmed: 200}, {OffsetMS: 2000}, {OffsetMS: 50_000, Harmed: 200}},
	}}})
	r.runTo(130)
	for from, want := range map[float64]api.Outcome{15: api.Harmed, 40: api.Clean, 65: api.Harmed, 80: api.Clean} {
		if a, err := r.answer("a1", "a2", at(from), at(from+10)); err != nil || a.Outcome != want {
			t.Errorf("from %v s: %s, not %s: %v", from, a.Outcome, want, err)
		}
	}
}
