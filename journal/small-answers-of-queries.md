# Five small wrong answers of queries and events

**Found by** a second independent test of the clients and connectors.

## How it showed
`findings --follow --kind` showed a finding as open for ever once its kind changed. A search for "TOR AGG PORT" found nothing. A page of reports had 7.2 MiB. A silence until a time at +24:00 gave 500. A `verified` event of an acknowledged finding was not `quiet`.

## Cause
Following dropped only the state from its filter. A port had to follow its own device's full name. Pages were measured as saved, in CBOR. Go reads that offset, and cannot write it. The event was built with no regard to acknowledgements.

## Fix
Following also reads all changes, and shows those of findings that it has shown. A port fits if any earlier word fits its device. A page is cut by its length as sent. The time is refused with 400. The event's meaning is fixed at its first try, with `quiet`.
A lead from reading went with them: silences on every link of a shortlist now cover it even if it names a host too.

## Test
`TestFollowShowsTheEndOfAFindingThatLeavesItsFilter`, `TestSearchFindsPortsNamesAndIDs`, `TestAPageOfReportsIsBoundedAsSent`, `TestSilencesAddUpAndALiftIsOnRecord` and `TestATestOfAnAcknowledgedFindingIsQuiet`.

## Cost
A filtered `--follow` makes a second request every 2 s, and receives every finding's changes.
