# A rolled-back disk doubled evidence

**Found by** a review of what this journal admits. If an agent's disk returns to a copy with held reports, and those are merged in either life, they are saved twice.

**Cause.** The collectors know a report by its id, and a merged one has a new id.

**Fix.** For the second life, what an earlier run held keeps its ids. Past 2.5 MB it is thinned: each report loses detail under its own id, with the same counts, so either form may arrive first. For the first, a merged report lists the ids that it `replaces`. The store retires those in the command that saves it, so the originals are repeats. Only store format 5 does, and never for another agent's run.

**Test.** `TestADiskThatIsRolledBackDoublesNothingThatWasDelivered`, `TestADiskThatIsRolledBackDoublesNothingThatWasMerged`, `TestADiskThatIsRolledBackToAnOverfullSpoolDoublesNothing`, `TestReportsThatAMergedOneReplacedAreRepeats`.

**Cost.** After a restart late in a long partition, new reports have only 0.4 MB, and keep less detail. A merged report grows by about 35 bytes for each range of ids. Thinning alone [left the spool without a bound](restarts-grew-the-spool.md).

**Split reports.** Of a merged report that is split for its size, only the last part lists the ids, so a rollback between two of its uploads doubled the earlier parts. With real agents, 10,498 of 62,626 flips were saved twice.
The parts now share one upload, for which collectors take 16 MiB in place of 1. The same test then saved 64,867 of 64,867. One list of a jumbo frame's flips takes up to 6 MB.
Tests: `TestAMergedReportIsSavedTogetherWithTheIDsThatItReplaces`, `TestAMergedReportGoesInOneUploadIfTheCollectorsTakeThat`, `TestThePartsOfAMergedReportFitInOneUpload`.
The cost is one large entry in the log, which other reports wait behind, and that all parts are sealed at once.
An independent test found another, which is not mended: over a 2 Mbit/s link two whole uploads timed out and held up heartbeats, so the host was shown as silent, and delivery took 70 s in place of 33. Nothing was lost.

**Still open.** The parts go one by one if they exceed that limit, if the collectors refuse them, or after two failures while the collectors answer. Insisting would keep the reports from ever crossing a slow link.
`TestAMergedReportThatIsTooLargeForOneUploadIsSavedWithItsIDs` is expected to fail. Listing the ids in the first part would lose the later ones.
A store that held parts back until the last would have acknowledged reports that it never saves, if the agent's disk is then lost. See also [restarts](restarts-grew-the-spool.md).

**Wrong turns.** At first a spool past 2.5 MB merged what earlier runs held, to stay bounded. A review then doubled flips with garbled packets and no restart at all.
Having the collectors drop a merged report whose parts they all know keeps the bound, but fails when they know only some.
Giving a merged report the id of its last part mends nothing: the earlier parts stay unknown. Sending an empty report under each replaced id needs no change to the store, but a day's partition would save 86,400 of them.

**Since then.** [Backlogs are saved whole](backlogs-saved-whole.md), which replaces most of this, and the tests named above pass.
