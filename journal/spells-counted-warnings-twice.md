# A finding's spells had more hits than the finding

**Found by** an independent test of the operator's tools, once, in a half-upgraded group: 3,456 hits, and 3,593 in its spells. The same seed repeated it, with 3,524 and 3,641.

**Cause.** A locator that takes over a saved finding, after an election or a load, takes the pending hits off its count, since it counts them again when they are reported. It did not take them off the spells. The mixed versions were a wrong lead.

**Fix.** `publish.ExtentOf` takes them off the latest spells.

**Test.** `TestARestoredFindingsSpellsAddUpToItsHits`. With the fix, the same seed gave 3,445 hits in both.

**Left as it is.** Spells that 0.5.0 has counted too high stay so.
