# Bit errors, one class and jumbo frames did not page

**Found** by independent tests of storage fleets and of kernel routers. A port that lost 0.05% of 1,500-byte packets read 0.005% and stayed a warning. So did 0.03% of one class in four. 1% of jumbo frames paged after 34 s, or passed for congestion.

**Cause.** Severity went by the mean over all probes. They average about 160 bytes on the wire, and each class has only its share of them.

**Fix.** It has three parts.

1. A finding compares the lengths and classes of its hits with those of the probes. If they show at odds of e¹⁰ that the fault picks some traffic, it is rated and graded by that traffic.
2. That takes about 30 hits for bit errors, which is 20 s at the floor. So each link has a second counter, for a fault that goes by the bit. A link that stands out there gets a test in which every probe fills the MTU.
3. A train has only seven jumbo frames, so one random loss in seven is a train's last, which counted as the mark of a queue. One lost jumbo frame no longer does.

**Attempts that failed.**

| first try | what happened | now |
|---|---|---|
| Test only links without a finding | On a clean fabric the search often named the link first, as a warning, and that ended its tests: 3 of 24 faults never paged | A warning's link is tested in its first 20 s. Tests without end would make an even trickle page by chance |
| Test from the first second | Before the baseline was measured, background loss started tests in vain | None in a locator's first 9 s |
| Test whenever the counter stands out | In 4 of 5 mixed scenarios that were looked at, other faults and late probes started 1 to 4 tests in vain | The hits must be sparse, the first must be final, and one must be longer than the shortest probes |

A wrong guess was that `verify` misjudged the jumbo loss itself. Its word "congestion" comes from the finding.

**Tests.** `TestTheWorstHitTrafficIsFound`, `TestLossIsRatedByTheLengthThatItHitsWorst`, `TestALinkThatStandsOutFaintlyGetsAFullSizeTest` and `TestRandomLossOfJumboFramesIsNoQueue`. The opposite case is `TestAnEvenTrickleDoesNotPageAfterItsFullSizeTests`.

**Results.** In the virtual lab, with 12 hosts in three pods and seed 90417, drawn after the last change, each row had six faults of 15 s. No healthy link was named.

| fault | seconds to the page |
|---|---|
| Bit errors, 0.03% at 1,500 bytes, clean fabric | 3.6, 12.5, 7.4, 3.5, 6.0, 12.3 |
| The same at a background of 1e-5 | 9.1, 9.0, **17.4**, 7.3, 10.4, 7.4 |
| 0.03% of one class in four, at 1e-5 | 4.3, 3.0, 3.0, 3.2, 3.2, 3.2 |

On kernel routers with two tiers, bit errors of 0.05% paged after **17**, 10 and 7 s. The late run is [another bug](bit-errors-from-the-start.md). 1% of jumbo frames paged after 2.6 s.

**Cost.** Routine traffic is unchanged. A full-size test that named a link sent 80 to 320 MB over the whole fleet, controls included, and one in vain 40 to 520 MB. Each of the latter raises the bar until 2% of the routine probes have paid for it.

**Limits.** Agents of 0.5.0 send the routine mix in such a test, so with them only the first part works. Loss that spares every shorter packet still has a floor about 60 times higher, since only 1 probe in 60 can raise a suspicion: `TestAFloorFaultOnFullSizePacketsAlonePagesInTime` is expected to fail.
