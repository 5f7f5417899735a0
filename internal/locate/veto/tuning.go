package veto

import "time"

const (
	// mostWitnesses are heard with a trace, and as many without.
	mostWitnesses, mostNearby = 96, 1536
	// A suspect is refuted if this share of the witnesses went round it, and at least so many.
	avoidingShare, leastAvoiding = 0.1, 2
	// Their traces must be from as many moments, and from avoidingMoments of all: each flap of a route makes a few traces wrong.
	avoidingMoments = 0.2
	// shadowMoments is how often traces must have led round another fault, for hits not to be its own.
	// Routes move because of faults, and move back, at each switch in its own time.
	shadowMoments = 6
	// A suspect may be one of two faults if it accounts for leastPart of the witnesses. Only the mostPaired largest are tried so.
	leastPart, mostPaired = 0.25, 24
	// slack is the factor by which a rate may be off.
	slack = 1.4

	// concentratedFrom is the odds, as a natural log, from which witnesses share a suspect more than the claim can explain.
	// They must be mostWitnessesFrom of them.
	concentratedFrom, mostWitnessesFrom = 7, 0.7

	// total is the rate from which a site is taken to lose everything.
	total = 0.5
	// A fault that takes whole trains of only some five-tuples must have hit so many pairs of hosts, for their paths to say where it is.
	leastPairs = 6
	// firstTraces of a total loss say where it is.
	firstTraces = 7
	// longestLimit is the longest that a switch which limits its answers is taken to give none.
	longestLimit = 500 * time.Millisecond
	// spellGap parts two spells of harm.
	spellGap = 300 * time.Millisecond
	// Routes are taken to have held during a fault if surveys found them the same within bracket before it and after.
	bracket = 2500 * time.Millisecond
	// aftermath is how long after a total loss traces can show that its link has gone out of use.
	aftermath = time.Second
)
