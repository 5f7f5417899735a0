# A restart of routing gave two lists, and a late page (open)

**Found** by CI, once, in `TestReroutes` on commit 986611f. FRR restarted on `leaf21`. In place of that switch, two findings listed its links. One was a closed `warning`; during the next step it gained hits of the same outage, turned critical and paged.
That step is about `leaf31`, so the test calls it a false blame. An agent in the rack also stalled for 5 s, just after the outage.

**Cause.** Not found. 36 more restarts on the same commit all passed, 12 of them in the whole test and 24 without its pulled cables. Whether [the fix for another leaf's finding](restart-names-another-leaf.md) or another recent one plays a part is not known.

**Not fixed, and not tried.** Try a stall of one of the rack's agents first.

**Test.** `TestReroutes` is expected to fail so, now and then.
