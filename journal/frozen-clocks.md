# A virtual machine that stood still with its clock

**Found by** a review of what this journal admits. Its link could be named for the trains of that time.

**Cause.** The agent saw no gap in its own time. Its peers' stamps jump ahead, but so they do when a delay on its link ends, so this had been left open.

**Fix.** After a delay the trains of that time still come, at once and with old stamps. After a standstill they never do. So if two peers show the same jump, both with trains missing, and no arrival disagrees for 300 ms, the host is blind for that time and says `paused`.

**Test.** `TestAHostThatStoodStillWithItsClockBlamesNoLink`, `TestTheEndOfADelayIsNoStandstill`. No real virtual machine was paused.

**Cost.** A comparison for each arrival. It needs two peers, and a standstill of over 60 ms. One peer whose last train had been over 10 ms late refutes a true one.

**A review of the fix** pointed out that a delay can end by dropping its queue. Each stream now remembers how much delay it has come to take as normal, and a jump of no more than that is none (`TestADelayThatEndsByDroppingItsQueueIsNoStandstill`).
