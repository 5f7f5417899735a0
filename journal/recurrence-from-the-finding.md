# Two Alertmanagers held one returning fault under different labels

**Found by** a second independent test of the clients and connectors.

## How it showed
A fault returned while one member of a cluster was away for 17 s. One had `recurrence="8"`, the other `"19"`, and it paged twice.

## Cause
The label was the finding's revision at the moment when that receiver's sender read it.

## Fix
It is now the finding's `returned`.

## Test
`TestMembersGiveAReturnTheSameLabelsWheneverTheyReadIt`.

## Cost
None.
