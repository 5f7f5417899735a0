# `DropsightBlind` paged after the analysis had caught up

**Found** by an independent test of alerts, on real processes. The collector restarted while `resolved` waited for a webhook, and then paged again.

**Cause.** That alert's finding is not saved. Each leader makes it up with the present time, which looked like a fault that had come back.

**Fix.** The entry saves whether a new spell of lag has lasted long enough to page while `resolved` waited. Only that brings the alert back. Never bringing it back, which was the first idea, would have lost that page.

**Test.** `TestOnlyANewSpellOfLagPagesWhileResolvedWaits`.
