package api

import "testing"

// Spools, stores and older agents may hold keys of the mapped locator.
func TestEvidenceOfTheMappedLocatorStillDecodes(t *testing.T) {
	type object = map[string]any
	data := must(Marshal(object{
		"hits":       []object{{"harmed": 3, "mapped": true}},
		"unanswered": []object{{"trains": 5, "mapped": true}},
	}))
	var r Report
	if err := Unmarshal(data, &r); err != nil || r.Hits[0].Harmed != 3 || r.Unanswered[0].Trains != 5 {
		t.Errorf("the report is %+v: %v", r, err)
	}
	data = must(Marshal(object{"name": "a", "maps": true, "mapped": map[int]int{1: 7}}))
	var hb Heartbeat
	if err := Unmarshal(data, &hb); err != nil || hb.Name != "a" {
		t.Errorf("the heartbeat is %+v: %v", hb, err)
	}
}
