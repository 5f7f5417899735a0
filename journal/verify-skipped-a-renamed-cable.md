# `verify FINDING` skipped a renamed cable

Found by an independent test of the operator's tools, on Linux routers.

## How it showed
A load renamed one switch of a closed shortlist. `verify` of that finding tested the other cables and exited 0, while the renamed one lost 1%.

## Cause
Cables that the topology lacked were left out, and the request was refused only if none remained.

## Fix
The answer has an `untested` result for the first such cable. It is not saved, since the finding already counts a cable without a test as untested.

## Test
`TestAFindingsCableThatTheTopologyLacksIsUntested`.

## Cost
Such a finding never verifies as `clean`. Its cables must be tested by port.
