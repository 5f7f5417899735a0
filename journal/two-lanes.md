# Testing while the locator weighs

A test has to begin within a tenth of a second of the first warning. On a large noisy fleet, one weighing of the evidence took
up to 3.3 s, and warnings and results waited behind it.

The figures are from `lab simulate --charge` with 4,000 hosts, an uneven background loss of 1 in 100,000 and a floor fault every 200 ms.

| | named after, median | 99th percentile | longest call |
|---|---|---|---|
| the locator's time not charged | 0.74 s | 1.74 s | |
| one lane | 2.8 s | 8.0 s | 3.3 s |
| two lanes (50 faults) | 0.87 s | 1.85 s | 0.12 s |

## Options

- **A goroutine for each, with locks.** The loop reads the fabric, the meter and the findings, which is nearly all there is.
  A run would also no longer follow from its inputs.
- **A faster search.** It would move the limit to a larger fleet, and no more.
- **A search that pauses, and takes every input meanwhile.** The meter would then count traffic whose hits the search lacks,
  and every link would look healthier than it is.
- **A search that pauses, while its inputs wait** (chosen). It is a coroutine, so only one lane runs at a time.
  Warnings and the results of tests are taken at once. Tallies, reports and changes of the roster wait in order.

The search asks the meter for a load at every turn, so the pause is in a wrapper of the meter, and the search knows nothing of it.

## What it costs

Only what a test has named is published during a weighing. The grade comes from the slow lane, so in the run above
a page took 3.2 s at the median and 7.7 s at the 99th percentile. The locator used 89% of a core.

A leader that is catching up does not pause. It has no tests to attend to, and would be handed its whole backlog meanwhile.

## Falling behind

A leader that cannot keep up drops the fast lane, and orders no tests. That was for a minute at a time, and one slow moment was enough.
Once the locator had grown to 73% of a core, most of 18 simulated noisy fleets fell into it: the median went from 0.8 s to 2.5 s, with tests at 0.12% of the probes.
No small lab shows this, since its time is not charged. Spells now begin at 0.25 s and double while they keep coming, and the same seeds gave 0.7 s.
