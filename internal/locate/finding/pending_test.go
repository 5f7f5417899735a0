package finding

import (
	"testing"
	"time"

	"dropsight/internal/api"
)

func TestARestoredFindingsSpellsAddUpToItsHits(t *testing.T) {
	later := api.Instant(0).Add(time.Hour)
	for _, spells := range [][]api.Spell{nil, {{Hits: 90}, {From: later, Until: later, Hits: 10}}} {
		for _, pending := range []int{0, 4, 30} {
			restored := tallyOf(&api.Finding{Until: later, Hits: 100, Pending: api.Pending{Hits: pending}, Spells: spells})
			sum := 0
			for _, s := range restored.extent.Spells {
				sum += max(s.Hits, 0)
			}
			if sum != restored.trains {
				t.Errorf("with %d pending, it has %d hits and the spells %v", pending, restored.trains, restored.extent.Spells)
			}
		}
	}
}
