# A drained leg was not tested on its return

Found by an independent test of the clients, on real agents.

## Cause
A leg's rate is an even part of its host's, drained or not. So it was tested throughout its drain, up to 2 minutes apart, and nothing marked its return. A drain after the finding had closed was not seen at all.

## Fix
A leg counts as drained while surveys show it unused. In the real lab its first test then ended 6 s after the return.

An earlier attempt at this was taken back, since it still saved no result within 30 s. That has a second cause, which stays as a [limit](../docs/limits.md#collectors-and-commands): too few of the host's traces are answered to be sure of the direction from the host.
Such a test is saved only on its third try, which took 33 s. It was `untested`, with the direction to the host `clean`.

## Test
`TestADrainedLegIsTestedWhenItReturns`.
