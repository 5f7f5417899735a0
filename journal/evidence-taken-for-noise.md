# Retention took evidence for noise, and fell behind

**Found by** an independent test of the collectors.

It placed hops by TTL, which layer-2 switches do not take, and looked up a cable by its ends alone.
Paths are now cut at the hops that answered, and a place whose ends are no longer joined counts as gone. Test: `TestAFindingKeepsItsReportsBehindLayer2AndThroughLoads`.

Beside a dead pod it tried every harm on every finding. Findings are now indexed by host and by stretch of path. Test: `TestFindingsElsewhereDoNotSlowSorting`.
