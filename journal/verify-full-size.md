# `verify` passed a link that lost full-size packets

**Found** with real agents: it exited 0 for a link that lost 0.1% of packets over 1,400 bytes.

**Cause.** One routine probe in 58 fills an MTU of 1,500. That fault thus takes about 2e-5 of the mix, and `clean` asked only for under 1e-4. The long and medium bands, and the classes, dilute a fault in the same way.

## The rule
A fault that should take 4.6 probes takes none once in 100 tests, and no loss gives a bound of 3 probes. So a bound under 0.03% × 3 / 4.6 rules out the floor. `clean` needs that bound for each band of lengths in each class.
The test looks after every round, and each look is another chance to miss. So no band is passed on fewer than 20,000 probes of each class, of which the floor takes six: the first look then misses 1 time in 400, and later ones less.
Two million routine probes of one class without a loss give the bound for every band at an MTU of 1,500, and such a test is no longer than before.

## What was tried

| Design | Result |
|---|---|
| More routine probes | Not built. By calculation it takes 3.3 times the bytes of sending each rare band by itself. It is what is done for agents of 0.6.0, which know only the full-size band |
| Counting by size at the receiver | Not built. It needs new agents, and sends no more |
| One full-size burst of up to 45 s, at the bytes a second of the burst before | Built first. It caught the fault, but left the long and medium bands open. Under `--max-mbit 40` a repaired link was always `untested`: the rotation takes 80% of the limit and tests get 8%. It was also `untested` at the default limit on real routers with two cores, in 2 of 2 runs |
| The testing hosts give up a part of their rotation | Not built. A test would then weaken the watch on every other link of those hosts |
| One burst of minutes | Not built. One moment of trouble on a host would spoil it all, and a gross fault would be named only at its end |
| Rounds of up to 20 s that add up, for up to 10 minutes, at that same fixed rate | Under `--max-mbit 40`, with two hosts in the rack, a repaired link was `clean` after 172 s. But with 15 agents on one core, the first four cables of a switch had not ended after 330 s |
| **The same, with each five-tuple's rate doubling until its hosts falter** | Chosen. With 12 agents on one core, a switch's five cables took 63 s, and the one that lost 0.1% of full-size packets was named |

## Why a healthy link was untested at the default limit
The guess was that a host missed a deadline, and was left out of the later bursts. A host that is late once now stays in, but a log of the rounds showed another cause.
An agent whose own stack drops probes stops sending until its counters are clean again. So a burst that asks too much of a starved host is not cut to what the host can do, but to almost nothing:
directions that later managed 45,000 to 90,000 probes/s had sent 600 to 9,000 a second. The first design took that for the most that could be sent. That log is of the second design, on a fabric like the one that failed; the first was not run again.

Each round also sent ten times the needed probes in the faster direction, which took the CPU from the slower one. Each direction now gets only what it needs.

## Adding up
Bursts for which a host did not vouch are kept apart. They count only while none of them has lost a probe, since keeping just the lucky ones would flatter the link.

**Queues.** At first, a round that lost probes in runs had the sums start afresh at a quarter of the rate, and a second such round convicted. On routers with a 500 Mbit/s port and 200 kB of queue,
long probes overflowed it even at 18 Mbit/s, although routine ones at four times that had not. A sender that catches up after a stall, or several whose trains coincide, would do that; which it was is not known.
That test took up to two minutes, and would have blamed the port but for its finding of congestion. Now only the spoilt round is left out, and loss in runs never convicts in a round.

## Tests
`TestAFloorFaultOfAnyBandOrClassIsNotClean` plays 20 cases 12 times each, and no faulty link is `clean`. Beside a neighbour that loses 0.1% of full-size packets, a healthy link was `clean` 59 times in 60, and `untested` once.
The rate of 99 in 100 is calculated, and was not measured on real agents.

## What stays
A fault of a few lengths within a band is diluted by the rest of it; `--size` tests one length.
