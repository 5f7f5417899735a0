package watch

import (
	"time"

	"dropsight/internal/locate/place"
)

// These are chances for one train.
const (
	// quiet is the most that a healthy link loses, and spotless the least that it is believed to.
	quiet, spotless = 5e-5 * place.MeanTrain, 2e-8 * place.MeanTrain
	// freak is that of heavy loss without a fault, lateness that of a delay, and flipless that of a flip.
	freak, lateness, flipless = 1e-6, 1e-5, 1e-15
	// dense is the rate from which a fault needs no more probes.
	dense = 0.25
)

const (
	// A link gets more probes from suspectOdds on, and a decision from seedOdds on.
	// Its odds stop at mostOdds, so that they soon fall again.
	suspectOdds, seedOdds, mostOdds = 4.5, 14, 40
)

const (
	// lag is how long the rows of a time may take to be complete, when all is well.
	lag = 3 * time.Second
	// patience is for how long after a hit its place is looked at again, since its rows may come later than that.
	patience = 12 * time.Second
	// A decision weighs at most longest, or longestSlow for a trickle.
	longest, longestSlow = 13 * time.Second, 70 * time.Second
	// firmAfter is for how long decisions may move a fault to another place, or take it back.
	firmAfter = 10 * time.Second
	// memory is for how long a fault that has ended explains late hits.
	memory = 2 * time.Minute
	// The baseline is good enough to plan by after learntAfter, and forgets half in halfLife.
	learntAfter, halfLife = 10 * time.Second, 5 * time.Minute
)

const (
	// workPerSecond is the budget for each 15,000 links, in the units of place.Decide.
	workPerSecond = 3_000_000
	// wave is how many decisions run side by side. It is fixed, so that the result is the same on any machine.
	wave = 8
	// largestGroup is how many known faults one decision weighs.
	largestGroup = 8
	// mostHeld is how often a fault waits to be decided together with others.
	mostHeld = 5
)
