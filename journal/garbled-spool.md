# Garbled packets filled a cut-off agent's disk

**Found by** an independent test of the agent. The folder grew to between 20 and 106 MB, and the agent took 675 MB and a core.

**Cause.** Merging kept a list of flips for each sender and each detailed hit, and each could hold 24,000 kinds. The result was halved for its size, and the halves were merged again at every doubling of the period.

**Fix.** A merged report has one full list for each class, and 2,048 flips beside it. The parts of one report are not merged again.

**Test.** `TestCountsAreConservedFromTheLedgerToTheFinding` bounds the bytes. The same fault now leaves 2.2 MB, and all 1,031,534 flips arrive.

**Cost.** Fewer garbled trains keep their path. One full list is 6 MB at an MTU of 9,000, which is still over the 3 MB that the folder should take.
