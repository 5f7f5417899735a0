# Where the time goes at full size

The main job is `scenarios/large/4000-agents.yaml`, on 64 virtual machines of 8 cores. Times count from when all agents were probing.

## Version 0.7.0

This is one independent run, played to its end. It was spoilt: one machine had up to 65% of its CPU time stolen,
and the lab dropped 83 million packets. The collapse began in its first seconds, and [another run](a-thousand-agents-in-parts.md) showed it with no drop at all.

| phase | limit, and how it was counted | half | 90% | last |
|---|---|---|---|---|
| Agents start probing, from their launch | | about 11 s | 16 to 21 s | 21 s |
| 113 standing faults of 0.03% or more are named | 100 of them by 8 s, by a plain fit of all links to this run's reports | 98 s | 451 s | 7 never |
| 300 floor faults are named | 0.9 s at p99, which is the time that the probes need to show such a fault | never | never | 4 were, after over 500 s |

| machines, until the events end | computing | kernel, mostly sending | on disk | stolen | idle |
|---|---|---|---|---|---|
| Agents' (the median of 60) | 25% | 32% | 1% | 8%, and up to 41% | 33% |
| The three leaders', each while it led | 26 to 31% | 21 to 23% | 1 to 2% | 2 to 21% | 29 to 46% |

Those shares include the lab's own work. The last were last because everything waited for the locator's one goroutine. A leader used under 3 of its 8 cores, and its lag grew by 0.8 s a second, to 681 s and 13.6 GB.

## With the patch that counts and fits

These are three runs of [the patch](a-leader-for-four-thousand-agents.md) as it grew. Each was stopped once it could not pass, so none has a score, and the findings were counted but not checked against the truth.
The machines' shares of time were not kept.

| seed | open findings of loss, where 113 or 114 must page | reports wait | hits are undecided for | stopped at |
|---|---|---|---|---|
| 14117 | 110 after 40 s | | 90 s, and rising | 170 s |
| 794 | 109 after 30 s | 8 to 13 s | 30 to 47 s, and 148 s after a failover | 390 s |
| 17389 | 84 after 26 s and 122 after 36 s, counted from the agents' launch | 9 to 16 s | 30 to 42 s | 150 s |

In the last of those the leader held 4.1 GB and used 2.5 cores. Four of its profiles, of 10 s each, show where the locator's goroutine spent its time.

| work | share of the time | what it handled in a second |
|---|---|---|
| Taking in hits, tallies and warnings | 19% | 63,000 losses, 2,000 delays, 2,000 warnings |
| Taking in surveys | 11% | A third of 5,000 in heartbeats, and up to 7,000 in reports |
| The census, the ledger's review and the baseline | 15% | |
| The search | 25% | |
| The veto, and publishing | 12% | |
| Coverage and heartbeats | 3% | |
| Not computing: commits, and other cores' parts | 15% | |

A core of those machines is about half as fast as one of the machine on which the patch was written.

## What stands in the way

- **One goroutine does all of that,** and it is bound by memory. No function has over 5% of its own. A leader that is behind runs no tests, so it places a floor fault only if the search gets to it in time.
- **Surveys, the search for delay and the veto** were cut after that run. Its tape then plays at half speed with reports waiting under 3 s, but hits stay undecided for 3 to 22 s. No real run has checked that.
- **The search has no share for the past.** One weighing of a few late hits costs as much as one of the present.
- **Larger and noisier fleets are not near.** With a background of 1e-4 the patch placed 3 of 100 floor faults, and with 8,000 hosts none. 16,000 hosts were not tried.
