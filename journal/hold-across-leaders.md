# A change of leader resolved a brief fault before it had paged

**Found by** an independent test of the core.

## How it showed
With `group_interval: 7m`, a brief critical fault joined a group that had just been notified. The leader was restarted 5.5 minutes later, the alert resolved, and nobody was paged.

## Cause
How long to hold an alert comes from Alertmanager's routes, which each send reads. A new leader decided before its first send, by the default of 5 minutes.

## Fix
A new leader ends no hold until Alertmanager has taken something from it, which its first repeat brings about. The ledger keeps the last hold that was read, for a leader whose read fails.

## Test
`TestANewLeaderHoldsAnAlertAsLongAsTheRoutesWait`.

## Cost
After a change of leader, an alert that is due to resolve is repeated once first. The ledger has one more field, which older versions pass over.
