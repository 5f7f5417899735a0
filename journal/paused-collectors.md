# A fault during a pause of the collectors got no finding

**Found by** an independent test of the core. It stopped the collectors, and had the lab's clock hold their monotonic time, as a hypervisor may. No real virtual machine was used.

## How it showed
A 1% fault of 3 s within a pause of 10 or 60 s got no finding in 8 of 8 runs, although its losses were saved. With a lone collector `between` said `clean`, and the next fault was dated early.

## Cause
The timeline is the leader's monotonic clock, so it fell behind by the pause. Hits from "the future" are all put at one instant, which passes for a single burst. Agents' readings counted only after a reboot.

## Fix
A node remembers for a minute that its wall clock stepped ahead. If an agent's reading is ahead too, and by no more, the timeline makes the step before that agent's request is handled. A wrong clock alone moves nothing, and nor does a lying agent.

## Test
`TestTheTimelineCatchesUpOnlyIfWallClockAndAgentBothRanOn`. The first case then gave both findings, within 0.4 s of the truth: once with one node and 10 s, once with three and 60 s.

## Cost
A clock that jumps ahead and an agent that lies, in the same minute, can together move the timeline.

## When the wall clock stood still too
If the wall clock stood still too, only agents know. Going by them alone was dropped on paper. The first to call gets the old time before a second can bear it out, so requests would have to be held back; and any two hosts could then move a running fleet's timeline.
`TestAgentsMakeUpForAPauseThatStoppedTheWallClockToo` was expected to fail, until [the timeline followed a majority](timeline-follows-a-majority.md).
