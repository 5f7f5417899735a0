package rate

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// play returns some seconds in which 200 trains of 100 probes cross a link.
func play(rng *rand.Rand, loss float64, seconds int) []Count {
	counts := slices.Repeat([]Count{{Seconds: 1, Probes: 200 * 100}}, seconds)
	for train := range 200 * seconds {
		lost := 0.0
		for range 100 {
			if rng.Float64() < loss {
				lost++
			}
		}
		if lost > 0 {
			counts[train/200] = Sum(counts[train/200], Count{Harmed: lost, Trains: 1, Sure: Sample{1, 100, lost}})
		}
	}
	return counts
}

func TestEachPhaseHasItsOwnRate(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, rates := range [][]float64{{0.002}, {0.0003, 0.03}, {0.0003, 0.03, 0.0003}} {
		var seconds []Count
		for _, loss := range rates {
			seconds = append(seconds, play(rng, loss, 15)...)
		}
		holds := func(c Count, loss float64) bool { return c.Range().Low < loss && loss < c.Range().High }
		if phases := Phases(seconds); !slices.EqualFunc(phases, rates, holds) {
			t.Errorf("the rates %v give %+v", rates, phases)
		}
	}
}

func TestUndercountedProbesDoNotRaiseTheRate(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, loss := range []float64{0.002, 0.05} {
		c := Sum(play(rng, loss, 30)...)
		c.Probes, c.Diverted = c.Probes/8, c.Probes*7/8
		if got := c.Range(); got.Rate < loss/1.3 || got.Rate > loss*1.3 {
			t.Errorf("%v reads as %+v", loss, got)
		}
	}
}

func TestAFaintFaultDoesNotGetTheHarmOfAHeavyOneInSeries(t *testing.T) {
	const faint, heavy, each = 0.001, 0.02, 2000
	rng := rand.New(rand.NewPCG(1, 1))
	var trains []Train
	for i := range 3 * each {
		train, loss := Train{Count: 1, Sent: 100}, 0.0
		for _, fault := range [][]int{{0}, {1}, {0, 1}}[i%3] {
			train.Suspects = append(train.Suspects, Suspect{Fault: fault, Chance: 1})
			loss += []float64{faint, heavy}[fault]
		}
		for range 100 {
			if rng.Float64() < loss {
				train.Harmed++
			}
		}
		if train.Harmed > 0 {
			trains = append(trains, train)
		}
	}
	faults := []Fault{{2 * each * 100, 0.01}, {2 * each * 100, 0.01}}
	if Share(trains, faults); faults[0].Rate < faint/1.3 || faults[0].Rate > faint*1.3 {
		t.Errorf("the rates are %+v", faults)
	}
}

// Most hits of a heavy fault go untraced, since its switches are out of answers, and a faint one gets a part of them.
func TestDisputedHarmDoesNotDoubleAFaintRate(t *testing.T) {
	const faint = 0.0005
	c := Sum(play(rand.New(rand.NewPCG(1, 1)), faint, 40)...)
	extra := 2 * c.Harmed
	got := Sum(c, Count{Harmed: extra, Trains: extra, Disputed: 0.8 * extra}).Range()
	if got.Rate > 2*faint || got.Low > faint || got.High < faint {
		t.Errorf("%v reads as %+v", faint, got)
	}
}

func TestAPortThatDropsEveryNthPacketKeepsItsRate(t *testing.T) {
	const probes, lost = 600_000, 3000
	for _, diverted := range []float64{0, probes / 4} {
		c := Count{Seconds: 30, Probes: probes, Diverted: diverted, Harmed: lost, Trains: lost}
		c.Sure = Sample{Trains: lost, Sent: 100 * lost, Harmed: lost}
		if got, want := c.Range(), float64(lost)/probes; got.Rate < want/1.3 || got.High < want {
			t.Errorf("%v reads as %+v", want, got)
		}
	}
}
