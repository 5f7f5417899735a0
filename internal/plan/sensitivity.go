package plan

import (
	"math"
	"slices"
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

// level is a range of background loss, the value that stands for it, and what keeps the promise there.
type level struct {
	background, upTo float64
	target           float64 // probes/s through a port, without follow-ups
	followUp         int     // as in api.Assignment
}

// The ranges end between round values, so that a fabric that sits on one does not hover at an edge.
var levels = [...]level{
	{0, 1.5e-6, 36_000, 0},
	{1e-5, 1.5e-5, 36_000, 4000},
	{3e-5, 4e-5, 44_000, 4000},
	{noisiest, 1.5e-4, 80_000, 2000},
	{3e-4, 4e-4, 80_000, 1000},
	{1e-3, 1, 80_000, 300},
}

// noisiest is the most background loss that rates are raised for. Beyond it, floors rise instead.
const noisiest = 1e-4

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
	known := levelOf(min(background, noisiest))
	scale := meanToConvict(load, levelOf(background).background) / meanToConvict(known.target, known.background)
	return min(1, scale*PromisedLoss*known.target/load)
}

// meanToConvict approximates the mean hits that a fault must cause to stand out from background loss.
// They must reach a bar that noise passes about once a month, in all but one of 10,000 faults.
func meanToConvict(load, background float64) float64 {
	const fewest, believed, always = 6, 6.5, 3.7 // hits, and two numbers of standard deviations
	noise := background * load * promisedSeconds
	bar := fewest + believed*math.Sqrt(noise)
	return bar + always*always/2 + always*math.Sqrt(bar+noise+always*always/4)
}
