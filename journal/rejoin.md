# Rejoining with a disk that may be old

## Problem
A write is on A and B. A's disk is rolled back, and B is down. A and C elect a leader, and the write is gone, though only one disk failed.
A cannot tell that anything happened. `TestOldDisksWaitForTheNodeThatKnowsBetter` is this case.

## The rule
At every start a node asks the others for their term and the end of their log, and takes no Raft message until enough have answered. It then acts as if it
remembered the worst: it has voted in the highest term, and its log reaches the furthest end. It backs no candidate with less, itself included.

These were worked through on paper, and dropped:

| Option | Why not |
|---|---|
| No vote until the node's own log has caught up | After a cold start with logs of 100, 99 and 99, only the first may vote. Nobody is elected, so nobody catches up |
| Rejoin under a new id, as a learner | Needs a leader to change members, so it fails at a cold start too |
| A new term at every start | Simple, but each restart of a follower costs an election and the locator's memory |
| Any majority of the others, and no more | Right for three nodes, where that is everyone. Wrong for five: see below |

## The cases that took thought
**A silent node holds the old self's word.** Of five, X confirms an entry to leader L, forgets it, and asks A, B and D, who lack it.
Then it reaches D, and L commits with X's stale confirmation. X, A and B can now elect a leader without it. A stale vote does the same.
So unless *all* answer, X moves its majority to the next term and asks again; they then refuse what is still on its way. One term is enough
because a node that gets a pre-vote first moves up to the asker's term, so no candidate is ever two terms ahead of a majority.

**The leader overrates a follower.** It never lowers a follower's match index within a term. Its next heartbeat commits an index that the wiped follower
lacks, on which the library panics, or, after a rollback, commits the wrong entries. Clamping the index would stall instead, as the leader
has nothing to send. The follower now checks each heartbeat against what it has confirmed since it started, and if need be moves to a new term. The leader
stands again at once. A plain restart causes no election.

**New group or wiped node?** A group is founded only when every peer answers that it is blank, and then by one of them; the rest get a snapshot.
Its random name keeps out disks of other groups, such as survivors of a restore. A blank node does not count towards a mere majority.

**The end of the log may exist nowhere.** A leader reports entries that it has not synced yet. So a node that is short of its bound, with no leader, asks again.

**The disk may predate the members.** The newest list among the answers counts, and `--peers` if the disk says that the node stands alone.

## Two old disks of five
0.2.0 took any three of the other four. A write is on L, X and Y; X and Y come back old while L hangs. Each counted the other, and with the two that never had the write
they elected a leader: 1,977 of 18,451 acknowledged reports were lost on separate machines. The argument on paper had assumed that only the asker forgets.

A node is now a *witness* once it has its promise and its log has reached it. Every quorum that the asker was in has two other members. It is safe unless both could be silent or forgetful,
and only one other disk may be old. So it needs all four answers, or three witnesses.

| Option | Why not |
|---|---|
| Always hear everyone | Safe, but with one node of five dead no other could restart |
| A node that is still behind passes its promise on | It would count sooner. But a promise can name entries that no disk has, and nodes would hand that bound round for ever |
| Let four of five start cold | Not safe under any rule: the four cannot tell it from the case above |

`TestNoOrderOfRestartsAndOldDisksLosesAWrite` searches every order of confirmations, restarts, old and empty disks, censuses among any nodes, and elections, for one write, using the real census and promise.
That is 2,317 states for three nodes and 436,835 for five, in 6 s. No state loses an acknowledged write, and from each a leader is elected once all are up. With 0.2.0's rule, or without the move to a new term, it finds a loss.
It does not model two votes in one term. Changes of members have [a search of their own](growth-hidden-from-a-start.md).

Its first run found a loss in the new rule too. It had counted a disk as mended while the term that the node had learnt was only in memory, and then harmed two more. A node that `status` calls a follower has saved that term, so the model was wrong.
Saving a fence before answering it would also close that, but then one slow disk would time every census out.

## The price
With one node of three down, a second that restarts waits for it. Of five, with one down, so do two that restart together. `--trust-disk` overrides that for one start. [No rule can do better](restart-beside-a-dead-node.md), not even after a stop in good order.

## Timeouts
Elections take 350 to 700 ms, counted in ticks of a loop that never waits for a disk. Over 20 kills of an idle leader, another answered after 331 to 647 ms (median 461).
With three nodes, 1,000 reports/s and 16 spinning processes all on two cores, 60 s passed without an election.
