# The first topology withdrew an acknowledged finding

**Found** by an independent test that followed the manual. A trial without a topology found a fault, which was acknowledged. Loading the topology withdrew that finding, and a new one paged.

**Cause.** A finding moves to a verdict's place only if the verdict has four fifths of its hits. A verdict covers about 6 s, so it never has that much of an older finding. A test of a link did not look at findings without a place at all.

**Fix.** An open finding that an earlier topology could not place goes to the first place that over 30% of its earlier hits may have crossed. That holds for any load, not only the first.

**An attempt that failed.** Adding up the chances that its hits crossed the place left it behind when it held two faults: most hits of a heavy fault have no trace, so each place had only a quarter.

**Tests.** `TestTheFirstTopologyGivesAFindingItsPlace`, and the opposite case, `TestAFaultThatBeginsWithTheFirstTopologyHasItsOwnFinding`.

**Limits.** If the finding held two faults, one keeps it and the other pages anew.
