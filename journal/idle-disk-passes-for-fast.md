# An idle disk passed for a fast one

**Found** by CI, once: `TestALeaderStaysWhileAllDisksAreSlow` saw a handover. 72 more runs passed, so it was first put down to chance.

**Cause.** A slow leader gives way to a follower with [under half its delay](leader-that-commits-nothing.md). The delay was a mean over all ticks, those without a write too. A follower that had less to write looked faster, and the group paid for a handover that gained nothing.
Reruns said little, but printing the ratio of the two delays did: in 160 runs it went down to 0.31, and 3 handed over.

**Fix.** The mean is over the ticks that have a write in hand. In 400 runs the lowest ratio was 0.64.

**Not kept.** Asking also for one write of 1.5 s passed the tests, but would keep a leader with 0.3 s writes beside disks of 0.13 s.

**Test.** `TestADiskThatIdlesIsNoFaster`. **Cost:** none.
