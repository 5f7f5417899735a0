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
| 4,000 | 26 s | not chosen: pairs and paths together would need more probes |

These are the planner's figures.

## Choice

The tick is 20 ms. The planner takes trains of 128 wherever every pair and path is still covered without more probes, and shorter ones otherwise.
A fault that hits only a few five-tuples meets half as many trains at 128; I accepted that for a third less CPU.
