# A total loss took another's trains

**Found by** a review of 480 random runs: 4 unreported faults, and 4 reboots or dead cables that paged because they seemed to last over 5.5 s.

An outage that an inquiry has measured takes every whole train that may have crossed it during its time. Lost trains have no traces, so "may have" is most of them, and all depends on that time. Replays showed three ways for it to be too long:

| cause | fix |
|---|---|
| It goes back as far as whole trains follow each other closely, whoever lost them. One cable went back 9 s, over two other faults | It stops where two traces last got across its place |
| A dead switch went on while one in seven of its watched five-tuples was lost. Routes had moved those into a second dead switch | It is over once most arrive, if another outage may have the rest. If it is still dead, the next inquiry finds it again, as for links |
| Unanswered visits that began during it and went on for seconds after stretched its finding to their end | An outage that is over takes no merged trains that outlast it by 0.5 s |

The second and third are inferred from the findings' times; no log showed the hits change hands. The review's guess, that the outage should weigh how likely a train was to cross it, was not tried.

**Not chosen:** grading a reboot only by the trains that no other outage could have taken. Two silent dead switches would then page for neither.

**Tests.** `TestAnOutageGoesBackNoFurtherThanItsPlaceWasAlive` and `TestADeadSwitchEndsWhenRoutesLeaveItForAnother`; the third has none. Three of the runs that had paged were played in three timings each.
None of the nine paged for the same event, and two paged for a flapping cable beside it. The old build was not played in those timings, so that is weak evidence.

## What is left

- A switch that picks pairs of hosts, or any outage with rivals, still goes back over an earlier fault, since traces cross it anyway.
- `hard/three-total-losses` placed all in 5 of 7 timings, against 6 of 7 before. In the failure that was read, the inquiry had the dead cable but doubted it, and the search's verdicts on it were overruled by the other two outages.
