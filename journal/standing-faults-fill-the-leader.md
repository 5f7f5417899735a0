# A few standing faults filled the leader's core

**Found by** an independent test in the real lab. One uplink lost 25% and two lost 0.3%, for minutes, with the leader short of CPU. New floor faults took up to 29 s, and the standing ones were saved as closed 27 times.

## Cause

A profile of the same faults in virtual time, 90 hosts for about a minute, showed two:

| work | CPU | why |
|---|---|---|
| The search | 34 s | Each weighing began from no faults, so all hits were unexplained and every site on their paths was fitted to thousands of them. It then tried to replace each named fault |
| Counting | 11 s | A finding sorted and counted all of its hits, up to 70 s of them, at every step that brought one more |

The report named only the first. The second grows for 70 s, which is why a short test does not show it.

## Fix

- A fault whose place has stood for 8 s, and that has 200 hits or more over most of the evidence, is put into the search first, and no replacement is sought for it. Its hits stay in the evidence,
  so a fault in series still shows against them, and a switch that explains them better still takes over. Leaving them out would have been cheaper, and would hide such faults.
- A finding keeps a count of its hits that are over 8 s old, and counts only the later ones again, unless an old one changes.

Weighings are paced by their work. In the same virtual run they went from 20 in 10 s to 95, for less CPU in all.

## Tests

The original case needs 6 cores. It was run at half of the size, on 3 cores and 38 hosts, once with each build:

| | seconds to place six floor faults | standing faults saved as closed |
|---|---|---|
| Before | 25.6, never, never, never, 30.5, 34.5 | 28 times |
| After | 4.4, 5.2, 5.1, 4.9, 6.4, 7.4 | never |

`TestNoOtherPlaceIsSoughtForALastingFault`, `TestALastingFaultHidesNoNewOne`, `TestALastingFaultsNewHitsOnlyAddToItsCount` and `TestACountFollowsHitsOfAnyAgeThatComeGoAndChange`.

## Cost

In simulation, a second fault beside a standing one was tried in 16 ways. With the leader's tests all 16 were named. With the search alone 9 were, against 10 without this change: a floor fault on the standing one's sibling was only listed.

In one timing, `ports/queue-or-fault` gives a wrong list of congestion with this change, and none without. In 15 others it passed 15 times with it, and 14 without.
The list came from the minute's faint hits, with a score of 27 where 25 is needed, so the change seems only to have moved the weighings.
