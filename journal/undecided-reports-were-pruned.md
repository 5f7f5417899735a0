# Reports were pruned between their reading and their finding

**Found** by an independent test of the [fix for unread reports](reports-stay-until-read.md). With backlogs as large as the reports' room, 4 of 18 critical findings had no report left. If the leader was also killed, 1 or 2 of 18 faults got no finding.

**Cause.** The locator saves how far it has read while the hits are still only in its memory. Retention spared such reports only in the newest half of the room. The wrong guess was that no backlog would pass that half, since admission stops there. But admission counted only unread reports, and the locator reads faster than it decides.

**Fix.** No report of harm goes for want of room until 15 s after it was read. Admission bounds those reports too, to twice the room or 64 MiB. What earlier leaders read does not count towards that bound, or each failover with a full room would refuse uploads for 15 s.

The first version spared harmless reports too, within one room. That allowed only one room of uploads in 15 s, and 1,300 backlogs were on course to take over 5 minutes.

**Test.** `TestABacklogThatIsLargerThanTheRoomStaysUntilItIsDecided`.

**Cost.** In a burst, reports can take twice their room for 15 s. A leader removes no report of harm for want of room in its first 15 s.
