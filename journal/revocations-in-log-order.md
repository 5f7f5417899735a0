# A new leader saved a revoked host's reports

**Found** by an independent test of the collectors, in 7 of 16 rounds with the links failing during `revoke`.

**Cause.** A batch says by which revocations it was checked, and the leader compared that with a cache up to 250 ms old. `revoke` slept for a second to outlast every cache,
but a node could learn that the entry was committed only by becoming leader, long after that second.

**Fix.** The leader reads the revocations from its store when its term begins, and after each change. A lock spans a batch's check and its commit, so every batch in the log was checked by the revocations before it.
Checking in `Apply` would say the same more directly, but needs the caller's certificate in the log, a new format, and an answer that waits for the entry to be applied.

**Test.** `TestANewLeaderGoesByTheRevocationsInItsLog`. The original case then showed it in 0 of 16 rounds.

**Cost.** Uploads wait for one commit during a `revoke`.
