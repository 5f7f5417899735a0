package loop

import "time"

// Odds are natural logs. Rates are for each probe, unless they say otherwise.
const (
	// floorRate is the promised fault's. harmlessRate is the most that a link may lose and still be called healthy.
	floorRate, harmlessRate = 3e-4, 5e-5

	// A link is tested once its counter passes the bar, which is never under leastBar.
	// Each false alarm beyond the first freeAlarms raises it by barStep. It falls at the pace at which the budget pays for them.
	leastBar, barStep, mostBar, freeAlarms = 5, 0.5, 24, 8
	// budgetShare is the part of the fleet's routine probes that such tests may add.
	// They cost the leader time too, so it pays for at most mostInVain a second.
	budgetShare, mostInVain = 0.02, 4
	// Links whose odds are within closeBehind of the best are tested with it, up to mostSuspects.
	closeBehind, mostSuspects = 3, 6
	keptHits                  = 32 // by a counter
	// Warnings that tests have recently found nothing behind count as baseline.
	recently = 3 * time.Second
	// A link that was tested in vain rests, twice as long each time.
	firstRest, lastRest = 500 * time.Millisecond, 64 * time.Second
	mostTests           = 16 // at once

	// A round sends for roundLength. Receivers count for linger more, and results are awaited for patience after that.
	roundLength, linger, patience = 120 * time.Millisecond, 40 * time.Millisecond, 200 * time.Millisecond
	traceWait                     = 50 * time.Millisecond
	// A test has up to mostRounds. A suspect that has lost nothing, but is not cleared, gets undecidedRounds.
	mostRounds, undecidedRounds = 8, 2
	// One that has nearly named a link gets extraRounds.
	extraRounds = 2
	// Every test goes by all that was measured nearby in the last rowsLast, up to mostRows.
	rowsLast, mostRows = 3500 * time.Millisecond, 400
	// For movesBack after a switch has moved five-tuples, a trace through it is believed only for freshFor.
	movesBack, freshFor = 30 * time.Second, time.Second
	// A host that leaves a task unanswered gets none for absentFor.
	absentFor = 1500 * time.Millisecond
	// No test begins beside mostNear others, nor while as many send mostSending times the fleet's routine probes.
	mostNear, mostSending = 3, 3
	// A suspect gets witnessProbes in a round, which is its cap, on so many five-tuples.
	witnessProbes, witnesses = 56_000, 6
	// Heavy loss needs only a part of that, and a round has no more than roundProbes in all.
	heavyPart, roundProbes = 1.0 / 8, 300_000
	// A site that sharedFrom of a suspect's witnesses cross gets controlTimes their probes on five-tuples that avoid the suspect.
	sharedFrom, controlTimes = 0.3, 2
	// For a switch or its side, those are sought on controlLinks of its links.
	controlLinks = 3
	// Linux answers one asker six times in a row and then once a second, and hits need those answers too.
	askerBurst, askerRate = 3, 0.7

	// A link is named at odds of overBaseline against the healthy fabric, overHarmless against its being healthy itself,
	// and overRivals against any other sites. One false name a month on 15,000 links takes 26.
	overBaseline, overHarmless, overRivals = 26, 6, 8
	// Beside other trouble, the rows that were traced again must give overStale by themselves.
	overStale = 4
	// Another link of the witnesses is in doubt from odds of warnedFrom. The rows that avoid up to mostApart such must then give overApart by themselves.
	warnedFrom, mostApart, overApart = 8, 2, 6
	// At a test's last look, lastLook less will do against rivals.
	lastLook = 2
	// Each fault in an explanation costs penalty, and one that is not at a link wider more. Another port of the same switch costs kindred.
	penalty, wider, kindred = 12, 3, 3
	// One that a finding names costs standing. Each that comes on or goes off between two rounds costs switching more.
	standing, switching = 1, 2
	// An explanation has up to mostFaults. So many sites are tried in the place of one, and must be better by so much.
	mostFaults, mostRivals, better = 12, 8, 0.5
	// Among more than fewFaults, rivals are sought only for those that look like one link's.
	fewFaults = 3
	// One judgement looks at up to mostWork crossings, which takes about 0.1 s. The search for the best explanation gets half.
	mostWork = 12_000_000
	// SpellGap parts two spells of a floor fault's harm.
	SpellGap = 700 * time.Millisecond
	// Loss must go on for more than longestBurst. A route change takes a few probes too.
	longestBurst = 60 * time.Millisecond
	// Loss of heavyFrom times the floor's also needs overPairs against a switch that picks pairs of hosts.
	heavyFrom, overPairs = 4, 11
	// It takes leastHarmed five-tuples. Where counters may be old, those must have as many senders and receivers.
	// The paths of leastConfirmed must have been traced again.
	leastHarmed, leastConfirmed = 3, 2
	// A row's counts are scaled down to mostCounted harmed trains, since many more say nothing about a fault that is not even.
	mostCounted = 10
	// unevenFrom is the odds, beyond those due by chance, at which the witnesses' losses differ too much for a fault on their link.
	unevenFrom = 3.5
	// So do those of one that lost nothing, where sureToLose trains were due.
	sureToLose = 8
	// FollowFrom is the odds from which one fault's traces may pick a link out of its ECMP group.
	FollowFrom = 7
	// ShownFrom is the sum, over faults, from which that holds for the fabric.
	ShownFrom = 2 * FollowFrom
	// A suspect is dropped at clearedAt.
	clearedAt = -8
)
