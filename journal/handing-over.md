# What one leader leaves the next

## Problem

The history check found one fault with two findings, and once two links' flips in one. Each run takes three minutes and fails seldom.
So its traffic was played straight into the locator: 24 faults of 30 hits, with leaders that fail at random, every 3 or 10 s on average,
and are missed for up to 12 s. One such series takes a second (`TestOneFindingForEachFaultWheneverTheLeaderChanges`). It is stricter than the check:
each fault must have one finding ever, named, critical, and with all 30 hits.

| leader fails every | series that failed, of 600 | with the cures below |
|---|---|---|
| never | 4 | 1 |
| 10 s | 70 | 2 |
| 3 s | 145 | 1 |

Those four are wrong counts: one seed, three times, in which 3 hits crossed two faulty links a second apart, and once 29 hits of 30.

## Causes

A new leader had the public findings and the last reports, and worked out the rest again.

| cause | cure |
|---|---|
| It guessed from a replayed hit's path which finding had counted it | Each version is saved with a checkpoint that lists its hits, at about 4 bytes each, with its place and estimate |
| To make that guess exact for flips, all waiting flips were published whenever any flip finding was. Half-arrived evidence became a finding with only a path, and the verdict then opened a second | Nothing is forced out. A path finding waits 5 s, and the verdict on any of its flips carries it on |
| It weighed the replay at once, with only the tallies of hosts that had reported harm, and never again. A 30% fault got no finding, as "more trains were harmed than crossed the link" | It waits for 98% of the agents, or 2 s without a new one, or 5 s, and weighs everything again 2 s later |
| It took drained links to be in use: 8 of 40 floor faults beside a drain ended as shortlists, and none without the failover | Weights, baselines and the last 1,024 surveys are saved, at up to 32 KB/s |
| A leader that lasted a second moved the mark of what had been weighed | The mark stays where it was for a term's first 15 s |

## Options not taken

- **Save the whole locator.** The pool can hold 350,000 hits that the store has anyway, and every field would become a stored format.
- **Wait for only two thirds of the agents.** The wait costs time where leaders last a second: the slowest fault of a 200-fault history check took 10 to 12 s, against 4.9 s before.
  But 2 of 260 series then went wrong, and 3 of 16 runs with weak flips blamed a healthy place.
- **Save the tallies.** Heartbeats repeat two minutes of them. With half of the agents restarted during the failover, 40 of 40 floor faults were still named.
- **Save what surveys teach** (mute switches, gateways, whether paths are stable) field by field. Feeding the surveys themselves to the new leader needs no format for any of it.

## What went wrong

- Saved once a minute while nothing was harmed, a young fleet's checkpoint had too few surveys to show a mute switch: 4 of 40. The gap now grows with the fleet's age.
- Weights must be taken over after the replay. A replayed trace from before a drain puts the link back in use.
- Saving more often moved the mark past waiting flips, which the fallback locator without a topology then skipped.
- Flips were lodged one by one, each counting its finding again. A backlog of 34,000 held the leader up for 9 s.

## Queries that timed out after a cold start

Five collectors were "not all well" for 30 s, though uploads took 60 ms. The history showed every query at the 4 s timeout. Four replies are built at once, and each
kept its place while it waited for a round of Raft and the state file. On a busy machine that let about 60 queries a second through, of 100, and the queue never drained.
A query now waits for the quorum first, once, and then takes its turn. The cold start had nothing to do with it.
The collapse did not come back on two cores, with the old code or the new. The same 43 faults took 73 s before and 54 s after, in one run each.

## Hosts that have not told of their traffic

- Version 0.1.0 spools no tallies. A hit outside its receiver's tallies is no evidence, so a spool that came after the upgrade got a shortlist, or nothing if the heartbeat came first.
  Its hits now vouch for their own two hosts, and a sender whose spool has emptied counts as a listener. Hosts in no hit still count for nothing, so a faint fault can keep its switch as a rival.
- Peers report the losses of a sender that is cut off, but its traffic did not count, which also raised the measured background by about 40%. Peers that go on hearing it now vouch for it.
  On a fabric without background loss nothing shows that its other uplinks are in use, and a fault on one stays a shortlist until it is back.

## A storm's backlog

- Hits are weighed a few seconds at a time, by when they begin. Merged hits were spread past the end of that time, where the sample had one receiver only, and its link was blamed.
- The sum over a minute of faint hits took the part of a storm that had yet to have its turn.
- The two ends of a backlog each opened a shortlist. One was named, and the other kept a few hits for ever, in 8 of 16 simulated runs.

## Limits

- Two history checks that shared 4 cores found 16 of 164 faults late, up to 24.6 s; on 8 cores of their own, none. The wait for the agents is the suspect, since leaders there last about 3 s. That is not shown.
- A finding with over 50,000 hits in 100 s is not listed, and neither is one of version 0.1.0. Their hits are still known by their paths.
- Above about 400 reports/s, a finding with over 1,000 recent hits can lose the hits that it had yet to publish.
