# An upgrade from 0.1.0 undid a load

**Found** by an independent test of upgrades. Under 0.1.0 a node's `--topology` file was edited and loaded, and later another file was loaded. The first upgraded node brought its file back, and 16 hosts became 12.
From 0.2.0 and 0.3.0 the load stood. A plain restart of 0.1.0 undoes it too.

**Cause.** 0.1.0 records no time for a load, so an edit before it looks like one after it. And the first node to be upgraded makes its offer to a leader of 0.1.0, which takes any edit.

**Fix.** Such a load shows: the topology in use is no node's recorded file, and no record has a time. A node that sees this in its own store keeps its file from older leaders, as it does [one with comments](old-files-undo-a-load.md).
A new leader dates the load at the first offer that it gets, so only later edits count.

**Test.** `TestAnUpgradeKeepsALoadWhoseTimeIsNotOnRecord`. With real programs, all 16 hosts now stay through the three restarts.

**Cost.** While such a load is in use, an edit that comes with the upgrade is not taken. `status` names the file. A follower makes its offer only once it has caught up.

**What cannot be told.** A last load of the very file that a node started with leaves the store as it was before any load. An edit from before it is then taken.
