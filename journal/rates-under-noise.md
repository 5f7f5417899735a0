# Rates, follow-ups and the threshold on a noisy fabric

## The problem

The first release raised its target with the background, to 62,000, 98,000 and 165,000 probes/s per port at 1e-5, 3e-5 and 1e-4, and still named only 95% and 51% of floor
faults at the last two. A throwaway model said that follow-ups would halve the rate needed. This is what the real locator did.

## With and without follow-ups

Floor faults in the simulation, 2.5 to 5 a second in each fleet of 4,000 hosts. Probes/s include follow-ups. "Uneven" is σ 1.15.

| background | target, follow-up | probes/s per port | named | p50 | p99 | wrong |
|---|---|---|---|---|---|---|
| 0 | 36,000, none | 36,900 | 2,400 of 2,400 | 2.41 s | 2.85 s | none |
| 1e-6, uneven | 36,000, none | 36,900 | 1,600 of 1,600 | 2.44 s | 2.94 s | none |
| 1e-5 | 36,000, 4,000 | 38,500 | 1,200 of 1,200 | 2.49 s | 3.05 s | none |
| 1e-5, uneven | 36,000, 4,000 | 38,500 | 3,199 of 3,200 | 2.47 s | 3.01 s | none |
| 1e-5, uneven, all trouble | 36,000, 4,000 | 39,200 | 797 of 797 | 2.67 s | 3.68 s | 2 false blames, 1 burst paged |
| 3e-5 | 44,000, 4,000 | 50,500 | 800 of 800 | 2.61 s | 3.16 s | none |
| 3e-5, uneven | 44,000, 4,000 | 50,700 | 799 of 800 | 2.62 s | 3.25 s | 3 false blames at start-up |
| 1e-4, uneven | 80,000, 2,000 | 92,200 | 240 of 240 | 3.89 s | 5.97 s | 1 false blame at start-up, 17 overgraded |

Those are the shipped values. The others tried:

| background | target, follow-up | probes/s per port | named | p99 |
|---|---|---|---|---|
| 1e-5, uneven | 36,000, none | 36,900 | 1,192 of 1,200 | 3.25 s |
| 3e-5, uneven | 52,000, none | 53,300 | 795 of 800 | 3.60 s |
| 1e-4, uneven | 66,000, 2,000 | 78,300 | 238 of 240 | 7.07 s |
| 1e-4, uneven, 342 hosts | 80,000, 2,000 | 93,700 | 440 of 440 | 3.5 and 3.7 s |
| the same | 66,000, 2,000 | 79,200 | 199 of 200 | 4.15 s |
| the same | 92,000, none | 94,300 | 200 of 200 | 3.72 s |

The goal at 1e-4 was 80,000 with follow-ups. That missed 3 of 440, and a miss costs more than probes do, so the target is higher. There, follow-ups showed no gain over
the same traffic in the rotation. None of these samples is large enough to show 99.9%, except those up to 1e-5. The wait at 1e-4 is mostly the locator's rest between
weighings of 200,000 hits. The false blames at start-up led to a rule that names no trickle in a noisy fleet's first 12 s; the rows were not run again.

Follow-ups are nearly free at 1e-5, where they add 4%, and they turn the faults with ten or so hits from misses into findings. On a clean fabric ten hits are enough anyway,
and follow-ups only multiply a heavy fault's reports, so there are none under 1.5e-6. A follow-up has 4,000 probes, which a floor fault harms 1.2 times on average. At 1e-4 it has 2,000, or the background alone would use up the senders' budget.

**Wrong guess: more evidence cannot hurt.** At 3e-5 the first runs missed 26 of 1,600 with follow-ups and 5 of 800 without. The misses looked at were on spine links, and had 2,000 hits each.
Thousands of senders followed up on one link, which multiplied its traffic five times, and the cap on an instant's score allowed only for the rotation's.

## The threshold

Findings on an even background of 1e-5 with no fault, before trickles were asked for more:

| threshold | 342 hosts | per hour | 4,000 hosts, in 464 s | per hour |
|---|---|---|---|---|
| 12 | 15 in 1,272 s | 42 | 39 | 300 |
| 14 | 15 in 7,344 s | 7.4 | | |
| 15 | | | 1 | 8 |
| 16 | 3 in 7,344 s | 1.5 | | |
| 18 | 1 in 6,072 s | 0.6 | 0 | |
| 19 | 0 in 1,272 s | | | |

The rate falls by about e^0.8 for each point, where the arithmetic of odds says e^1. With seven times the small fleet's rate, the threshold of 25 gives about six a month
at 4,000 hosts. Raising it would cost floor faults. But 73 of those 74 findings were warnings, and a real trickle goes on, so a trickle now needs 29.
That gives about 0.3 a month. It is an extrapolation over eleven points from few events, and holds only for random loss: congestion and route changes are the larger risk.

## Bandwidth while hosts are absent

Three canaries used to send 153 Mbit/s each, to fill the uplinks of absent neighbours. One cap for all hosts could not stop that, since a full rack of two needs it.
So the planner also plans the full fleet, and caps each host at a quarter more than it sends there. That doubles the time to plan while hosts are absent.
