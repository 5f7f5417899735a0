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
A guess from before the record's last moment is known to be wrong. It gives way to the lowest that is not, if that is within 10 minutes of the record. A leader that waits for agents also asks again any node that was slow to answer.

CI now prints the end of a failed stage last, and keeps the history's record.

## Test
`TestAGuessThatTheRecordRefutesGivesWayToTheNext`, and the short run above.

## Cost
If every clock is wrong, one that is ahead can now move the timeline by up to 10 minutes, where it stood still before. An old backup refutes nothing, so there the agents still decide.

## Attempts and wrong guesses
Taking the middle guess whenever the backup has a skew was dropped on paper: for a minute after a clock's step the skew can be the highest clock's.
The first three runs had two cores each, which only showed starvation.
