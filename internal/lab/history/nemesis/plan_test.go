package nemesis

import (
	"reflect"
	"testing"
)

func TestPlanIsSeededAndHasEveryKind(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		for seed := range uint64(50) {
			rounds, err := plan(seed, nodes, 100, nil)
			if again, _ := plan(seed, nodes, 100, nil); err != nil || !reflect.DeepEqual(rounds, again) {
				t.Fatalf("seed %d gives two plans, or %v", seed, err)
			}
			drawn, total := map[string]bool{}, 0
			for _, r := range rounds {
				erased := 0
				for _, f := range r.faults {
					if drawn[f.name] = true; f.erases {
						erased++
					}
				}
				if total += len(r.faults); len(r.faults) == 0 || erased > nodes/2 {
					t.Fatalf("seed %d: a round of %d faults erases %d of %d disks", seed, len(r.faults), erased, nodes)
				}
			}
			if total != 100 || len(drawn) != len(kinds) {
				t.Fatalf("seed %d: %d faults of %d kinds", seed, total, len(drawn))
			}
		}
	}
}

func TestPlanRefusesWhatCannotBeDrawn(t *testing.T) {
	if _, err := plan(1, 3, 10, []string{"meteor"}); err == nil {
		t.Error("an unknown kind was accepted")
	}
	if _, err := plan(1, 1, 10, []string{"wipe"}); err == nil {
		t.Error("a lone node's disk would be wiped")
	}
}
