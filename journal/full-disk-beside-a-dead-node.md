# A disk that was full for a moment stopped a group of two (open)

**Found by** an independent test of the core.

## How it showed
With one node of three down, a second's disk was full for 3 s. The group then waited for the first to return, or for `--trust-disk`. Nothing was lost.

## Cause
A node whose disk has failed opens its files anew and trusts them no more than at a start, since a failed sync may have dropped writes. So it pays [the price of a restart](restart-beside-a-dead-node.md).

## Not fixed
No fix was built. The process still knows what it told the others, so it could hold itself to its last term and entry in place of asking them. That changes the rule on which acknowledged data rests, and the exhaustive check of that rule would have to model it first.

## Test
`TestADiskFailsForAMomentWhileAnotherNodeIsDown` is expected to fail, as `restart-waits`.
