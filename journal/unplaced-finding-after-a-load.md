# A load made the time of a finding without a place clean

Found by an independent test of the operator's tools, on Linux routers.

## How it showed
A lossy cable had a critical finding without a place, and `between` said `unknown`. After a load that renamed the switches, the same span was `clean` for 5 of 16 pairs.

## Cause
The pair's paths came from the topology of that time, and those of the finding's five-tuples from today's. A host that had moved did the same.

## Fix
Both come from the topologies of that time.

## Test
`TestAFindingWithoutAPlaceKeepsItsBearingAfterALoad`.

## Cost
A question works out at most 256 five-tuples in former topologies. Beyond that, and in topologies that 0.3.0 saved, such a finding is `maybe` for every pair.
