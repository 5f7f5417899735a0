# Garbled packets filled a cut-off agent's disk

**Found by** an independent test of the agent. The folder grew to between 20 and 106 MB, and the agent took 675 MB and a core.

**Cause.** Merging kept a list of flips for each sender and each detailed hit, and each could hold 24,000 kinds. The result was halved for its size, and the halves were merged again at every doubling of the period.

**Fix.** A merged report has one full list for each class, and 2,048 flips beside it. The parts of one report are not merged again. One full list is still 6 MB at an MTU of 9,000, so a report of over 128 KB is compressed on disk, as a record of format 3.

**Test.** `TestCountsAreConservedFromTheLedgerToTheFinding` and `TestGarbledJumboFramesLeaveTheFolderSmall` bound the bytes. The same fault now leaves 2.2 MB, and all 1,031,534 flips arrive.

**Cost.** Fewer garbled trains keep their path. An older agent refuses a spool that holds a compressed record, until this version has delivered it.

**A review of the fix** pointed out that a delivered record stayed in the log for a while, and so kept an older agent out. It now goes at once (`TestACompressedRecordGoesOnceItIsDelivered`).
