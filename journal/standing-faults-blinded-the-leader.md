# Standing faults blinded the leader

## How it showed
An independent test at scale played 100 hosts with 20 standing faults of 0.3% against a real collector. None of 4 new floor faults was named, and the lag grew by a second every second.

## Causes
1. Tests starved the search. A step runs the tests first, one judgement takes over 100 ms, and the search then paused at once, since the step's 10 ms were spent. In a profile of 20 s, tests took 9.6 s and the search 0.65 s. An earlier reading had put the search first.
2. The search sought other places for every known fault at every weighing, on all of its hits.
3. Follow-ups on standing faults were three quarters of all hits.
4. A hit that either of two findings may have caused was drawn for anew at every weighing, so both were counted and published again.

## Fix
If tests use up a step while the weighing is late, the search runs alone.

The pool of losses is *crowded* once 8 placed faults have lasted, or once a weighing is late and hits gather at 8 spots. In a crowd:
- Each fault is sampled by itself, down to about 80 hits, so a new one keeps all of its own.
- Follow-ups at a busy spot are left out.
- Placed faults are fitted once. The others are examined within a budget, the newest first, and none is published unexamined.
- Tests wait while the search is over a second late.
- No finding closes while hits gather on its link.

## Tests
`TestAFloorFaultIsNamedBesideStandingFaults` and `TestALossySwitchIsNamedBesideStandingFaults` fail without the fix.
Nineteen virtual runs of seed 775627 had the same outcomes before it and with its first version.

## Cost
In a crowd, a standing finding does not count the hits of follow-ups, and trickles wait while the leader is short of time.
Beside 64 faulty links, a switch with partial loss is named only if its links stand out one by one.

## Attempts that failed
| attempt | result |
|---|---|
| Counting traced and untraced hits at the same spots | Hosts' links became the busiest spots, so no traced hit was left out |
| Scaling a fault's penalty by the mean weight of its hits | Untraced hits stand for 40 each and say next to nothing, so no link paid for itself. The weight now goes by how much each hit says |
| Fitting standing faults again beside a new one | Floor faults got rivals that came and went. This and cause 4 were fixed together, so the share of each is not known |
| No allowance for errors in the counts, to keep links from being merged into a switch | 122 verdicts still fell to 9. Links with many traced hits now give way only to a site whose traffic they nearly all carry |
| That rule alone, beside 120 faults | A fault "everywhere" took the hits, 80 findings ended, and 3 healthy places paged. From 64 faulty links on, no wider site is added for partial loss |

## Two bugs in the first fix
Both were found by reading it again.
- If all faults ended at once on a fabric without background loss, no further weighing came, and the last busy spots kept their findings open. The tests above now fail on that.
- Any link with 40 hits counted as busy, as a noisy spine's healthy ones are. A link must now lose twice the critical rate beyond the baseline. `TestALateWeighingTakesNoBackgroundForStandingFaults` passes with or without this, so it does not show the bug.

## Measured after the last change
These are all the runs. Each had a background of 1e-5 and shared four cores with its played agents.

| fleet | seed | standing faults named | floor faults named in 15 s | wrong places |
|---|---|---|---|---|
| 100 hosts, 20 at 0.3%, one real collector | 23474 | 20 | 3 of 3 | 0 |
| The same with three collectors and a failover | 4558 | 20 | 6 of 8. The two in the 11 s after the kill were missed | 0 |
| 300 hosts, 120 at 0.3%, one real collector, 110 s | 23474 | 6, and 70 further pages had shortlists | 0 of 6 | 0 |
| 4,000 simulated hosts, 40 from 0.03% to 1%, 22,000 hits/s | 23474 | 40 | 4 of 15. A run beside other work was cut short with none | No false page |
| The same with 12,000 hits/s, on a seed that had been run before | 5531 | 40 | 15 of 15 | No false page |

## Left open
- Beside 120 faults the leader held 4.4 GB and was 46 s behind after 110 s. Ten minutes with a failover were not run, nor were 200 faults on 4,000 hosts, or real agents.
- At 4,000 hosts the search is no longer the largest cost. In one profile, heartbeats and their surveys took 16.6 s of the locator's core, weighings 10.1 s and reports 4.7 s.
- A new leader reads the old reports before it knows of the crowd, follow-ups included. Its lag reached 13 s.
- Standing faults use up the hosts' traces. Where most hits are untraced, a floor fault is missed although the leader keeps up, so `DropsightBlind` does not page. `TestAFloorFaultIsNamedThoughMostHitsAreUntraced` is expected to fail.
- Agents still follow up named faults, and unrelated suspects are still weighed together. Neither was tried.
