package fleet

import (
	"slices"
	"testing"
	"time"

	"dropsight/internal/collector/analysis"
)

func TestRoundsOfSurveysFollowAContradictionEverLessOften(t *testing.T) {
	var rounds resurveys
	var asked []int
	found := analysis.Overview{Topology: anyTopology()}
	for second := range 60 {
		found.Contradicted = second >= 10
		if rounds.due(found.Topology, &found, time.Duration(second)*time.Second) {
			asked = append(asked, second)
		}
	}
	if !slices.Equal(asked, []int{10, 14, 22, 38}) || rounds.due(anyTopology(), &found, time.Hour) {
		t.Errorf("it asked at %v, or for a topology that has been replaced", asked)
	}
}
