# After a long partition, each backlog paged again

**Found** by a tester, with real agents and their clocks moved on. After three hours without collectors, five hosts reported an old fault, and a sixth did so 100 s later. That gave two findings and two pages.

**Cause.** The two hours in which a closed finding takes late reports were counted from its last harm. So it was forgotten as soon as its hits left the pool.

**Fix.** They count from when it closed, or from when a new leader took it over. **Test:** `TestAClosedFindingIsRememberedFromWhenItClosed`. **Cost:** after a failover a closed finding stays in memory for up to two hours more.
