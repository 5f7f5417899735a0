# A changed --alert-label left alerts firing for a day

**Found by** an independent test of the clients and connectors.

## How it showed
A label was added by a rolling restart while a fault was on. The fault paged again, and its first alert never resolved.

## Cause
Labels are an alert's identity, and were taken from the present flags.

## Fix
The ledger records the extra labels in use. When they change, each standing alert keeps its own until it resolves.

## Test
`TestAnAlertKeepsItsLabelsUntilItResolves`.

## Cost
A lasting fault stays on its old route. A change of labels in the same restart as the upgrade from 0.3.0 is not noticed, since that version saved none.

## Attempts and wrong guesses
Ending the old alert and raising a new one would follow the new routes at once, but pages twice and reports a repair that did not happen.
