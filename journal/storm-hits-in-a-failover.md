# A failover lost a storm's unpublished hits

**Found by** the project's own journal, which admitted it: above about 400 reports/s, a finding with over 1,000 recent hits could count too few after a change of leader.

**Cause.** An old finding is published once a minute, and a new leader reads back only 25,000 reports, or 5 s if that is more. Findings are published early when half of those reports have passed, but storms were exempt, since they are costly to publish.

**Fix.** A storm is published early too, once half of both limits has passed. **Test:** `TestAStormIsPublishedBeforeANewLeaderWouldMissItsHits`, which checks the rule and plays no failover.

**Cost.** On a busy collector such a finding is written after each 12,500 reports, at most every 2.5 s, with a checkpoint of up to 200 kB.

**Left.** A finding with over 50,000 hits in 100 s does not list them in its checkpoint. A new leader gives them back to it by their times and paths, so its count can be off where two such storms share paths.
