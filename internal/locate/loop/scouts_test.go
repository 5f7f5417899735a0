package loop_test

import "testing"

// Every surveyed five-tuple that comes up to the switch goes on over the suspect or its faulty sibling.
func TestARivalThatNoSurveyCanClearIsMeasured(t *testing.T) {
	const heavy, sibling = "agg-0-0-1>spine-0-1-0", "agg-0-0-1>spine-0-1-1"
	for name, faults := range map[string][]string{"the suspect": {sibling}, "the rival": {uplink, "tor-0-0-1>agg-0-0-1"}} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				r := newSurveyedRig(t, pods, seed, 0)
				r.Survey(8*len(r.Fabric.Links), r.now, "!tor-0-0-0")
				r.Survey(8*len(r.Fabric.Links), r.now, "!tor-0-0-1")
				r.faulty[r.Link(heavy)] = true
				r.drop(floor, faults...)
				if r.suspect(2*second, sibling); r.faulty[r.Link(sibling)] != (faults[0] == sibling) {
					t.Errorf("seed %d: after %d rounds, the suspect is named: %v", seed, len(r.rounds), r.faulty[r.Link(sibling)])
				}
			}
		})
	}
}
