# Removals that lost the data or stopped the group

An independent test of the collectors found three. Two nodes were replaced by the documented steps over a slow link, which left one copy; that disk was then lost, with all 14,748 reports.
A node was removed beside one whose disk hung, and nothing was saved again. Three removals at once, from five nodes with one down, all passed.

## Cause
`Remove` counted the voters that had sent any message in the last second, once, and without a lock. Heartbeats need no disk, and a node that is catching up answers them too.

## Fix
Changes, promotions and the rise of the format take one lock, which a change holds until it is applied or the term ends. Each change begins with a roll call:
the leader commits an empty entry, and waits up to 4 s until a majority of the voters *to be* has saved it. That one fact shows that a node is up, holds all the data and has a disk that works,
so no separate rule is needed for hung disks, full disks or snapshots. `change.vet` also refuses to remove a working copy while an added node has none.

`status` called a node a follower if Raft was sending it entries, also with a hung disk or 1,681 entries behind. It must now hold what was committed 2.5 to 5 s ago.

`members add` still returns before the node has its copy, and now says so. Waiting was considered: a copy can take hours, or never end on a disk that is too small, and the danger lay in the next removal anyway.
A removal that follows at once waits up to 4 s for the newcomer, so scripts for small groups go on working.

The tests are in `change_test.go`.

## Cost
A change takes one more commit. A refusal takes 4 s, or 8 s beside a node that is catching up.
