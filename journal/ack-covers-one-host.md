# Acknowledging one dead host muted hosts that died later

**Found by** an independent test of the clients and connectors.

## How it showed
One host died and its finding was acknowledged. Three more died 20 s later, joined its alert, and nobody was told in 135 s.

## Cause
A shared alert was quiet if its first finding was acknowledged, whatever its members were. Silences already needed to cover every member, and a silenced alert took no new ones.

## Fix
One function says whether a finding is quiet, for either reason. A shared alert is quiet only if all of its open findings are, and a quiet finding's alert takes no members.

## Test
Three cases of `TestGroupHidesNothing`.

## Cost
One `ack` no longer quiets the alert of a whole roll-out. Silence the hosts, or silence the alert in Alertmanager.

## Attempts and wrong guesses
Letting an acknowledgement cover the members that had joined before it would be handier. But a group is sent again only when it doubles, so the operator may never have seen those members.
