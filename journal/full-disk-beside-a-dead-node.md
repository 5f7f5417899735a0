# A disk that was full for a moment stopped a group of two

**Found by** an independent test of the core.

## How it showed
With one node of three down, a second's disk was full for 3 s. The group then waited for the first to return, or for `--trust-disk`. Nothing was lost.

## Cause
A node whose disk had failed opened its files anew and trusted them no more than at a start, since a failed sync may have dropped writes. So it paid [the price of a restart](restart-beside-a-dead-node.md).

## Fix
Unlike a new process, this one knows what it told the others. It remembers its last entry, term and vote (`replica/resume.go`).
If the reopened files reach as far, it has broken no promise and goes on. If only the term or vote is missing, it takes that term and gives no second vote in it.
Files that have lost an entry make it wait for the others, as before.

## Cost and what is left
None in time. The exhaustive model of rejoining does not have this path; the tests below and the fault histories do.
A restart beside a dead node still waits, since a new process has no such memory.

## Tests
`TestADiskFailsForAMomentWhileAnotherNodeIsDown`, which was an expected failure. The opposite case is `TestADiskThatFailsAndComesBackOldWaitsForTheOthers`.
