# A rolled-back disk doubled evidence

**Found by** a review of what this journal admits. If an agent's disk returns to a copy with held reports, and those are merged in either life, they are saved twice.

**Cause.** The collectors know a report by its id, and a merged one has a new id.

**Fix.** Half of it. What an earlier run held is now sealed at the start, and so keeps its ids, while the spool has under 2.5 MB. The other half is open: if the first life merged the reports and delivered that, the originals in the copy are new to the collectors. Only they could tell, if a merged report claimed the ids that it replaces. That changes how the store decides what is new, and was not built.

**Test.** `TestADiskThatIsRolledBackDoublesNothingThatWasDelivered`. `TestADiskThatIsRolledBackDoublesNothingThatWasMerged` is expected to fail.

**Cost.** After a restart late in a long partition, new reports have only 0.4 MB, and keep less detail.

**Wrong turns.** Giving a merged report the id of its last part mends nothing: the earlier parts stay unknown.
