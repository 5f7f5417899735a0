# A change of leader resolved a brief fault before it had paged

**Found by** an independent test of the core.

## How it showed
With `group_interval: 7m`, a brief critical fault joined a group that had just been notified. The leader was restarted 5.5 minutes later, the alert resolved, and nobody was paged.

## Cause
How long to hold an alert comes from Alertmanager's routes, which each send reads. A new leader decided before its first send, by the default of 5 minutes.

## Fix
The ledger keeps the last hold that was read. If none was, a new leader ends no hold until Alertmanager has taken something from it, which its first repeat brings about.

## Test
`TestANewLeaderHoldsAnAlertAsLongAsTheRoutesWait`.

## Cost
Where the routes have never been read, an alert that is due to resolve is repeated once first after a change of leader. The ledger has one more field, which older versions pass over.

## Attempts and wrong guesses
At first every new leader repeated before it resolved. An independent test of that found that a cluster's member which returned after five minutes then paged for a fault that was over. `TestAnAlertmanagerThatReturnsToANewLeaderIsNotToldToFireWhatIsOver` shows it.
