// Package place decides where faults are. It does no I/O, keeps no state and never reads findings.
//
// An explanation is a few causes, each with a site, a time and a rate. Decide finds the one that makes the rows
// likeliest, and then tries to do without each of its causes. A fault's place is the union of the sites that
// stand in for it in all the explanations that the rows do not exclude.
//
// The likelihood is stated in model.go, and compare.go says how far it is believed. fit.go fits one cause,
// search.go finds the explanations, and verdict.go makes faults of them.
package place

import (
	"dropsight/internal/api"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/row"
	"dropsight/internal/topology"
)

// Question asks what did one kind of harm during some time.
type Question struct {
	Topology *topology.Topology
	Rows     row.Source
	Kind     api.Kind // Loss, Corruption or Delay
	During   interval.Interval
	// Expected returns a train's chance of harm like the hit's, from the baseline and from the faults that are
	// not in question. It is above zero.
	Expected func(*row.Hit) float64
	// Healthy is the greatest share of its trains that a link may harm and be no fault.
	Healthy float64
	// Last says that no more evidence is on its way, so that rivals are excluded at lower odds.
	Last bool
}

// Decide explains the harm that crossed some sites. It reads their rows, and those of the sites that this harm
// crossed too. It also returns its work, in units of about one row read once.
func Decide(q Question, suspects ...Site) (faults []Fault, work int) {
	e := newEvidence(q, suspects)
	best, trials := e.search(suspects)
	return e.verdicts(best, trials), e.work
}
