# What a switch's reboot did to the findings around it

**Found by** independent tests on Linux routers, with static routes and with BGP.

| it showed as | cause | fix |
|---|---|---|
| A spine lost 0.5% 10 s after its reboot, and never paged | The loss reopened the reboot's finding. That had more whole trains than the new fault had hits, so it stayed "a switch that went down" | Partial loss never carries on a finding of a cable or switch that routes moved off. It gets its own |
| A reboot paged for one of the spine's links | One neighbour took a second longer than the others to notice. Only its link seemed dead, one way, and that always pages | It is a warning if the list has the switch, traces crossed that often before, and none has for 3 s since |
| A healthy spine paged when its sibling rebooted, 28 s after its own reboot | Once routes had left the sibling, one weighing gave its trains to this spine, with ten rivals. A verdict on a site that a finding names skipped its rivals and the veto | More than 10 s after such a finding's harm, a verdict with rivals is judged afresh |

The last two were found by reading the log of one run of six reboots, in which each paged once. The third was reported as a page for cables, and was a wrong place.

**Tests.** `TestPartialLossIsNoMoreOfASwitchsReboot`, `TestALinkIntoASwitchThatWentDownDoesNotPage` and `TestARebootedSwitchIsNotNamedAgainOnAVerdictWithRivals`.
The first case passed in 5 of 5 virtual timings, against 2 of 4, and its script paged after 5.7 s. The reboots under BGP were not run again after the fix.

**Cost.** A switch that reboots and is then lossy has two findings: a warning and a page.

**Left.** A place that lost a part of its probes is still named again on a later verdict with rivals. That is what keeps one finding for a port that comes and goes, and it can take the next fault on the path for its own.
