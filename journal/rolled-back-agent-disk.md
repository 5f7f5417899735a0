# A rolled-back disk doubled evidence

**Found by** a review of what this journal admits. If an agent's disk returns to a copy with held reports, and those are merged in either life, they are saved twice.

**Cause.** The collectors know a report by its id, and a merged one has a new id.

**Fix.** For the second life, what an earlier run held is sealed at the start, and so keeps its ids, while the spool has under 2.5 MB. For the first, a merged report lists the ids that it `replaces`. The store retires those in the command that saves it, so the originals are repeats. Only store format 5 does, and never for another agent's run.

**Test.** `TestADiskThatIsRolledBackDoublesNothingThatWasDelivered`, `TestADiskThatIsRolledBackDoublesNothingThatWasMerged`, `TestReportsThatAMergedOneReplacedAreRepeats`.

**Cost.** After a restart late in a long partition, new reports have only 0.4 MB, and keep less detail. A merged report grows by about 35 bytes for each range of ids.

**Still open.** A spool that restarts have grown past 2.5 MB merges what earlier runs held, since it would otherwise grow without end. If it is a copy, and the first life delivered some of that, no count can be taken apart again. `TestADiskThatIsRolledBackToAnOverfullSpoolDoublesNothing` is expected to fail. Of a merged report that is split for its size, only the last part lists the ids: a rollback between the parts doubles the first, and loses none.

**Wrong turns.** Giving a merged report the id of its last part mends nothing: the earlier parts stay unknown. Sending an empty report under each replaced id needs no change to the store, but a day's partition would save 86,400 of them.
