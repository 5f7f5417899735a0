# Saving 50,000 reports a second

## Problem
The goal is 50,000 reports/s from 4,000 agents, with 99% acknowledged in 100 ms. `dropsight lab load` plays that fleet: ten agents make half of the reports,
and each report is a traced loss on a random path, which is the locator's worst case. Latency counts from a report's making, not from its sending.
Everything here ran on 8 cores of one machine, generator included, one run of 10 to 15 s each.

## What an acknowledgement waits for
Only the log on a majority. Repeats are dropped later, as the log is applied, and reads wait for that. The locator reads from the store, on its own goroutine.

## Batches
At 25,000 reports/s:

| | Leader CPU | Follower CPU | p50 | p99 |
|---|---|---|---|---|
| Two batches in flight, each applied at once (b4075f1) | 3.2 cores | 0.49 | 25 ms | 158 ms |
| One in flight | 3.1 | 0.48 | 23 ms | 144 ms |
| Two, at most every 10 ms each; applying rests up to 40 ms | 3.0 | 0.39 | 17 ms | 125 ms |
| **One, at most every 10 ms; applying rests** | 3.0 | 0.33 | 16 ms | 113 ms |

The tails are within the noise: the first row gave a p99 of 369 ms on another run, and the middle rows had one connection per agent. The followers' CPU was steady.
I expected the disk to be the limit, and pipelining to matter. Neither held. Pacing helps because each transaction rewrites the id ranges of thousands of agents.

## The collapse
Some runs of every variant, the first of all among them, fell to a p50 of 4 to 17 s while the leader was half idle. The profiles showed *followers* busy with TLS handshakes.
Once an upload took 350 ms, 4,000 agents suspected the leader, dialled both followers and polled them every 60 ms, which slowed everything further.

- Letting handshakes use only some of the processors, with other collectors' going first, did not cure it. It stays, so that they cannot starve Raft.
- A follower now holds a request while its leader is in doubt, and answers when the election ends. A referral therefore means that the leader lives,
  and the client stops polling (c8f3f28, d9bdaf0). The setting that had collapsed twice out of two then did not, nor did any later run without a failover.
- A heartbeat that met an open upload dialled a second connection. With one per agent (4cadea1), p99 at 50,000/s went from 326 to 221 ms.

## Where that left it
All 50,000 a second were saved, with p50 45 ms and p99 221 ms, which misses the goal. [storm-latency.md](storm-latency.md) goes on from here.
The leader uses 3.4 of its 4 cores, because the quiet agents send each report alone:
24,000 requests a second. In its profile HTTP and TLS take 27%, the locator 18%, decoding and encoding uploads 15%, and the disks 11%. Garbage collection,
which overlaps those, is 16%, and comes in bursts. With 1,000 agents, p99 was 93 ms.

`GOGC=300` halved p50, left p99, and cost 1 GB. Keeping the uploaded bytes instead of encoding them again would save 3%. The lever that is left is fewer requests.

## A new leader's locator
It first read the last 90 s of reports again. With leaders changing every second or two, no term got to the present, and the history check saw a finding come 20 s late.
The store now marks how far reports have been weighed, and only 25,000 of those are read again (214004a). The slowest finding in that check then took 7 s.

## Rounds of commands
A light load was the dear one. At 220 reports/s nearly every report had a Raft round to itself, with a sync on each node, and five collectors took 3 cores from the lab's agents.
The leader now gathers commands, and starts a round only some time after the last. Three collectors on one machine, one run of 25 s each:

| Between rounds | CPU of all three at 220 reports/s | p99 there | p99 at 8,000 reports/s from 2,000 agents |
|---|---|---|---|
| Nothing | 1.35 cores | 19 ms | 43 ms (version 0.1.0) |
| 20 ms, checked on Raft's 10 ms tick (b06913a) | 0.83 | 86 ms | 107 ms |
| **15 ms, on a timer** | 1.05 | 44 ms | 71 ms |

A report waits for its node's previous batch as well as its own round, which I had not counted on. The cheapest row broke the goal of 100 ms.
Letting followers apply only every 100 ms was tried and dropped: they check agents' credentials against their own copy of the store, and a test caught it stale.

## The agents' own HTTP server
It saved 4 to 7%, and is gone. At 8,000 reports/s a follower took 1.07 cores with it in version 0.1.0, and 1.07 to 1.11 now, with every field checked against its limit.
Two thirds of that is TLS, HTTP and system calls, about 120 µs a request whatever it holds. So agents on a noisy fabric now send 1.5 reports a second instead of 4.

## Readers that stall
600 readers that asked for 10,000 findings and stopped took a node past 3 GiB. Smaller pages would have cut short the lists of clients that take a short page for the last.
A deadline alone bounds time, not memory. So four replies are built at once, 128 MiB may wait, and a reader that has stalled for a second loses its place to a new one. The same readers now peak at 730 MB.
