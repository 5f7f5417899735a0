# Reports were pruned between their reading and their finding

**Found** by an independent test of the [fix for unread reports](reports-stay-until-read.md). With backlogs as large as the reports' room, 4 of 18 critical findings had no report left. If the leader was also killed, 1 or 2 of 18 faults got no finding.

**Cause.** The locator saves how far it has read while the hits are still only in its memory. Retention spared such reports only in the newest half of the room. The wrong guess was that no backlog would pass that half, since admission stops there. But admission counted only unread reports, and the locator reads faster than it decides.

**Fix.** No report goes for want of room until 15 s after it was read. Admission bounds those reports too, to the whole room or 64 MiB. What earlier leaders read does not count towards that bound, or each failover with a full room would refuse uploads for 15 s.

**Test.** `TestABacklogThatIsLargerThanTheRoomStaysUntilItIsDecided`.

**Cost.** In a burst, reports can take twice their room for 15 s. A leader removes nothing for want of room in its first 15 s.
