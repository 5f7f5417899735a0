# A handover to a slow follower failed every 5 s

**Found by** an independent test of the collectors' group.

## How it showed
Only one follower could reach the alert receiver, and its disk was slow. Each handover to it failed, nothing paged, and faults got no finding.

## Cause
Raft gives a transfer one election timeout, and the successor must sync its vote within it. Meanwhile the leader refused commands as if it were deposed.
Its term then went on, but those who had been refused had given up.

## Fix
A command commits, or its term ends. During a handover commands wait, and go ahead if it fails.
The successor gets 2 s, and the request to stand is repeated.

## What went wrong on the way
With only that, the case still failed. The slow node won, and seems to have handed straight back because its disk was slow: two rules pulled against each other.
A leader with a slow disk now gives way only to a node that reaches the same receivers, unless its disk hangs.

## Cost
A command can wait for as long as a failed handover takes. A slow node that alone can page stays leader, so commits are as slow as its disk.

## Tests
`TestAFollowerWithASlowDiskTakesOver`, `TestAHandOverThatFailsRefusesNoCommand`, `TestALeaderGivesWayToAnUnsuitedNodeOnlyOnceItsDiskHangs`.
