# A failed handover lost claims

**Found** by an independent test of the collectors. Reimaged hosts' heartbeats were taken, and their reports got 422.

**Cause.** Changed claims left the registry before their commit. Only the end of a term was expected to fail one, but so does a handover.

**Fix.** The batch is kept until it commits.

**Test.** `TestAClaimIsSavedThoughItsFirstCommitFails`.

**Cost.** None.
