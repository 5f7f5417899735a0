package veto

import "time"

const (
	// mostWitnesses are heard with a trace, and as many without.
	mostWitnesses, mostNearby = 96, 1536
	// A suspect is refuted if this share of the witnesses went round it, and at least so many.
	avoidingShare, leastAvoiding = 0.1, 2
	// Their traces must be from as many moments, and from avoidingMoments of all: each flap of a route makes a few traces wrong.
	avoidingMoments = 0.2
	// A trace is fresh within so long of its hit. Older ones refute nothing once there are enoughFresh: one route change makes them all wrong.
	freshWithin, enoughFresh = 300 * time.Millisecond, 8
	// heavyMoments is how often traces must have led round another fault, for hits not to be its own.
	// Routes move because of faults, and move back, at each switch in its own time.
	heavyMoments = 6
	// faintMoments is that for a fault whose rate is at most faint.
	faintMoments, faint = 3, 0.1
	// A suspect may be one of two faults if it accounts for leastPart of the witnesses. Only the mostPaired largest are tried so.
	leastPart, mostPaired = 0.25, 24
	// A class of harm is usual for a fault from this share of its hits.
	usualShare = 0.05
	// slack is the factor by which a rate may be off.
	slack = 1.4
	// doubled is that for a link whose sibling may have gone out of use unnoticed.
	doubled = 2.4

	// lopsidedFrom is the odds, as a natural log, from which witnesses share a suspect more than the claim can explain.
	// They must be mostWitnessesFrom of them, or bothWitnessesFrom for two suspects.
	lopsidedFrom, mostWitnessesFrom, bothWitnessesFrom = 7, 0.65, 0.75
	// Up to mostPorts of a switch's own links stay suspects together, from odds of fewPortsFrom that the witnesses keep to them.
	mostPorts, fewPortsFrom = 4, 3
	// A bunch is so many witnesses, and such a share of all, whose traces one route change could have made wrong. Up to mostBunches are set aside.
	leastBunch, bunchShare, mostBunches = 5, 0.25, 8

	// heavy is the rate from which a fault gives a bunch of hits in the time that a trace takes.
	heavy = 0.2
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
