# A returning Alertmanager paged again for every fault of its downtime

**Found by** a second independent test of the clients and connectors.

## How it showed
One member of a cluster of two was stopped. Three brief faults paged through the other, and resolved. When it came back, all three paged again.

## Cause
Each member is a receiver with its own ledger, and a closed finding is owed to a receiver for 24 hours. The cluster's own log said resolved, so it took them for new.

## Fix
When a member takes a `resolved` for an alert that it has had in full, the leader tells the other members' senders. One that is still trying to fire that alert resolves it instead.

## Test
`TestAMemberThatWasAwayPagesOnlyForWhatNoOtherHasResolved` and `TestAMemberThatWasAwayDoesNotPageForAReturnThatIsOver`.

## Cost
Alertmanagers that are listed together, but are no cluster, miss brief faults of their downtime. The message between senders is not saved, so a failover in that quarter of a second repeats a page.

## Attempts and wrong guesses
Reading the other member's ledger cannot tell an alert that it resolved from one that it never had, as when it was added later. That would have lost pages.

The first version stood down only an alert that had yet to fire. An independent test of the fix had a fault return and end while the absent member was still owed `resolved`, and that paged again.
