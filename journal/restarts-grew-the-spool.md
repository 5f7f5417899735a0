# Restarts grew a cut-off agent's spool without a bound

**Found** by a review of the fix for [rolled-back disks](rolled-back-agent-disk.md), which caused it.

**Cause.** What earlier runs left was only thinned, and each second of harm kept a report.

**Fix.** Those reports stay held, with a record of each release, and keep their ids while they fit. They are merged only when they are from several runs, are over 2.5 MB even after thinning, and the log has passed 2.9 MB.

**Test.** `TestAnAgentThatKeepsRestartingWhileCutOffStaysSmall`.

**Cost.** One more sync for each batch of an earlier run's backlog. Under garbled jumbo frames the folder can hold what two runs leave. A log that is damaged or torn at a start is still never merged.

**After a rollback,** that merge took in reports that had been delivered, which were then saved twice. Delivery goes in order, so those are always the oldest, and the merge began with the oldest.
It now spares the first 2.4 MB, which is more than one run leaves (`TestRestartsThatOverfillARolledBackSpoolDoubleNothing`). The cost is that later reports share 0.4 MB for as long as the agent is cut off.

**Still open.** Restarts or garbled packets can make the copy itself larger than that. None is lost. `TestRestartsDoubleNothingOfACopyThatRestartsHadFilled` is expected to fail.
Any prefix of the reports may have been delivered, so exact counts need a count for each report, which has no bound. A full disk needs only a partition and restarts, and the doubling needs a rollback too, so the bound wins.
The collectors could drop a merged report whose parts they all know. That would narrow it, and was not built.

**Wrong guess.** The review suspected that thinning loses recalls, since it merges hits without applying them. It keeps the recalls, and the locator takes them from merged hits.

**Since then.** [Backlogs are saved whole](backlogs-saved-whole.md), which replaces most of this, and the tests named above pass.
