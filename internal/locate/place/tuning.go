package place

import "time"

// MeanTrain is about how many probes a mapped train has. Rates are for a train of that length.
const MeanTrain = 116

// Floor is the share of trains that the faintest fault which must be named harms.
const Floor = 3e-4 * MeanTrain

// All odds and costs are natural logarithms. journal/deciding-places.md has the measurements behind them.
const (
	// realOdds is what it takes to say that there is a fault, and loudOdds that a healthy link would not do its harm.
	realOdds, loudOdds = 25, 7
	// doubtOdds against a cause's fit are a reason to look closer.
	doubtOdds = 4
	// A rival is excluded once it is earlyBar behind, or lastBar if no more evidence will come.
	earlyBar, lastBar = 12, 6

	// These are the odds against a cause before any row is read.
	linkCost, switchCost, holeCost = 11, 12, 14
	picksCost                      = 3
	faintCost                      = 13 // a switch that loses little is about as rare as two such links at once
	spellCost                      = 5  // each time that it comes on

	// misfit is what an explanation may gain by each hit only because real faults are not as steady as the model's.
	misfit = 0.03

	// mostPicked is the greatest share that a cause may pick. A few rows that it spares are likelier to be wrong.
	mostPicked = 0.8

	// A five-tuple's path may be wrong, so it speaks for an explanation by no more than this.
	tracedTrust, presumedTrust, movedTrust = 9, 6, 4
)

const (
	// surest is the greatest rate of a cause. The trains of a bin are not known exactly, so some seem to get through.
	surest = 0.97
	// unanswered is the chance that a switch does not answer a question that reached it.
	unanswered = 0.15
	// mostSilences is how many such questions to one switch are weighed.
	mostSilences = 7
	// moment is the time within which losses may be one burst.
	moment = 55 * time.Millisecond
	// longestStale is how long a wrong path can go unnoticed on a five-tuple that is being harmed.
	longestStale = 3500 * time.Millisecond
	// mostChosen is about how many hits of the large wheel are weighed. The clean trains beside them are only
	// estimated, and the error of that grows faster than the evidence.
	mostChosen = 40
	// With enoughMapped harmed rows, it is not weighed at all.
	enoughMapped = 8
)

// These bound the search.
const (
	mostCauses, mostStandIns  = 10, 4
	mostSwaps, mostCandidates = 8, 64
	// After mostWork a decision keeps its best explanation, and after three times that it tries no more causes.
	mostWork = 2_000_000
	// A switch with manyPorts is sampled before all of it is read. No cause picks manyPairs at one link by chance.
	manyPorts, manyPairs = 12, 12
)
