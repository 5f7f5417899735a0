# A rebuilt node brought back files from before the upgrade

**Found** by an independent test of the operator's tools. Under 0.3.0 a rack was loaded and `--max-mbit` lowered. After the upgrade one node was rebuilt with its first files, which dropped the rack and raised the limit.

**Cause.** [The guard against old files](old-files-undo-a-load.md) goes by a note for each replaced version. Older leaders wrote none, and every restart wiped their own list, so there is nothing to convert.

**Fix.** A node says when it began with an empty directory. Its files then count only once most members have been rebuilt with the same. A first offer after a restore keeps its own rule.

**Test.** `TestARebuiltNodesFilesCountOnlyOnceMostAreRebuiltWithThem`.

**Cost.** A roll-out of new files by replacing machines takes effect with the second of three, not the first. Most nodes, rebuilt from an image whose files an older version replaced, still bring those back.
