# The way back of a dead link still paged again (partly open)

**Found** by an independent test of [the first fix](way-back-dies-too.md), on Linux routers.

**How it showed.** A link from a spine to a leaf dropped every frame, and was named. When ARP expired 20 to 35 s later, the way back got findings of its own in 9 of 10 runs:
lists of up to 25 links, often without it, `unlocated`, or the cable. They paged one to four more times.

| cause | fix |
|---|---|
| The spine's answers to traces died on the link, so no trace showed the way back, and it passed for drained. Its siblings were blamed | Once a link has been dead for 3 s, its way back keeps its weight too |
| Only an inquiry could join the link's finding. Under a low `--max-mbit` there is none, and otherwise the search may come first | A verdict whose best site is the cable or the way back widens the finding, if both were dead together |
| For want of those answers, an inquiry kept the spine as a rival | That one rival does not count. If surveys leave only the spine, it gets its own finding |
| The link's outage took most hits of the verdict on the cable, which was dropped. The rest were `unlocated` | Those widen the finding too, while that verdict stands |

**Failed attempts.** Keeping the weight alone gave the right cable, and a second page in 3 of 3 runs. Dating the link's end by its finding's hits failed both ways:
a verdict on the cable takes them, and after a repair they are the way back's. Volleys date it now, where there are any.

**Still open.** A way back that is not told from its siblings, or from a black hole in the switch that it leaves, gets its own shortlist and pages. Joining such a list could hide a second fault, so that was not tried.
Without an inquiry, the search can also reach the way back before the link's latest losses, in 2 of 6 simulated runs. The link is then not known to be dead still, so the cable gets a second finding (`TestAWayBackThatTheSearchReachesFirstKeepsItsLinksFinding`).

**Tests.** Those in `internal/locate/finding/wayback_test.go`.
`TestAWayBackThatIsListedWithItsSiblingsKeepsItsLinksFinding` and `TestAWayBackThatIsListedWithItsSwitchKeepsItsLinksFinding` are expected to fail.

**Cost.** While a link is dead and for 10 s more, a drain of its way back does not show, nor do changes of weight in that ECMP group.
Without an inquiry, [a null route was taken for the cable](null-route-taken-for-way-back.md), and a way back that outlasts its link pages 14 s after the repair.
Also without an inquiry, a second dead link into the same spine got only a list in 2 of 2 runs, with one or two more pages. It had been named while the way back passed for drained.
