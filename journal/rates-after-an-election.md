# Healthy links showed as drained, and drained ones as healthy

Found by independent tests of the drain hook and of the page.

## How it showed
A new leader called every link watched, and then many healthy ones not. After `resume` healthy links showed as drained for 6 to 10 s, and during a pause a drained one was forgotten.

## Cause
One number, the rate of 15 to 5 s ago, answered three questions. It was published before the agents had checked in, it was 0 for a pause as for a drain, and without it a link passed for watched.
After a load, the former topology's rates were read by the new one's numbers if there were as many links.

## Fix
There are no rates until the roll call is over. `Meter.Uses` tells apart a link that routes are known to avoid, which outlasts a pause and a failover, from one whose hosts have only just begun.
`/v1/fabric` marks the second `unmeasured`, and the page calls only the first drained.

## Test
`TestOnlyADrainedLinkIsEverShownAsUnused`.

## Cost
A new leader has rates 2 s later.
