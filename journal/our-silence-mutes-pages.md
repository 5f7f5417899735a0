# dropsight's own silence muted pages for a day

**Found by** an independent test of the clients and connectors.

## How it showed
Three ways, each with a real Alertmanager. A proxy answered 500 to the one request that ends a silence. Alertmanager crashed, and came back with a silence that had been ended. A restore forgot the acknowledgement that a silence stood for.
Each time a critical, unacknowledged alert was `suppressed`, and would have stayed so for 24 hours.

## Cause
Silences were looked at only when the ledger said that the alert was or had been quiet. So what dropsight believed decided, and not what Alertmanager held. A 500 also counted as a final refusal.

## Fix
Every send reads its alerts back, with one request for up to 200. An alert that is not quiet and has `silencedBy` gets its silences listed, and dropsight's own are ended. Standing alerts are sent every 30 s, so any stray silence lasts at most that long.
If one cannot be ended, that finding's event counts as undelivered, which shows in `status` and the metrics. A 500 is now a failure to retry.

## Test
`TestASilenceThatCouldNotBeEndedMutesNoLaterPage` and `TestOnlyOurOwnStraySilenceIsEnded`, with a real Alertmanager.

## Cost
One more GET for each batch, and one for each alert that someone else has silenced, every 30 s.

## Attempts and wrong guesses
Retrying the `resolved` event until its silence is gone looked like the cure for the 500. It would hold the finding's next page behind a request that a proxy may refuse for ever. So ending a silence is only tried there, and the next page checks for itself.
