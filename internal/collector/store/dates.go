package store

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// WithKeptDates returns the findings with each moment dated by the wall clock under which it was first saved.
// So only evidence moves a finding's Started, and a step of the clock shows in LastSeen once there is new harm.
func WithKeptDates(tx *kv.Tx, findings []api.Finding) []api.Finding {
	findings = slices.Clone(findings)
	for i := range findings {
		f := &findings[i]
		old, err := Finding(tx, f.ID)
		if err != nil || old.From == 0 || f.From == 0 {
			continue
		}
		f.Started = old.Started.Add(f.From.Sub(old.From))
		if f.Until <= old.Until {
			f.LastSeen = old.LastSeen.Add(f.Until.Sub(old.Until))
		}
		if f.LastSeen.Before(f.Started) {
			f.LastSeen = f.Started
		}
	}
	return findings
}
