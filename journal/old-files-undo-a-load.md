# An old file undid a `topology load`

**Found** by an independent test of the operator's tools, in three ways. A machine came back from a snapshot, and 36 hosts became 28. An upgrade from 0.2.0 with a `vrf` column made them 32.
And after 16 loads, even of one file, a restart brought back a replaced `--max-mbit`.

**Cause.** A node's file counted as edited if it differed from the group's record of that node. Two guards stood against old files: the time of the last load, and a list of 16 replaced versions.
Both were in that record, and every restart wiped them. The digest was of the file as parsed, so a version that reads more of a file saw an edit in one that nobody had touched.

**Fix.**
- The node notes in its data directory what it started with. A rolled-back machine takes that note back with its files, and sees no edit. Flags have no time of their own, so this is what protects them.
- The time of the last load is never dropped.
- Each replaced version has a note of its own in the store, with no bound, which older leaders leave alone. A node whose disk does not bear out the record, such as one rebuilt from an image, brings back none of them.
- An offer also gives the digests that older versions would have recorded for its file.
  An independent test of the change showed that an older leader, which ignores those, still undid a load when the file had a comment. Such a file now travels in a field that only new leaders read.

**Tried first.** Keeping the list across restarts is a one-line change, but then no edit could ever be taken back, which an existing test rightly wants. A longer list only moves the bound.
Ignoring every first offer after an upgrade is simpler than the older digests, but drops a real edit that comes with the upgrade.

**The other way round.** The same test then restored a backup at new addresses, and found that the backup's `--max-mbit` beat every node's, however often they restarted: a node with no record had never edited anything.
When no member has a record, the lost nodes' now stand in.

**Test.** `TestOldFilesAndFlagsUndoNothing`.

**Cost.** One small file for each node, and one small note for each distinct topology ever used. A node with an empty directory cannot bring back an earlier version by its file: that takes a load.
Loads that an older version's restarts had already forgotten stay forgotten.
