# Loss on both links into a pod of one rack names the link below (partly open)

**Found by** an independent test of [grading by the worst-hit traffic](worst-hit-traffic.md), which turned this wrong warning into a wrong page.

**Cause.** In such a pod, the link from an aggregation switch to the rack carries exactly the traffic of the links into that switch. Equal faults on all of those give the same measurements as one fault below, and one fault is believed sooner.

**Fix.** If only its worst-hit traffic makes such a link critical, the last check lists the others with it, up to four. **Cost:** faint bit errors on that one link get a list of three to five.

**Open.** Until the hits show that the fault picks lengths, a warning can still name the link below, as in 0.5.0. The one real run after the fix failed so; the virtual one passed.
Heavier loss that is equal on all of them still names the link below. Listing always would take the name from every fault on an uplink of such a pod, which is far commoner. That was rejected on paper.

**Test:** `TestLossIntoAPodOfOneRackListsTheLinksWithTheSameTraffic`, whose last case is expected to fail.

## Two faults in such a pod
`mixed/two-floor-faults-one-pod` gave a list on 7860831f. Its faults are on the rack's uplink and on one of the two links above. The same rates come from faults on both links above, so only their times tell the two apart.
The test ended with odds of e⁷ where a name takes e⁸. The first fault had just ended, so the evidence was only beginning to come when the eighth round was over.

**Fix.** A test that has only rivals left, and half of the lead that it needs, gets up to two more rounds. In that run the ninth gave e¹².
**Failed attempt.** Granting them only while the fault seemed to be on did nothing: one lean round had made it seem over.
**Test:** the scenario, in `TestVirtual`. Thirty-six such cases in the loop's own rig came out the same with and without the fix, so it is narrow. Before it, the scenario failed in 2 of 4 timings. The other one ends with uneven witnesses, which this does not cover.
