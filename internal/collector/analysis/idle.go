package analysis

import (
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/term"
)

// passOver lets retention have the reports of a fleet with no two hosts, for which no locator runs. s may be nil.
func (a *Analysis) passOver(s *Scope) {
	if s == nil || len(s.Hosts) > 1 || !a.ProgressWanted() {
		return
	}
	if totals, err := term.View(a.Term, store.ReadTotals); err == nil {
		_ = a.Change(store.Change{Located: totals.Seq}) // retention asks again
	}
}
