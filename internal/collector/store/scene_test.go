package store

import (
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

func TestAHarmsAddressesAreThoseOfItsTime(t *testing.T) {
	const loaded = 10
	for _, swapped := range [][2]string{{"10.0.0.1", "10.0.0.3"}, {"10.1.0.1", "10.1.0.2"}} {
		file := strings.NewReplacer(swapped[0], swapped[1], swapped[1], swapped[0]).Replace(threeRacksCSV())
		inUse := must.Get(topology.Parse([]byte(file))).After(threeRacks()).Dated(threeRacks(), loaded, time.Time{})
		for at, want := range map[api.Instant]bool{loaded - 1: true, loaded + 1: false} {
			if got := crosses(lossVia(at, 1, 1, 2), &api.Finding{Link: &api.Link{FromDevice: "leaf1", ToDevice: "s1"}}, inUse); got != want {
				t.Errorf("with %v swapped, at %d: got %v", swapped, at, got)
			}
		}
	}
}
