# A corrected webhook never got the pages that it had missed

**Found** by an independent test of alerts, on real processes. The pager had a mistyped URL during three faults, beside a second webhook that worked. Once corrected, it got none of them.

**Cause.** A returning webhook went on from the ledger with the fewest events waiting. That was the other webhook, which had never stood in for it.

**Fix.** The roster keeps the webhooks that left in each of the last 16 changes. One that returns takes on every page that those which left after it never took, unless it has had that page itself. That also covers a second typo, and leaders that alternate during a rolling restart.

**Cost.** Flags do not say which URL replaces which. A returning webhook can hear of faults that an unrelated, broken and removed webhook missed. A URL that was never in use still hears only of open findings.

**Test.** `TestACorrectedWebhookHearsWhatItMissedThoughAnotherTookIt`.
