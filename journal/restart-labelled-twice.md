# One restart during an outage gave two findings

**Found by** an independent test of the core.

## How it showed
The collector was down for 78 s, and an agent restarted at the start of that. There was one `restarted` finding at the true time, and another at the moment that the collector came back.

## Cause
A restart is learnt twice: from the first heartbeat of a new run, and from the agent's report. They were matched by time, and a new leader knows no better time for the first than now.

## Fix
They are matched by run. Whichever comes second takes in the span of the first.

## Test
`TestARestartDuringAnOutageIsOneFinding`, in both orders.

## Cost
Such a finding lasts until the agent was heard again.

## Attempts and wrong guesses
Sending the run's age in heartbeats would give the exact time, but not for agents of older versions.
