# A leader that woke from a hang fired an alert that had been resolved

**Found by** an independent test of the core.

## How it showed
The leader was stopped with SIGSTOP between its read of Alertmanager's status and its post. Its successor resolved the alert. On waking it posted: a second page, and an alert that fired for 24 hours.

## Cause
The lead was confirmed once a round, before a send that may wait 10 s for a read.

## Fix
A majority confirms the lead before each request that changes anything in Alertmanager.

## Test
`TestALeaderThatIsDeposedDuringASendPostsNothing`.

## Cost
Each post takes one more round trip among the collectors. Alertmanager cannot refuse a former leader, so a post that is held up after that check still arrives. The leader [ends that alert](stray-alerts.md).
