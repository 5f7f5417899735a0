# A dry run passed a load that was then refused

**Found by** an independent test of the operator's tools.

## How it showed
`topology load --dry-run` exited 0 for a file whose load got 409, because a paused host was in doubt. It was also silent about a new host that the load revoked.

## Cause
The dry run compared two files in the client, which knows neither ids nor pauses, silences and revocations. The refusal was added to the collectors alone.

## Fix
The dry run also sends the file to `PUT /v1/topology/dry-run`. The leader takes the steps of a load, planning included, on a copy of its settings. A refusal makes the command exit 1.
It is a route of its own and no parameter of the load, so that no older collector can overlook it and load the file. If an older one answers, the command says what it could not check.

## Test
`TestADryRunForetellsRevocationsAndRefusals`, which also checks that nothing changes.

## Cost
A dry run costs the leader one plan.
