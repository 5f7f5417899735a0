# Without a topology, total loss gave no finding

**Found by** an independent test of the core.

## How it showed
In the trial mode, a host's link lost everything for 30 s, and there was no finding. The same link at 1% had one in 2.5 s.

## Cause
Total loss shows only as visits that nobody answered. One counts if its peer vouches that it listened, and that was kept by the meter, which needs a topology.

## Fix
Without one, the locator keeps the times at which each address listened, and judges visits by the same rule. They give an `unlocated` finding.

## Test
`TestWithoutATopologyTotalLossIsUnlocated`, with a peer that listened and one that was down.

## Cost
Up to 256 spans for each address, in that mode only.

## Attempts and wrong guesses
Giving the locator the list of hosts as a fabric of one switch would reuse the meter, but it would then name links that do not exist.
