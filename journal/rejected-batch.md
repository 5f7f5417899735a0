# A rejected batch of alerts was never split

**Found** by an independent test of alerts, on real processes. Behind a proxy that takes 8 KiB, 24 pages became due together after a restart, and none arrived.

**Cause.** All events of a failed send got the same time for their retry, so the same batch was sent for ever.

**Fix.** A lane halves its batch at once after a rejection, and keeps that size until it is idle. Any rejection counts, not only 413, since firewalls answer 403 and one bad alert can draw a 400.

**Rejected.** Splitting recursively inside one send costs 400 requests a try when a receiver rejects everything.

**Cost.** Such a receiver gets about eight more requests, and then single alerts.

**Test.** `TestARejectedBatchIsSplit`.
