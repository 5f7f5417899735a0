# Bursts of routes hid a brief total loss

**Found by** an independent test of hosts. A daemon replaced 20,000 routes that no probe takes, twice a second. 4 of 24 blackouts of 2.5 s on that host's link got no finding.

**Cause.** When the kernel's announcements overflow, a route can be wrong for a moment unseen. All total loss of such a time was excused.

**Fix.** Each reading lists the routes anew. A loss of all visits that began before a reading and lasted beyond it is not excused, since that reading would have shown its route.

**Test.** `TestUnreadRoutesExcuseNoLossThatOutlastsAReading`. Two older tests demanded that blackouts of 2.5 and 3 s be excused. They now lose a moment, or one peer.
On real agents 6 of 6 blackouts paged, which is too few to prove the gain.

**Left.** Where listing routes takes 300 ms or more, readings are 3 s apart, and a blackout can still fall between two.
