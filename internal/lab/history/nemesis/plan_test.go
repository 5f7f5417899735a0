package nemesis

import (
	"reflect"
	"testing"
)

func TestPlanIsSeededAndHasEveryKind(t *testing.T) {
	for _, nodes := range []int{3, 5} {
		for seed := range uint64(50) {
			rounds, err := plan(Options{Seed: seed, Nodes: nodes, Faults: 100})
			if again, _ := plan(Options{Seed: seed, Nodes: nodes, Faults: 100}); err != nil || !reflect.DeepEqual(rounds, again) {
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

func TestUpgradesComeBeforeWhatOldVersionsDoNotSurvive(t *testing.T) {
	for seed := range uint64(50) {
		rounds, err := plan(Options{Seed: seed, Nodes: 5, Faults: 200, From: "old"})
		old, twoDisks := 5, false
		for _, r := range rounds {
			erased := 0
			for _, f := range r.faults {
				if f.erases {
					erased++
				}
				if f.kind == upgrade {
					old--
				} else if old == 5 || old > 0 && (f.recent || erased > 1) {
					t.Fatalf("seed %d: %s with %d old nodes", seed, f.name, old)
				}
			}
			twoDisks = twoDisks || erased == 2
		}
		if err != nil || old != 0 || !twoDisks {
			t.Fatalf("seed %d: %d nodes stay old; two disks are erased at once: %t; %v", seed, old, twoDisks, err)
		}
	}
}

func TestPlanRefusesWhatCannotBeDrawn(t *testing.T) {
	if _, err := plan(Options{Nodes: 3, Faults: 10, Kinds: []string{"meteor"}}); err == nil {
		t.Error("an unknown kind was accepted")
	}
	if _, err := plan(Options{Nodes: 1, Faults: 10, Kinds: []string{"wipe"}}); err == nil {
		t.Error("a lone node's disk would be wiped")
	}
}

func TestOperationsOverlapFaultsButNotEachOther(t *testing.T) {
	for seed := range uint64(50) {
		rounds, err := plan(Options{Seed: seed, Nodes: 3, Faults: 200, Operations: true})
		drawn, overlaps := map[string]bool{}, false
		for _, r := range rounds {
			changes := 0
			for _, f := range r.faults {
				if drawn[f.name] = true; f.members {
					changes++
				}
			}
			if overlaps = overlaps || changes == 1 && len(r.faults) > 1; changes > 1 {
				t.Fatalf("seed %d: a round has %d changes of members", seed, changes)
			}
		}
		if err != nil || len(drawn) != len(Kinds()) || !overlaps {
			t.Fatalf("seed %d: %d kinds; a change overlaps a fault: %t; %v", seed, len(drawn), overlaps, err)
		}
	}
}
