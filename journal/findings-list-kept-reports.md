# A finding listed reports that were gone

**Found** by an independent test of the collectors: with room for 6 s of reports and a loss every 2 s, a finding listed 20 and gave 11.

**Cause.** A finding copies its reports when it is saved. The locator remembers hits for longer than a short retention keeps their reports, and the list was saved as it came.

**Fix.** The leader leaves out what is no longer kept, under a lock that keeps its own pruning from coming between the check and the commit. Doing so in `Apply` needs no lock, but replicas of two versions would differ.
Holding reports back for the locator would break the limit on room.

**Test.** `TestAFindingListsNoReportThatIsGone`. It caught a first version that also dropped reports which were committed but not yet applied.

**Cost.** Saving findings can wait for one pruning. Findings that were closed before keep their lists.
