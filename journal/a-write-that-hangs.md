# A node whose write hung stayed a follower

**Found by** an independent test of the collectors' group.

## How it showed
It showed as `follower`, was sent agents, logged nothing, and could ignore SIGTERM.

## Cause
Writes run beside the node's loop, so it went on answering heartbeats. Only a leader timed its disk.

## Fix
A call to a disk cannot be cut short, so the node acts as if it were cut off while one has taken over 15 s (`replica/hung.go`), and says why.
Time is counted in polls, so a paused machine does not blame its disk. A node that is told to stop exits without waiting for such a call.

## What went wrong on the way
- The first attempt stopped only what came in. The node still asked for votes, so the leader took it for alive. It now sends nothing either.
- The first stop had a flat deadline of 15 s. Under the race detector a node with a large topology took longer, and exited with "check its disk".
  We first blamed a change to topology loads for that failure. Only a hung disk cuts a stop short now.
- The node first left Raft whichever file hung. An independent test of the fix showed that a hung `state.db` beside a dead node then stopped the group, where 0.5.0 went on.
  Acknowledgements need only the log. So such a node now goes on saving entries and voting, and its replies tell the leader to send it no agents.
  It stands for election only when nobody else has won. Never standing would stop the group when it has the longest log.

## Cost
A disk that needs over 15 s for one write to the log takes its node out of the group for the rest of that write. So does a hung `state.db` once 1 GiB of entries wait for it.
Nothing is lost. Reads of a mapped file are not timed.

## Tests
`TestANodeWhoseWriteHangsWithdrawsAndSaysWhy`, `TestAHungStateFileBesideADeadNodeStopsNoWrites`, `TestManySlowWritesAreNoHang`, `TestOnlyAHungDiskCutsAStopShort`.
