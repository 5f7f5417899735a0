# A failover closed the finding of a host that was still stopped

**Found by** an independent test of the core.

## How it showed
An agent was restarted, and 8 s later stopped. After a change of leader its finding closed, and reopened as "has not been heard since".

## Cause
The stop joined the `restarted` finding, as in a crash loop. A new leader took a host for away only if its finding's cause was `silent` or `stopped`.

## Fix
Such a finding's checkpoint says why the host is away, and its text says that the agent was stopped.

## Test
`TestTheNextLeaderKnowsThatARestartedHostHasStopped`.

## Cost
A few bytes with those findings.
