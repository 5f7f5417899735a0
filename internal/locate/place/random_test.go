package place_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"dropsight/internal/locate/place"
	"dropsight/internal/locate/row/rowtest"
	"dropsight/internal/topology"
)

// Up to three faults of any weight overlap, and half of them share a switch with the one before.
func TestRandomFaultsGiveNoWrongPlace(t *testing.T) {
	due, named := 0, 0
	for seed := range uint64(40) {
		s, rng := newScene(t, 3, seed), rand.New(rand.NewPCG(seed, 1))
		var faulty []topology.LinkID
		for i := range 1 + rng.IntN(3) {
			l := topology.LinkID(rng.IntN(len(s.Links)))
			if i > 0 && rng.IntN(2) == 0 {
				siblings := s.Devices[s.Links[faulty[i-1]].To].In
				l = siblings[rng.IntN(len(siblings))]
			}
			if !slices.Contains(faulty, l) {
				due++
			}
			faulty = append(faulty, l)
			from := time.Duration(rng.IntN(2000)) * time.Millisecond
			rate := []float64{0.0006, 0.003, 0.05, 0.6}[rng.IntN(4)]
			s.fleet.Add(rowtest.Fault{Links: []topology.LinkID{l}, Rate: rate, From: from, Until: from + 2*time.Second})
		}
		for _, f := range s.decide(s.fleet, s.fleet.Play(4*time.Second)) {
			lists := slices.ContainsFunc(f.Links, func(l topology.LinkID) bool { return slices.Contains(faulty, l) })
			if !lists || f.Device != place.NoDevice {
				t.Errorf("seed %d: %s is healthy", seed, s.name(&f))
			} else if len(f.Links) == 1 {
				named++
			}
		}
	}
	if named < due*9/10 || named > due {
		t.Errorf("%d names for %d faults", named, due)
	}
}
