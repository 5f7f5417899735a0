package veto_test

import (
	"testing"

	"dropsight/internal/lab/clos"
	"dropsight/internal/locate/interval"
	"dropsight/internal/locate/survey"
)

// The downlink has 2.5 times the uplink's traffic, so it would do the same harm at 40% of the claim's rate.
func TestATestDoesNotClearABusierLinkThatLosesEnoughToDoTheHarm(t *testing.T) {
	const trains = 8000
	for short, stays := range map[float64]bool{0: false, 0.4 * floor * trains: true} {
		r := newRigOn(t, clos.Spec{Hosts: [][][]int{{{2, 8, 8}}}, ECMP: 2})
		r.surveys(25, "!tor-0-0-1", "!agg-0-0-1")
		r.hits(8, nil, uplink, downlink)
		control := r.Path(r.Draw(downlink, "!"+uplink), at(21)).Route
		r.Book.Counted(survey.Count{Route: control, During: interval.Of(at(21), at(21.1)), Trains: trains, Short: short})
		r.stays(downlink, stays)
	}
}
