# Faults that overlap in place and time

## Problem

With four floor faults at a time on a small fabric, about 1% were missed or shortlisted, and one in 4,000 gave a false blame. [Warnings](warnings.md) made it worse.
Logs of the trials showed one pattern. The first fault to be convicted took every hit that crossed it, and kept them. A neighbour was left with too few, became
a shortlist, and that shortlist took the next fault's hits. Before warnings, a fault was undecided for its first 0.6 s; with them, for all of its 2 s.

## Steps

`lab simulate --fleets 8 --faults 4000`, a new fault every 500 ms, on the topologies of `ten-at-once` (24 hosts) and `main-job` (64). Each row adds to the one above.
The last column adds the false blames and the findings that never listed a faulty link, on both fabrics.

| | named, 24 hosts | 64 hosts | p99, 64 hosts | false findings in 8,000 |
|---|---|---|---|---|
| 723624d | 98.88% | 99.42% | 4.72 s | 2 |
| Warnings (765b7b6) | 97.62% | 98.67% | never | 10 |
| A shortlist waits 7 s, until its neighbours are decided | 98.12% | 99.02% | 7.81 s | 6 |
| Each fault in a trial has its own start and end | 98.32% | 99.50% | 3.05 s | 4 |
| A verdict may take hits from a neighbour's finding; a closed finding reopens only if its link explains the hits | 99.60% | 99.72% | 2.88 s | 3 |
| Known faults get their own start and end too | 99.85% | 99.80% | 2.86 s | 3 |
| Rival accounts must avoid the leader's twins, and start from each close rival; no creeping (4351fc2) | 99.88% | 99.90% | 2.98 s | 0 |

With 12,000 faults on each fabric, the last row had no false finding in 24,000; another seed had one in 16,000. A wait of 4.5 s did as well as 7 s
(99.84% and 99.79%, against 99.85% and 99.83%, on 8,000 each), and is what ships.

I guessed that time was the missing ingredient. It helped least on the fabric that needed most; giving hits back helped most.

## The false findings were the search's, not the margin's

All five were two links into a switch passing for two links out of it, or the reverse. The best account without the leader was looked for greedily.
In three cases it found the leader's twin, which ties by definition and hid every other account. In the others it missed the swap in one trial out of several, and that
trial convicted. Raising the margin would have bought nothing.

## Time is dangerous without traces

On a heavy fault with a flapping route, the timed trial blamed a healthy link in 4 of the reroute test's runs. Most hits were untraced, so a few traces taken after a flap
could win a whole second of them for the sibling. Trials are now timed only if three quarters of their hits have a known path.

## What is left

A fault with six hits to itself, all from one of two racks, is 25 times likelier on that rack's uplink than on the next link. That is a shortlist, and no method
that sees only these hits can do better. It is why `main-job` and `ten-at-once`, which allow no miss, still fail in some runs.

`first_loss` did not improve: 94% within 50 ms on 24 hosts, and 98% on 64. A probe that crossed two faulty links of equal rate is an even bet.

## A heavy port of a faint switch

A switch that loses 0.2% harms a fifth of its trains, so by counts of trains it accounted for one of its ports that lost 60%. It also took that port's hits in later weighings, and the port's finding was withdrawn.
A switch now has no claim to a hit that lost four probes or more, and eight times its own rate. Of three replayed runs, the port was then placed in one, and went from unreported to a shortlist in two.

A dead uplink of a pod's only ToR is still listed with all of the next switch's uplinks. That switch's silence would tell them apart, but only 6 of 91 lost five-tuples had asked it, so I did not keep that rule.
