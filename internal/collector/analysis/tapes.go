package analysis

import (
	"dropsight/internal/locate"
	"dropsight/internal/locate/seam"
	"dropsight/internal/locate/tape"
)

// openLocator is locate.Open, with a tape if those are kept.
func (a *Analysis) openLocator(start seam.Start, tired func() bool) seam.Locator {
	if a.Tapes != "" {
		file, err := tape.Create(a.Tapes)
		if err == nil {
			return tape.Record(file, locate.Open, start, tired)
		}
		a.Log.Warn("cannot record the locator's inputs", "error", err)
	}
	return locate.Open(start, tired)
}
