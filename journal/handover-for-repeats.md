# A leader that could not repeat an alert kept the lead

**Found by** an independent test of the core.

## How it showed
A fault had paged. The leader alone lost its way to Alertmanager, which then restarted and forgot the alert. The alert stayed missing.

## Cause
Only events that were waiting counted towards a handover, and a repeat is no event.

## Fix
A repeat that has failed counts too. For repeats alone, the lead goes only to a peer that keeps every Alertmanager that this node reaches, or two such nodes would swap every 30 s while any alert stands.

## Test
`TestLeaderThatCannotRepeatAnAlertHandsOver`.

## Cost
While an alert stands and an Alertmanager is down, each collector sends the receivers a `HEAD /` every 5 s.

## Attempts and wrong guesses
Repeats first counted only while no event waited anywhere. An independent test of that found that a webhook which was down for all nodes kept the lead where it was.
