# Train length and tick

## Problem

An agent pays by the train and by the wake-up, not by the probe. Longer trains and ticks are cheaper, but sample fewer
five-tuples and fewer moments. That should hurt on bursty faults and on coverage.

## Options

All four are settings of the same code (`tick_ms` and `train` in a scenario). Bursty faults: 120 of them on 96 agents, six at a time, each dropping 0.6% for
about 5 ms in every 100 ms, for 2 s. That is 0.03% on average. One run each, at commit 4cadea1. The counts have a standard error of about 4.

| tick | train | CPU, 216 agents, no faults | trains hit | bursty faults named | of the 40 on host links |
|---|---|---|---|---|---|
| 20 ms | 64 | 1.24% | 2,490 | 104 | 31 |
| 40 ms | 64 | 0.99% | 2,535 | 96 | 23 |
| 20 ms | 128 (kept) | 0.84% | 2,131 | 103 | 31 |
| 40 ms | 128 | 0.71% | 2,016 | 90 | 25 |

I guessed that wake-ups were most of the cost, and that the tick was the thing to lengthen. Halving the trains saves twice as much as halving the ticks.

A longer tick is also the one that costs findings. A switch port sees many senders, each with its own phase, so their tick does not matter. A host's uplink sees one sender,
and at 40 ms a 2 s fault meets it at only 50 moments.

Longer trains lose 14% of the trains hit, as more losses fall into the same train. With an earlier locator that cost findings too: 82 named against 96.

## Coverage

| fleet | trains of 64: every path in | trains of 128 |
|---|---|---|
| 100 | 0.7 s | 1.4 s |
| 1,000 | 5 s | 10 s |
| 4,000 | 26 s | 49 s |

These are the planner's figures.

## Choice

The tick is 20 ms. The planner takes trains of 128 wherever every pair and path is still covered without more probes, and shorter ones otherwise.
A fault that hits only a few five-tuples meets half as many trains at 128; I accepted that for a third less CPU.

## At 4,000 hosts

There the planner first kept trains of 64, and I wrote that 128 would need more probes. That was wrong. It tried only 64 and 128, trains before visits,
and let coverage tie down no more than 60% of a host's rate. It now takes the train and visit with the fewest sends, within a share of the rate:

| share | sends/s | every pair in | every path in | probes/s |
|---|---|---|---|---|
| 0.6, trains of 64 or 128 only | 741 | 27 s | 26 s | 36,180 |
| 0.6 | 623 | 26 s | 34 s | 36,180 |
| 0.8 | 450 | 37 s | 44 s | 36,180 |
| **0.9** | 395 | 43 s | 50 s | 36,180 |

The rate did not move. In simulation a minute still missed none of 2,073,312 paths and no pair. Floor faults were named as before: 4,000 of 4,000 on a clean fabric with either
plan (p99 3.44 s against 3.46), and 2,996 against 2,998 of 3,000 at a background of 1e-5.

**What broke.** With racks of 1 to 40 hosts, paths then took 89 s. A one-host rack receives at its cap, so longer trains towards it are fewer trains.
Lowering the share until that stopped gave 1,085 sends, more than before (883), since it shortened visits too. Lowering the longest train instead gives 768.

**Visits stop at 6, not 8.** At 1,000 hosts the new share allowed 8, for 4% fewer sends. But a host's downlink would then get its probes in 76 lumps in 2 s,
whose number scatters by about 12%. By a rough calculation that doubles the floor faults with too few hits there, against the visits of 5 that it had.
