# An upgrade from 0.1.0 can undo a load (open)

**Found** by an independent test of upgrades. Under 0.1.0 a node's `--topology` file was edited and loaded, and later another file was loaded. The first upgraded node brought its file back, and 16 hosts became 12.
From 0.2.0 and 0.3.0 the load stood. A plain restart of 0.1.0 undoes it too.

**Cause.** 0.1.0 records no time for a load, so an edit before it looks like one after it.

**Not fixed.** The first node to be upgraded makes its offer to a leader of 0.1.0, which decides by its own rule. Holding the file back from such a leader, as [one with comments](old-files-undo-a-load.md) is, would leave a new leader just as unable to order the two.
It would then have to drop every edit that comes with the upgrade. That was argued, not built. The changelog has the step that avoids it.

**Test.** `TestAnUpgradeKeepsALoadWhoseTimeIsNotOnRecord` is expected to fail.
