# The tail of acknowledgements in a storm

## Problem
After [batching.md](batching.md), 50,000 reports/s from 4,000 agents were all saved, but far from a p99 of 100 ms. The leader's profile was flat.
The same load was now run on three 4-core collector VMs and four 8-core generators, joined by tunnels. The generator and the agents' pace are unchanged.
Each row is one run of 12 to 15 s, with the worst generator's figures. Runs of like settings differed by about 5%, and more while the VMs' memory was fresh.

## What was tried

| | p50 | p99 | Uploads/s | Follower's CPU, in cores | Kept |
|---|---|---|---|---|---|
| Before | 310 ms | 630 ms | 16,200 | 0.6 to 0.8 | |
| A: save the CBOR as it came (48b726b), one write for consecutive ids (97ff476), `GOGC=300` | 289 ms | 604 ms | 16,500 | 0.6 | yes |
| A at `GOGC=100`, agents' own request loop (13f8429), compressed batches (b022211) | 214 ms | 457 ms | 18,800 | 0.4 | yes |
| **B: the same at `GOGC=300` (44d4e89)** | **140 ms** | **365 ms** | 21,300 | 0.4 | yes |
| B, a batch every 25 ms instead of 10 | 139 ms | 366 ms | 21,400 | 0.4 | no |
| B, stacks never shrunk | 141 ms | 369 ms | 21,300 | 0.4 | no |
| B, decoding on two standing goroutines | 127 ms | 343 ms | 22,000 | 0.4 | no: too near the noise for another queue |
| B, `GOMAXPROCS=3` | 186 ms | 472 ms | 19,600 | 0.4 | no |
| B, no garbage collection | 370 ms | 946 ms | 15,000 | 1.1 | no |
| B without compression, `GOGC=400`, on fresh VMs | 269 ms | 700 ms | 17,000 | 1.0 | no |
| B without compression or a locator, `GOGC=400` | 135 ms | 345 ms | 21,600 | 0.7 | no |
| B without a locator, `GOGC=100` | 173 ms | 393 ms | 20,400 | 0.4 | no |
| B without a locator, `GOMAXPROCS=3` | 60 ms | 282 ms | 23,600 | 0.5 | no |

The rejected rows were settings or edits of a few lines, and were not committed. The request loop and compression were not measured apart on equal terms.

- **Requests.** net/http starts a goroutine for each request, to notice a caller that leaves. That took 4 to 7% of the leader. Agents now choose, by ALPN, a loop around
  `http.ReadRequest` with the same routes. A framed stream would save the parsing too, 4%, but needs a second failover path in the client, so it was not built.
- **Copies.** A batch is copied about ten times on its way to the nodes' files, and `memmove` was 15% of the leader and a third of a follower.
  Snappy shrinks it to about a fifth. On the leader, `memmove` fell to 3%.
- **Memory.** With `GOGC=100`, a collection came every 0.3 s and took 60 ms, much of it in assists by the handlers. At 300 it comes every 1.3 s and takes 100 ms.

## Wrong guesses
- That the locator was in the way. It takes up to a core, but with none at all the tail is still 282 ms or more. So it was not throttled, which would delay findings.
- That less collection is always better. With none, followers too were nearly three times as busy, most likely because these VMs are slow to hand out a new page.
- That one machine would show the gains. With the generator and the followers on four shared cores, p99 lay between 172 and 562 ms over six runs, with no clear relation to the build.

## A hang found on the way
After 12 s of this load, one step of the locator ran for over 100 s, and the node ignored SIGTERM meanwhile. It compared each of 187,000 hits with every other.
That is now a sort and a search.

## Where that left it
**The goal was still missed,** until [followers took the agents](sharing-the-agents.md). Over 30 s, as the locator's heap fills, p50 is 177 ms and p99 455 ms. The leader's machine is full: the collector has 2.2 cores, the tunnels and
the rest of the VM 1.0, and the host takes 0.2. As it slows, uploads merge, so the rate holds and the latency gives. With 8 cores p50 is 31 ms, but p99 still 220 ms,
which points at the collections. Marking would need less to do: fewer goroutine stacks, and fewer pointers in the locator's 300,000 hits.

When 19,200 agents of a 40,000-host topology connect at 4,000 a second, the leader changes two or three times, before these changes and after.
No heartbeat failed, but some took 4 to 8 s. Each agent is sent the whole roster, which may crowd out Raft's messages; that was not proven.
