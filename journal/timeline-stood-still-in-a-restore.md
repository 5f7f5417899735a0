# The timeline stood still through a restore

**Found by** repeating `lab history --nodes 3 --faults 110 --seed 1`, after CI had failed in it with no trace of why.

## How it showed
On three cores, 25 of 28 runs failed. 23 had `timeline`: it went back by up to 1.7 s across a restore, and troubles of those seconds often got no finding. Three had `disobeyed`, which is [a resume that was undone](resume-during-a-plan.md). One had only late findings.
`lab history --nodes 3 --faults 10 --kinds restore,kill --seed 1` shows it in 30 s. Which of these failed CI is not known.

## Cause
Restored nodes guess the timeline from their wall clocks, less the group's skew in the backup. The lab's clocks are 15 s apart, and its clients give no time.
With no two guesses alike the leader took the lowest, which is right only if the skew had come from the lowest clock. Otherwise that guess lay before the backup's last moment, and the timeline went on from that moment as if no time had passed.
Which clock the skew comes from depends on who answers a poll during earlier faults. So one seed passed or failed by chance.

## Fix
The leader saves each node's own skew, once one is over 1 s from what a restore would assume. Restored nodes at those addresses correct their guesses by it, so they agree again, and outvote one whose clock has been set since.
A leader that waits for agents also asks again any node that was slow to answer.

CI now prints the end of a failed stage last, and keeps the history's record.

## Test
`TestRestoredNodesGoByTheSkewsOfTheirOwnClocks`, and the short run above.

## Cost
One small write when a node's clock has moved by a second. Older versions keep the new note and do not read it.

## Attempts and wrong guesses
The first fix took the lowest guess that was not before the backup's last moment. It passed 6 of 6 runs on three nodes, and failed 2 of 4 on five, whose clocks are only 7.5 s apart: a restore takes nearly that long. It is gone.

Taking the middle guess was dropped on paper: for a minute after a clock's step the skew can be the highest clock's.

The first three runs had two cores each, which only showed starvation. Five nodes on three cores also give findings after over 15 s, which is `late-under-strain`.

Short runs of only restores, kills, clock jumps and reboots of all nodes leapt by 30 s in 2 of 6. In the one that was read, a clock was set right just before the second of two reboots in a row, too late for its node to save that, and another came up wrong by as much. That is the stated limit for two wrong clocks.
