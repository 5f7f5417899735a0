package score

import "fmt"

// A fault that should have hit dueHits probes hits no more than fewHits once in 350 times.
// At the planned rate a floor fault should hit 18, and hits so few once in 3,000.
const fewHits, dueHits = 5, 15

// chance returns the proof that luck alone left a fault too few hits: the truth log has few, although enough probes met it.
// A port that got too few probes is the product's failing, and no luck.
func (j *judge) chance(f *fault) string {
	met := j.Counts.Exposed[f.ID]
	if expected := float64(met) * f.Rate; f.plain() && f.Probes <= fewHits && expected >= dueHits {
		return fmt.Sprintf("it hit %d of the %d probes that met it, where %.0f were to be expected", f.Probes, met, expected)
	}
	return ""
}
