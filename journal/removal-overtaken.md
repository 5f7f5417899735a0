# A removal that had failed undid a later add

**Found by** an independent test of the collectors.

## How it showed
While a newcomer caught up, `members remove X` failed, because the follower that had passed it on was cut off. `members add X` then succeeded. Two seconds later X was removed.

## Cause
A removal waits up to 4 s for newcomers before it takes the lock on the members, so the add overtook it.

## Fix
A removal is refused if an add of the same node has begun since it did.

## Test
`TestARemovalThatWaitsUndoesNoLaterAdd`.

## Cost
None.

## Attempts and wrong guesses
Waiting inside the lock would keep the newcomer from getting its vote, which takes the lock too.
