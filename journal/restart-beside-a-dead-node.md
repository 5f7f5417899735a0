# A restart while another node is down (open)

With one node of three down, a second that restarts waits for it, although two are up. The [rejoin rule](rejoin.md) had named this as its price, and a review of the admitted limits listed it as a bug.

## After a crash it cannot be fixed
A and B save a write while C is cut off. B dies, and A comes back with an older disk. To A and C that looks just like a run in which A crashed a moment earlier and nothing was written.
Any rule that serves in the second run loses the write in the first. So serving with two of three cannot hold together with the promises that a saved report survives one lost disk, and that a rolled-back node needs no help.
The same holds for four of five that start cold.

Demoting an absent node by itself would get round that, but then the group would stop where it now goes on: B is away, C dies, and B returns.

## After a stop: built, and taken out again
A node that stops in good order knows its own promise. It left that, as a *will*, in the memory of as many others as no census can do without: one of three, or two of five.
At its next start it needed only those. Upgrades and reboots then worked with one of three down. The danger is a will that is used twice, with a run in between.

| How | What prevented it |
|---|---|
| The run in between started on another holder's word | The will named its holders, and counted only if all gave it |
| A holder is asked again | It gave the will to one session only |
| The will arrives after the next start | It carried a ticket that each question renewed |
| The members changed, so that no holder is needed | A change voided the will |
| A start with `--trust-disk` asked no holder | A holder that heard from the node dropped the will |

**The last row was wrong.** An independent test of the collectors stopped A, cut its holder B off, and started A once with `--trust-disk` on its own disk, which the manual calls safe. A and C saved 500 reports.
A then lost its disk while C was paused, took the old will from B, and voted. All 500 were gone, in 3 of 3 runs. The same test found that a follower left its will with the leader alone, so it still waited if the leader was the node that died.

A token on A's disk, erased at each start, would stop an empty disk. It would not stop a copy that was taken during that stop, which is when copies are taken. B has then seen the same as in a plain restart beside a dead C, so no rule on A and B can serve in one and wait in the other.
A wait has an override and loses nothing, so wills went.

The first sign was there earlier: the exhaustive search of the rejoin rule did not model wills, and their own notes admitted the holder that is cut off. That was taken for too rare to matter.

## Tests
`TestOldDisksWaitForTheNodeThatKnowsBetter` plays a run in which not waiting would lose writes. `TestANodeRestartsWhileAnotherIsDown` is expected to fail. `TestAnOldDiskWaitsAfterACleanStopAndATrustedStart` fails with wills.

## Cost
None against 0.3.0.
