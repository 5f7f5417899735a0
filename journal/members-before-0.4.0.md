# Beside a member older than 0.4.0, nodes disagreed

**Found by** independent tests of the group and of upgrades.

## How it showed
Nodes listed different reports, and a confirmed pause was lost.

## Cause
0.5.0 deleted the code that kept its commands within what such members understand. Only the changelog forbade the mix.

## Fix
A starting node stays out while any member that answers is too old, and names it. A leader raises the format to 0.4.0's before anything else,
so an old member that was down stops at that entry.

## What went wrong on the way
We thought those two covered every order. An independent test of the fix found a third: a new follower under a leader of 0.4.0, while a fifth node of 0.3.0 was down.
The follower packed a merged report, which the old node could not list after its return. A node now answers 503 to merged reports while the format in force is below 0.4.0's.

## Cost
An upgrade from before 0.4.0 goes through 0.4.0, or stops all collectors. The changelog already said so.

## Tests
`TestANodeWaitsWhileAnotherCannotReadWhatItWrites`, `TestMergedReportsWaitUntilEveryMemberReadsThem`.
Three outside scripts that needed the forbidden mix were replaced by one independent tester, and another judged each replacement stricter.
