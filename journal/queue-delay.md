# The sign of a full queue

## Problem

A congested port and a bad optic both drop a few probes of a train. A full queue also delays the survivors. The hosts share no clock, so a train's delay is taken against the pair's quickest train of the last second.
What should it be compared with?

## Options

`bench/queue.sh bin/dropsight off 6`, at 533f887: two hosts, a `tbf` queue, and four TCP streams. All probes cross the queue, as on a host's own link. The figures are the share of lossy trains that count as queued.

| cause | first survivor, over recent p90 (bb3daa1) | slowest survivor, over recent p90 | **slowest, over twice the quiet p90** |
|---|---|---|---|
| Silent, 0.1% | 19% | 13% | **0.5%** |
| 3.2 ms, TCP in bursts | 52% | 64% | 100% |
| 3.2 ms, steady TCP | 18% | 37% | 99% |
| 1 ms, in bursts | 36% | 43% | 98% |
| 1 ms, steady | 12% | 13% | 98% |
| 0.4 ms, in bursts | 32% | 47% | 95% |
| 0.4 ms, steady | 23% | 14% | 96% |

I expected the recent clean trains to be the right control, and in the lab's model of a queue they are: 87 to 100% against 10%. Real TCP keeps the queue nearly full, so the clean trains wait as long as the lossy ones.
My first threshold, four times the recent p90, would have found almost no congestion. Hits now carry the p90's lowest value of the last 30 to 60 minutes, and [a better control](congestion.md) than the recent one.

The quiet p90 of these software hosts is 350 µs, so shallower queues were not measured. A queue that never drains in an hour becomes the quiet level.

## Two biases

- Long probes are slower without any queue, and bit errors hit them most. Each doubling of length has its own p90.
- A follow-up keeps to one path, so compared with itself it shows no queue. It is compared with the pair's other trains.

## ECN

Probes are not ECN-capable. A switch marks such packets where it would drop others, so they would hide drops that ordinary traffic suffers. Marking only some trains would hide nothing, but was not built:
marks on one five-tuple say little about a loss on another.
