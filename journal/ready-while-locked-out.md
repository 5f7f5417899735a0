# `ready` said yes for an agent that every collector refused

**Found by** an independent test of the operator's tools.

## How it showed
A host missed a rotation of the authority, and got 401 from every collector. `dropsight-agent ready` still exited 0.

## Cause
Once ready, only 403 and 404 counted as refusals. Everything else was taken for lost touch, which does not end readiness.

## Fix
401 and 409 are refusals too.

## Test
`TestOnlyARefusalEndsReadiness`.

## Cost
None.
