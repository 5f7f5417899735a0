# A new URL for the same Alertmanager left alerts firing for a day

**Found by** an independent test of the core.

## How it showed
A finding had just closed when the collectors were restarted with a name in place of Alertmanager's address. Its alert never resolved.

## Cause
The ledger is kept by URL, and a new one knows only the open findings.

## Fix
The leader lists Alertmanager's alerts every 30 s. It ends one that has this fleet's labels, a finding that is closed or withdrawn, and no entry in the ledger, once it has gone unrepeated for 90 s and for a whole hold. That also ends one that a former leader posted late.

## Test
`TestAnAlertResolvesThoughAlertmanagerHasAnotherURL`.

## Cost
One more read every 30 s. Such an alert resolves minutes late. It needs reads, and the same `--alert-label` as before.

## Attempts and wrong guesses
Carrying the old ledger over was not tried: nothing says that two URLs are one Alertmanager.
