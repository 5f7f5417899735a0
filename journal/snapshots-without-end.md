# A node behind a slow link got one snapshot after another

**Found** by a review of [what this journal admits](failing-slowly.md#long-snapshots).

**Cause.** The leader holds 1 GiB of log for a snapshot. If the group logs more during the copy, the node needs another, which takes just as long.

**Fix.** After a snapshot that arrived, the next to that node is a patch. The node gives the SHA-256 of each 64 KiB of its file, and gets only the blocks that differ.
It checks every block that it reuses against its sum, and then the whole file as before. Each patch covers the time of the last, so they shrink until the log is enough.
After a failure, or for an older program, the whole file is sent.

**Test.** `TestASnapshotThatIsRepeatedCarriesOnlyWhatChanged`, `TestAPatchGivesTheFileOrFails`. Three collectors were also built to hold 2 MiB of log, with 70 MB of state, about 300 kB/s of reports, and 40 Mbit/s to a wiped node.
It caught up after 17 s, with one copy and one patch. Without patches it had got four copies after 70 s, and was still behind. That was not run at full size.

**Cost.** Two more routes between collectors. The receiver of a patch reads its file twice. A link that is slower than the file is written never catches up, by any means.

**Rejected.** Holding the log on disk without a bound: an absent node could then fill the leader's disk.
