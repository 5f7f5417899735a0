# After a pause, a dead link was named the wrong way round

**Found** by an independent test of real agents. A host's uplink dropped all IPv6, and was rightly named. After a pause of the fleet, the finding named the other direction in 3 of 4 runs. In the fourth, the healthy leaf paged.

**Cause.** By then the leaf's neighbour entry had failed, so IPv6 was lost both ways. The inquiry that ended first measured the way back, and its place replaced the finding's.

**Fix.** After unwatched time, a way back that is measured alone gives the cable. As before, it gets a finding of its own once it has outlasted the link by 3 s.

**Result.** Two runs kept the right direction. That is too few to say that the leaf no longer pages, and that case is untraced.

**Cost.** None.

**Test.** `TestAPauseDoesNotTurnADeadLinkRound`.
