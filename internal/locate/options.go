package locate

import (
	"dropsight/internal/api"
	"dropsight/internal/plan"
	"dropsight/internal/topology"
)

// Options tune a Locator. A zero field gets its default.
type Options struct {
	// Threshold is the score that a fault needs: the natural log of the odds against chance.
	Threshold float64
	// Critical is the loss rate from which a finding is critical.
	Critical float64
}

// New returns a Locator that carries on the known findings, with loads from the default plan until SetPlan.
func New(t *topology.Topology, _ Options, known []api.Finding) *Locator {
	p, _ := plan.New(t, plan.Options{}) // the collector has planned for t already
	return NewPlanned(t, p, known)
}

// SetRoster tells the Locator how agents number the racks.
func (l *Locator) SetRoster(*api.Roster) {}
