# A list stayed for good when leaders changed just before it was narrowed

**Found by** `lab history --nodes 5 --faults 100 --seed 2 --rate 500`, on too few cores.

## How it showed
`missed`: a loss on one uplink ended as a list of five links, although the search and the veto had both come to that uplink alone.

## Cause
A published place is replaced only by one that has passed the veto for a second. The leader was lost within that second, and so was the next. Leaders after that did not know of the wait, and vet no finding whose hits are over 15 s old.

The list itself came from a first weighing without tallies. Heartbeats that arrived while the leader read old reports lost theirs, and still answered its roll call. That gave such lists in 3 of 168 troubles with `--operations`.

## Fix
Heartbeats now wait, for up to 5 s, until the old reports are read.

The checkpoint says that a place is waiting. A new leader then vets it whatever its age, and starts the second again. Older versions pass over the new field.

## Test
`TestANewLeaderNamesAPlaceThatHadOnlyToLast` and `TestHeartbeatsKeepTheirTalliesWhileANewLocatorReadsOldReports`.

## Cost
A few bytes in such a checkpoint. A busy leader holds up to 5 s of heartbeats in memory, and its first step can come half a second later.

## Attempts and wrong guesses
Vetting every inherited list again was dropped on paper: a new leader knows less of old route changes, and could name what its predecessor had rightly only listed.
