# A late backlog named its own host's link

**Found** by a tester, with real agents. Both links into a leaf lost 36%, and one of its two hosts was cut off from the collector for 180 s. When it reported, its healthy link got a critical finding.

**Cause.** Hits leave the pool after 70 s, but the tallies of their time stay. So the rack-mate's traffic looked clean, and the late host like the only victim.
A named link already took in such hits, but a shortlist did not. Where the verdict fell on the list's own site, it also cut the finding's `loss_rate`: from 30% to 1.6% in one simulation.
The agent's restart, which the script also has, plays no part.

**Fix.** Late hits of such a time that its findings account for are counted in those, and not weighed again (`finding/forgotten.go`). The real case now gives one finding, a list with both faulty links.

**Failed attempts.** Comparing the share of harmed trains hid a host's own fault beside one a tenth as heavy, since that share saturates. It now compares the loss of probes.
Only joining the hits hid a host's own fault beside its rack-mate's. So a shortlist also gets the link that the late hits point to.

**Tests.** `TestALateBacklogDoesNotNameItsHostForItsRacksLoss`, `TestALateBacklogLeavesAFindingItsRate`, and for the two attempts `TestALateBacklogNamesItsHostsOwnFault` and `TestALateBacklogsLinkJoinsTheListThatMayAccountForIt`.

**Cost.** Such reports can lengthen a list, but not narrow it, and add no witness. Flips, delay and congestion are weighed as before.

**Under a new leader** it still happened, if the backlog came over 90 s after the fault. That leader reads none of the other hosts' reports, so nothing had expired from its pool, and it took the late hits for all there were.
It now counts the time before its replay as expired. The earlier test missed this because its failover came at 60 s, when the replay still reached the fault.
`TestALateBacklogJoinsItsFindingUnderALeaderThatReadsNoneOfTheOthersHits` named the healthy link without the fix. A variant with the failover after the backlog passed in simulation even without it, so it was not kept.
