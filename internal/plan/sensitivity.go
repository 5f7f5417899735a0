package plan

import (
	"math"
	"slices"
	"sort"
)

// The profiles.
const (
	Standard = "standard" // finds the promised fault, and times its first lost probe
	Precise  = "precise"  // also places its switch-on within 50 ms
)

// The promise: PromisedLoss for promisedSeconds is missed once in 10,000 times.
const (
	PromisedLoss    = 0.0003
	promisedSeconds = 2.0
)

const (
	preciseTarget = 240_000
	// The cap lets a rack of two hosts fill 16 uplinks on a clean fabric.
	capInTargets = 25.0 / 3
)

// level is a range of background loss, and the probes/s that keep the promise throughout it.
type level struct{ background, upTo, target float64 }

// The ranges end between round values, so that a fabric that sits on one does not hover at an edge.
var levels = [...]level{
	{0, 2e-7, 30_000},
	{1e-6, 2e-6, 40_000},
	{3e-6, 5e-6, 47_000},
	{1e-5, 1.5e-5, 55_000},
	{3e-5, 5e-5, 80_000},
	{1e-4, 1, 130_000},
}

func levelOf(background float64) level {
	return levels[slices.IndexFunc(levels[:], func(s level) bool { return min(background, 1) <= s.upTo })]
}

// Settle returns the background to plan for, given the one now planned for and a new measurement.
// It takes a few values only. It rises at once, and falls only when the measurement is well clear of the level's edge.
func Settle(planned, measured float64) float64 {
	now := levelOf(planned).background
	return max(levelOf(measured).background, min(now, levelOf(2*measured).background))
}

func target(profile string, background float64) float64 {
	if profile == Precise {
		return preciseTarget
	}
	return levelOf(background).target
}

func hostCap(profile string) float64 { return math.Round(capInTargets * target(profile, 0)) }

// floor is the smallest loss that a port with this load shows as surely as the standard target shows the promised one.
func floor(load, background float64) float64 {
	if load <= 0 {
		return 1
	}
	s := levelOf(background)
	hits := PromisedLoss * s.target * meanToConvict(load, s.background) / meanToConvict(s.target, s.background)
	return min(1, hits/load)
}

// meanToConvict approximates the mean hits that a fault must cause to stand out from background loss.
// It needs 6.5 standard deviations to be believed (one false finding a month), and 3.7 more to be so every time.
func meanToConvict(load, background float64) float64 {
	noise := background * load * promisedSeconds
	bar := 4 + 6.5*math.Sqrt(noise)
	return float64(sort.Search(1<<20, func(tenths int) bool {
		mean := float64(tenths) / 10
		return mean-3.7*math.Sqrt(mean+noise) >= bar
	})) / 10
}
