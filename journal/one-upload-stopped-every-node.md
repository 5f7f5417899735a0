# One upload stopped every node

**Found by** an independent test of the collectors.

528,000 falling ids made `Apply` quadratic: bbolt splits pages only at commit, so each new key moved all the others.
Sorting one command would not do, since many share a transaction. A transaction now keeps its writes in a B-tree and hands them over in order.
Ids are read in one pass. What is stored is unchanged. Test: `TestTheOrderOfIDsDoesNotMakeApplySlow`.

**Cost.** An upload past 128 MiB or 262,144 records gets 413. The speed of plain writes was not measured.
