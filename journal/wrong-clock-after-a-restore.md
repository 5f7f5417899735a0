# A restore brought back a clock's old error

**Found** by an independent test of the collectors. A lone collector had first started with its clock 2 h fast. Long after that was put right, it was restored.
For a minute it took the time to be 2 h later: the backup's silences counted as ended, and the gap was saved as ending in the future.

**Cause.** The timeline keeps such an error, and [a skew](group-clock.md) takes it out. A restored node knows only its wall clock, so it began with no skew, on a timeline that was raised to the backup's last moment.

**Fix.** The store already has the skew. A new leader applies it to the guesses of all nodes that have no record of their own, so the timeline also goes on without a jump.

**Test.** `TestANodeWithNothingButTheStoreKeepsTheGroupsWallClock`.

**Cost.** None.
