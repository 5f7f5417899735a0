# One check of every place, by the routes of its time

**Found by** random runs. Of twelve that had once named a wrong place, six still did, and so did `ports/queue-or-fault`.

| what was on | what was published | now |
|---|---|---|
| A dead uplink, 2 s after routes had left its sibling | The sibling | Unchanged: its rule was undone |
| A flapping cable, after routes had left a rebooting switch | That switch's cables | Likewise |
| A link that picked five-tuples, while a drain left it only one link's traffic | The link before it | Both |
| A lossy uplink of a rack whose other host was behind a black hole | The remaining host's link | A list with the uplink |
| Floor faults on two uplinks into one switch, after a reroute | The next link up | Unchanged |
| Background loss in a fleet's first 3 s, weighed again after a failover | A list | Unchanged |
| A light queue's few hits, beside bursts from the next rack | The uplinks on the bursts' way | Unchanged |

**Cause** of the first four. The search, tests and inquiries go by the topology's routes, or those of now. Nothing crosses a cable that routes have left, so nothing clears it.
The veto can take surveys from before and after a drain for traffic during it. And nothing held the search's place against a test that had lost probes elsewhere, but was not sure enough to name the link.

**Fix.** `finding/gate.go` checks each place as it is published, against what was measured during the harm. The [two rules](../docs/locating.md#the-last-check) add links only on evidence against the place.
The [earlier check](own-hits-cleared-suspects.md) added them wherever evidence for it was lacking, and cost a point of the share placed.

**Tests.** The three in `finding/gate_test.go`.

**Cost, and how little is shown.** The rules were written from those four runs, two of them CI's, and no threshold was changed after the first replay.
In 144 runs of the fresh seed 9609346 the check added no link at all. So it cost nothing there, and gained nothing: 2 runs had a wrong place, 592 of 658 faults were placed in time (90.0%), and 16 were unreported.
The batch was to have 400 runs, and was stopped for lack of time. The check's code was then rearranged, and the four runs were played again.

**What it broke.** With both uplinks into a switch dead, it took one for drained, and listed all the ways on from there beside the other: 45 links, in `TestHeavyLossOnSeveralLinksAtOnce`.
One of several ways on cannot take all of a link's trains, so for a total loss it now needs a link that they surely crossed.

**The rule that was undone** listed many links for a total loss at a place that had gone down just before, if no trace had crossed it since. But none crosses a cable that comes back dead one way, or a spine that comes back without routes.
An independent test got lists of 20 and 36 links for those single faults, with a healthy host's link first on the page, where they had been named in 5 s. That is worse than the overlapping faults that it mended. Its test is now expected to fail.

On the seed 9609346, version 0.3.0 placed 593 of 658, left 22 unreported, and had 1 wrong place, run 106. So the low share is the seed's.

## What is left

The last three rows had no attempt of their own, nor had the two fresh runs:

- Run 106: a switch with one rack discarded that rack's traffic, beside a dead link. One inquiry listed the switch with its link to the rack. The next dropped the switch, for a reason that was not found.
- Run 122: a test named a healthy uplink as `harm`, while the two links above it had a floor fault and reordering.

## Two heavy faults in siblings: no regression shown

One real run of `ports/siblings` left two dead siblings unreported. The suspect was the rule that [an outage takes no trains from when its place was alive](outages-take-others-trains.md). In 24 virtual timings:

| | dead links unreported, of 96 | links that lose 80% unreported, of 48 |
|---|---|---|
| 0.3.0 | 1 | 5 |
| With the rule, and all else since | 2 | 7, and one only in a list |

That is within chance. In the timings that were read, one sibling's finding had the trains of both. It is older than the rule: see [sibling-takes-all](sibling-takes-all.md).
