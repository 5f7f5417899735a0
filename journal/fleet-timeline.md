# One timeline across leaders

## Problem
Witnesses' losses are lined up on a timeline that the leader serves in heartbeats. Collectors' wall clocks may be 30 s apart and may jump,
and onsets must hold to 50 ms. Evidence from before and after a failover must still line up.

## Options
| | |
|---|---|
| The leader's wall clock | Steps by the skew at each failover |
| Carry on from the last time in the log | Loses the length of the election, 0.3 to 0.7 s, and a quiet fleet writes nothing |
| Put the time in Raft's heartbeats | One-way: a message that waited in a paused node's socket is wrong by the pause, and nothing shows it |
| **Followers ask, and keep the short round trips** | The error has a known bound |

Only the last was built. The timeline is the monotonic clock plus an offset. A follower samples the leader four times a second, and takes a sample if its half
round trip is less than the present bound plus 500 ppm of drift, or if it contradicts that bound.

The offset is saved with the boot id, so a restart within a boot is exact. After a reboot it is a guess from the wall clock, and marked as one. A new
leader with a guess or an old reading asks the others first, and never starts before the latest moment in the store.

## Measured
Three processes on one machine, which share a monotonic clock, so any change of offset is error. Over 20 kills of the leader the step was 0.03 ms in the median
and 0.07 ms at most. After killing all three it was 0.3 ms. Over a real network, add half the round trip's asymmetry.

## After every node reboots
All readings are then guesses. At first the new leader went by its own, so one clock that was two years ahead moved the timeline, and retention erased everything.
The leader now takes the middle guess, the lower of two. A lone node with a wrong clock still jumps ahead, but [retention](retention.md) no longer goes by the timeline.
The middle guess counts only if another is within 2 s of it; otherwise the next lower one does. The history check had put one clock right just before a second
reboot, too late to be saved, and set another wrong, so the middle guess was 30 s ahead. For two of three clocks that are wrong by the same amount, see [group-clock](group-clock.md).
The time since boot used to be a floor on the time that had passed. It is not one: a disk that moves to a host with a year of uptime would gain that year.
