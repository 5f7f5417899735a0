package twohost

import (
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

// maxComplete leaves enough five-tuples to choose from if most turn out to be corrupt.
const maxComplete = 256

// arrivals counts the windows that came whole. A five-tuple without a hit may have lost probes that nobody vouched for.
type arrivals struct {
	byTuple map[api.Tuple]wholeWindows
	newest  uint32
}

type wholeWindows struct{ first, count uint32 }

func (a *arrivals) add(t api.Tuple, window uint32) {
	w, seen := a.byTuple[t]
	if !seen {
		w.first = window
	}
	a.byTuple[t], a.newest = wholeWindows{min(w.first, window), w.count + 1}, max(a.newest, window)
}

// complete returns the first windows of some five-tuples that have not missed a turn.
func (a *arrivals) complete(ports rotation.Ports) (windows []uint32) {
	period := uint32(ports.Sources().Count) * uint32(ports.Sinks().Count)
	for _, w := range a.byTuple {
		if w.first < period && w.count > (a.newest-w.first)/period {
			windows = append(windows, w.first)
		}
	}
	slices.Sort(windows)
	return windows[:min(len(windows), maxComplete)]
}
