# A named link kept its sibling's hits

**Found** by `dropsight-virtual --pairs 200 random --seed 312991790 --first 1 --runs 1`. An uplink lost 60% for 2 s, 75,666 probes in all, beside a sibling that lost 30%. It got no finding.

**Cause.** The search found both. The second verdict had the whole ECMP group as a rival, so its list had the named sibling. A list does not take hits from a link that is named, and is dropped if that link has most of them.
It had, because few were traced, and the first fault had been given those before the second had a verdict. Each dropped verdict gave it more.

**Fix.** If a link's hits were traced round a finding at four moments, and that finding has a verdict of its own in the same weighing, its links are left out of the list. The veto then judges the new finding like any other.

**Test.** `TestANamedLinkHidesNoFaultThatIsTracedRoundIt`. With only this change, the same run lists the fault with its twin.

**Failed attempts.** In run 114 of seed 189473357, a dead switch's outage took the hits of a link that had been dropping a tenth of its five-tuples since 1.7 s earlier.
Bounding the outage's start by traces across each of its rivals changed nothing, and was taken out again. In run 54, a floor fault beside a switch that picks pairs is dropped by the rule above, and still is.
