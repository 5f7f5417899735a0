# Drains that were called safe, and did harm

**Found by** an independent test of the operator's tools on FRR routers, and by a review of the design.

## How it showed

1. A switch was named as a black hole. The hook drained a rack's uplink to another switch, and the share of the rack's connections that were discarded rose from 26% to 34%.
2. A rack was down to its last uplink. `--check-drain` exited 0 for another rack's cable to the same switch, and the two racks then had no route.
3. With a sibling down, the page said "safe, 3 healthy uplinks of 4" for 16 to 23 s.
4. `impact` ignored a leader that was behind or swamped, and `path` one that was swamped. Both were only read.
5. Two people who ran the manual's line at once were both told `safe`, each counting on the other's cable.

## Cause

The verdict counted cables at the two ends, and took the lack of bad news for good news. It read only a finding's links, and a finding on a switch
lists just those that the harm crossed. Any trace of the last minute vouched for a cable. Four places each had their own rule for a blind leader.

## Fix

Each link has one state, from `Out` to `Traced`, which one function works out. Both rules read it.

- A finding on a switch counts against all of its cables. A critical finding without a place makes every drain `unknown`.
- Each pair of racks whose traffic the drain moves must keep a healthy shortest path that traces show to be in use.
- A trace stops vouching once later surveys have gone round the cable against odds of 1,000 to 1. The meter already kept those odds for lapses, where it needs 3 million to 1.
- `Overview.Blindness` is the one answer to whether the lack of a finding can be trusted. `impact`, `path`, the history and the alert ask it.
- A `safe` for a caller who will act reserves the cable. Verdict and reservation are one step on the leader, and the reservation is replicated.

## Options

| For | Option | Why not |
|---|---|---|
| Pairs | A search from every rack, as `Shares` does | 0.54 s at 40,000 hosts, for each finding of each alert |
| | **A search from the racks on the cable's smaller side, 64 at a time as bits** | Chosen. That is one rack for an uplink, and a pod for a spine's cable |
| | Count any path, however long | In case 2 the graph stays connected through a third rack, and BGP has no such route |
| | Demand a healthy way for every pair | One sick rack would forbid drains that do not touch its traffic |
| | Demand a trace that singles out each link of the way | No drain would ever be safe under spines that do not answer, or beside parallel cables. Such a link now counts while surveys take it or its siblings |
| Stale traces | Count only the last 5 s | On a small fabric the 12 links were all traced only after 4 to 14 s, so the page would mostly say `unknown` |
| Two drains | Refuse the second | A check that is followed by no drain would then forbid a safe one. It now waits 30 s, and traces decide |

## Tests

`TestADrainMustLeaveEachPairOfRacksAHealthyWay`, `TestTheWorstPairAgreesWithEveryPath` (against a walk of every path, on 606 random states), `TestSafeNeedsPresentEvidence`,
`TestOfTwoDrainsAtOnceOnlyOneIsSafe`, `TestFindingsOnSwitchesAndWithoutAPlaceCountAgainstADrain`, `TestALinkIsMissedSoonAfterRoutesLeaveIt` and `TestNoFlowIsCleanWhileTheAnalysisIsBlind`.

On FRR routers, with four racks of two hosts and four uplinks:

| | Before | After |
|---|---|---|
| The last `safe` after a sibling went down | 16 to 23 s | 1.1, 1.5 and 1.9 s |
| `safe` on a quiet fabric | | 191 of 191 looks |
| Two checks at once, each followed by its drain | | One `safe` after 5 s, and one `unsafe` after 42 s |

## Cost

| One core of a Xeon | 3,990 hosts | 39,900 hosts |
|---|---|---|
| A rack's uplink, with the states of all links | 0.3 ms | 3.7 ms |
| The pairs alone, for a cable to a top switch | 0.2 ms | 5.8 ms |
| The same for a whole top switch | 0.5 ms | 49 ms |

A rack that is paused, or whose agents are stopped or have never run, now makes the drains that would move its traffic `unknown`. It may be down to its last uplink, and nothing would show that. Racks whose agents have never run were [exempted later](open-leads-drains-and-pages.md#what-was-done).
A rack that has fallen silent is exempt, or one loss of power would stop all drains. In a mesh, where a cable is the only shortest path between its racks, its drain is `unsafe`.
The new hook and `--check-drain` need a leader that knows `reserve`. A viewer can hold up other people's drains by reserving cables, but cannot cause one.
