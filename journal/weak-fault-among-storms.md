# Many storms crowded a weak fault out of the spool

**Found by** a review of what this journal admits. Beside six equal storms, none of a weak fault's 18 hits kept its path.

**Cause.** Hits were grouped by a switch that over a quarter of them crossed, and no storm had that many.

**Fix.** In the spool, what remains is grouped by its switch in one tier: the one with the most switches that still leaves each group eight hits.

**Test.** `TestWeakFaultSurvivesStorms` now has up to eight storms. `TestSampleFavoursNoPath` still holds.

**Cost.** Where all paths are harmed alike, the sample evens out unequal ECMP weights in that tier.
