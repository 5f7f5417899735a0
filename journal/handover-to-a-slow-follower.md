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

## Writes of over about a second
An independent test of the fix, with syncs of 0.9 s, paged 0 of 10 faults: the successor needs two writes, of two syncs each.
We tried a patience that goes by the successor's own pace. In one run on 2 cores the first handover then worked, but only 7 of 10 faults paged in time, and one got no port.
With syncs of 1.5 s, `status` timed out. So such a node makes a poor leader, and we undid that.

The lead now stays where it is, and only the requests to the receiver go through that follower. The leader still decides and records what is sent, so nothing waits for the slow disk.
It does so when the follower's disk is strained, when a handover fails, and in the 30 s after its own last one. A follower passes requests only to the servers of its own receivers.
Like any proxy, one that hangs with a request in hand can deliver it late.

## Cost
A command can wait for as long as a failed handover takes. A slow node that alone can page stays leader, so commits are as slow as its disk.

## Tests
`TestAlertsGoThroughAPeerThatCannotTakeTheLead`, `TestADetourLeadsOnlyToANodesOwnReceivers`, `TestAFollowerWithASlowDiskTakesOver`, `TestAHandOverThatFailsRefusesNoCommand`, `TestALeaderGivesWayToAnUnsuitedNodeOnlyOnceItsDiskHangs`.
