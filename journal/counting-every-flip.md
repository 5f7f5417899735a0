# Flips were dropped on their way to a finding

**Found by** an independent test of the agent. A finding stopped at 4,096 kinds, counted half of a cut-off agent's flips, and 2% of a stuck header bit's under receive offload.

**Cause.** A fixed limit; a hit that was halved for its size gave the second half no harmed probes, and the locator ignores such hits; and a joined train's header counted once.

**Fix.** The limit is now every bit of a jumbo frame, either way. Halves share the counts, and the locator takes the old halves too. A flip in a joined header counts for each datagram, since the kernel joins only those whose headers agree.

**Test.** `TestCountsAreConservedFromTheLedgerToTheFinding`, `TestAFlipInAMergedHeaderCountsForEveryProbe`.

**Cost.** A finding about garbled packets can take 1 MB at an MTU of 1,500, and 6 MB at 9,000, in each saved version.

## A page that no longer fitted
An independent test of this fix found events of 1.4 MB, which a webhook with the common limit of 1 MiB refused for ever, with every later page of that finding. An event now carries at most 4,096 flips, as all did before: `TestAnEventOfGarbledPacketsFitsACommonServer`.
At MTU 9,000 the same test took a leader to 1.5 GB in 90 s, once. See [garbled-frames](garbled-frames.md).
