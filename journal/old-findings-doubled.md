# A new leader doubled old findings

**Found** by an independent test of the collectors, in two ways. A fleet was quiet for longer than `--report-age`, and a restart then saved each old finding again, with a new id.
And so did the end of an upgrade from 0.1.0 that had taken over 2 h.

**Cause.** A new locator read reports whose findings it did not know.
- With no recent report, the start of the last minutes' reports came out as 0. So it read all that findings keep, for 400 days.
- The command for store format 2 left out how far the locator had got, although that format has a place for it.
- The findings that it was told of went by the newest report, not by the first that it was to read.

**Fix.** All three: the recent reports of a quiet fleet are none, progress is saved in format 2, and the findings reach back 2 h from the first report to be read.

**Test.** `TestANewLocatorReadsNoReportWhoseFindingItDoesNotKnow` has a case for each.

**Cost.** None. Copies that were saved already stay.
