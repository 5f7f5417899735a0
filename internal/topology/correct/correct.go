// Package correct compares a topology file with the cabling that agents observe, and corrects it. It does no I/O.
//
// Only what was seen counts against the file. A cable that no trace crosses may be drained or dead,
// so it stays until something else is seen in its place.
package correct

import (
	"dropsight/internal/api"
	"dropsight/internal/discover"
	"dropsight/internal/topology"
)

// A Correction is a topology that fits the observations.
type Correction struct {
	// Topology has the devices of the file, under the same numbers.
	Topology *topology.Topology
	// Since is when a trace last crossed a cable that it no longer has.
	// It is 0 if none did, so that the file may always have been wrong.
	Since api.Instant
}

// A rule finds one kind of error. Each goes by the topology as the rules before it have left it.
type rule func(*sightings) []edit

var rules = []rule{
	hostsByLLDP, movedHosts, missingCables, swappedPorts, shownPorts, swappedCables, shortcuts, unlistedAddresses,
}

// Fit corrects inUse, which is the file or an earlier correction of it. It returns inUse itself if nothing is wrong.
func Fit(file, inUse *topology.Topology, observed discover.Observations) Correction {
	c := Correction{Topology: inUse}
	s := gather(file, inUse, observed)
	for _, find := range rules {
		edits := find(s)
		if len(edits) == 0 {
			continue
		}
		next, err := apply(c.Topology, edits)
		if err != nil { // the observations contradict each other
			continue
		}
		c.Topology, c.Since = next, max(c.Since, s.lastCrossed(edits))
		s = gather(file, next, observed)
	}
	return c
}
