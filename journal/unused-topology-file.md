# An empty topology file stopped a node that did not use it

**Found** by an independent test that followed the manual. A collector's `--topology` file was empty, and the node refused to restart, although its group had a topology.

**Cause.** The file counts only in a group that has no topology, but the command parsed it before it looked at the node's data.

**Fix.** If the file cannot be used, the node looks into its own copy of the store. If that has a topology, it logs a warning and starts. Otherwise it stops with the file's error, as before.

**Test.** `TestAnEmptyTopologyFileStopsOnlyANodeThatNeedsIt`. A later independent test passed the original case.

**Cost.** A node with an empty disk still needs a usable file, or none.
