# Reports that were never weighed left their time clean

**Found** by a review of the [rule that reports stay until they are read](reports-stay-until-read.md).

**How it showed.** `between` could say `clean` for the time of a saved report that no locator ever weighed. Two ways to that remain.
A leader of 0.5.0 that is behind prunes unread reports, and then hands over in an upgrade. And a report on which every locator fails is passed over.

**Cause.** Neither left any record. We had argued that only the old leader could record the first. But its successor can see the hole between the last report read and the first one kept.

**Fix.** Both are saved as gaps, which `between` shows as `analysis_behind`. The first runs from the old leader's last judged moment to the oldest report that is left.

**Tests.** `TestTheTimeOfReportsThatWerePrunedUnreadIsNeverClean`, `TestALocatorThatPanicsLosesNoEvidence`.

**Left.** A hole that a leader of 0.5.0 has itself read past leaves no trace.
