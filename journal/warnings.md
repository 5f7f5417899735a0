# Waiting for late probes, and not waiting to look

## Problem

A floor fault was named after 2.72 s at the median and 3.40 s at p99. A receiver waits 2.1 s before it calls a probe lost, since delay of
up to 2 s must never be loss. Only then did the leader start to collect the seven or so hits that convict a port, at 11 a second.
The two waits ran one after the other, although the receiver has the sender's word and the trace 100 ms after the loss.

## Options

Simulated at 4,000 hosts on a clean fabric, 2,000 faults each, at af64ad0. Every fault was named. The last column is `TestLateProbesAreNeverLoss`
with four seeds: twelve links in turn hold 0.03% or 2% of their probes for 0.3 or 1.95 s, under a background of 1e-5.

| | median | p99 | runs that called delay loss, of 16 |
|---|---|---|---|
| Wait 2.1 s, then collect (723624d) | 2.72 s | 3.40 s | 0 |
| Wait 0.2 s (`ledger.Grace` and `locate.reportLag` changed) | 0.82 s | 1.50 s | **11** |
| Warn at once; convict when one hit is confirmed (`leastConfirmed` 1, odds of e^7) | 2.21 s | 2.55 s | 0 |
| **Warn at once; convict when two are** | 2.30 s | 2.71 s | 0 |

The short wait is the fastest and is wrong: somebody is paged for loss on a link that lost nothing. No scheme can do better than 2 s plus the
first drop and still keep that promise, because a probe that will come after 1.99 s looks like a lost one until then.

One confirmation passed that test, since at 1e-5 the odds ask for three anyway. On a clean fabric it would let one stray loss, just before a link starts
to hold probes up, make a loss finding. I paid 0.16 s not to depend on that.

I also thought of publishing a `delay` finding at 0.8 s and turning it into `loss` later. It names the port sooner, but says something false for 1.5 s
about nearly every fault, and nobody drains a link in that time.

## Why warnings are soft state

An early *report* with a later recall needs one message, not two. But then the saved reports would state losses that nobody has vouched for, and a
confirmation would have to reach the leader anyway, as a watermark. As heartbeats, warnings leave the spool, the log and the store as they were. A lost
warning costs half a second, and a new leader needs none.

Their cost is one more heartbeat for each hit, at most two a second from an agent.

## What went wrong

- **More evidence made crowded fabrics worse**: 97.6% named on 24 hosts, against 98.9%, and four false blames in 4,000 (765b7b6). I had expected the opposite.
  [Overlapping faults](overlapping-faults.md) has the repair.
- **A finding crept on.** A fault that had ended kept claiming the warnings of later faults that crossed its link, as those were not yet convicted. Its rate fell, so it
  allowed longer gaps, and one finding swallowed six faults in ten minutes. A light fault now claims a hit only once it is reported.
- **The start of a heavy fault looked like a burst.** Its first 60 ms were confirmed and the rest still warnings, so it was set aside as congestion, piece by piece, and never named.
  A burst is now filed only when 600 ms after it have been reported too.
- **A loss finding counted a neighbour's late probes**: 160 hits for 27 lost. It now takes only the warnings that its trial gave it.
- **`first_loss` moved later** when the first hit's receiver was stopped before it could report. I let a lapsed warning keep its time.
- **A congestion burst confirmed late probes.** An independent check dropped packets for 40 ms and then reordered the next link by 1.9 s. Two hits of the one burst were the
  two confirmations, and a link that lost nothing was named, in 1 of 4 trials. I had thought only of a lone stray loss. Confirmations now count by separate moments, which costs 0.09 s at the median.
- **Keeping a lapsed warning's time** then put `first_loss` up to 270 ms early where reordering came before loss. It is kept only if its receiver is known to be in trouble.
- **Dropping warnings link by link**, where they had been lapsing, seemed finer than ignoring them all. I did not build it: the warnings that are left would all cross one sibling.

## Still open

Where a link both loses probes and holds others up, the first version of its finding counts late probes among its `pending` hits: up to 5.6 times the real loss in the lab. The counts are right 3 s later.
