// Package watch says where to look for faults, has those places decided, and follows the faults that were named.
package watch

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// Fault is the latest decision about one spell of harm.
type Fault struct {
	place.Fault
	// ID stays the same while later decisions explain mostly the same hits, even if the place changes.
	// Harm that returns to a place after it has ended gets a new one.
	ID int
	// Gone says that the rows no longer bear the fault out. Into is the fault that has its hits now, or 0.
	Gone bool
	Into int
}

// Suspect is a link that needs more probes.
type Suspect struct {
	Link topology.LinkID
	// Fault is the ID of the fault that lists the link, or 0 if it only stands out.
	Fault int
	// Confirm says that the link is named, and wants five-tuples that had no part in that.
	Confirm bool
	// Dense says that it harms so many trains that it needs other five-tuples and fresh traces, and no higher rate.
	Dense bool
}

// Watch is not safe for concurrent use.
type Watch struct{ topology *topology.Topology }

// New returns a Watch that knows of no fault and no baseline. The topology must not be nil.
func New(t *topology.Topology) *Watch { return &Watch{topology: t} }

// Hit takes note of a hit that is new or has changed.
func (w *Watch) Hit(*row.Hit) {}

// Step returns the faults that were decided anew or are gone, in order of ID.
// A fault that goes on unchanged is returned about once a second, with only its latest Hits.
func (w *Watch) Step(row.Source, api.Instant) []Fault { return nil }

// Suspects returns the links that need more probes, the most urgent first.
func (w *Watch) Suspects() []Suspect { return nil }

// Settled returns the links of the named faults that go on and need no more probes.
func (w *Watch) Settled() []topology.LinkID { return nil }

// Explains reports whether a settled fault accounts for a hit, so that its five-tuple need not be adopted.
func (w *Watch) Explains(*row.Hit) bool { return false }

// Baseline returns the share of probes that a link loses while it is healthy.
func (w *Watch) Baseline(topology.LinkID) float64 { return 0 }

// Background returns the share of probes that a healthy path loses, and whether that is known yet.
func (w *Watch) Background() (float64, bool) { return 0, false }
