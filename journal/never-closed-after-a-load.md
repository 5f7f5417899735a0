# A finding never closed once a load left its place without traffic

Found by an independent test of the clients, on real agents. The fix for [unwatched faults](unwatched-is-not-over.md) had caused it.

## How it showed
The hosts behind a lossy uplink were taken out of the topology, or a lossy spine's cables were while its loopback row stayed. The finding stayed open and critical for good.

## Cause
A finding closes once trains have crossed its place or gone round it. Neither can happen where no shortest path takes it, and the load had not removed the place itself.

## Fix
A place that lies on no path between two hosts of one network counts as bypassed. That goes by the topology alone, so a pause or an outage never gives it.

## Test
`TestAFindingClosesOnceALoadLeavesNoPathAcrossItsPlace`.

## Cost
Such a finding closes although nothing has shown a repair. It never ends as `under_traffic`.
