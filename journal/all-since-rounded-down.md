# `all_since` claimed reports that were gone

**Found** by an independent record of clients' requests: about 200 reports from after that moment had been removed.

**Cause and fix.** The oldest report's time was rounded down to the second. It is now rounded up, which costs nothing.

**Test.** `TestStoredClaimsNoTimeBeforeTheOldestReport`.
