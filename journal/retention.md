# What ages data, and what goes first

## No clock may age data
Three collectors rebooted, and the one whose clock was two years ahead won the election. Within 15 s retention had erased every finding and report.
Age was the distance on the fleet timeline, and after a reboot only a wall clock knows where that stands.

| Option | Why not |
|---|---|
| Let a majority of clocks agree on the time | It protects three nodes, but not one. Nor does it cover a monotonic clock that jumps on the leader |
| Never move the timeline across a reboot | Agents keep running, and spool reports dated in the outage. Those would lie in the future, on top of new evidence |
| A cut-off that follows the timeline at a bounded speed | After a jump of two years it lags for ever, or ages data too fast while it catches up |
| **Count running time, apart from the timeline** | Time in which the group was down does not count, so data stays a little longer |

Only the last was built. Four times a second the leader adds the lesser of what its two clocks say has passed, and at most 2.5 s. It commits the sum every
five minutes, or in 64ths of a shorter age limit, and the store marks where the timeline then stood. Data saved before a mark is as old as the running time since.
That takes 115,000 marks for 400 days. Data from version 0.1.0 has none, so its age counts from the upgrade. The size limits hold regardless.

The timeline itself wants the best guess, not the safest, so it takes [the middle one](fleet-timeline.md). I first took these for one problem. They pull in opposite directions.

## Background loss must not push out a flip
At 2,000 hosts and a background of 1e-4, `lab load --background` filled several MB of store a second. So 4 GiB last for minutes, and a flip from an hour ago would be gone.

| Option | Why not |
|---|---|
| A second table, chosen when a report is saved | Followers would have to mark reports in the batches that they relay, which an older leader cannot read. Reports already saved would stay unmarked, and every read would merge two tables |
| Save only counts of background loss | The promise is that an acknowledged report is saved, and nobody knows at that moment whether it is background |
| **Rescue rare reports when their chunk goes** | Chosen |

A rescued report is pinned as if by a finding, so reads needed no change. Each report is looked at once more, and only one that holds a telling word is decoded.
The newest reports always keep an eighth of the room, or a flood of flips would leave the locator nothing to read.

## A slow backup
bbolt cannot reuse pages while a reader holds them, so a backup read at 0.3 MB/s let the file grow to ten times its limit. Cutting off slow readers would have
bounded that, but denied a backup over a slow link. The leader now copies the file to its own disk first, and sends the copy: 19 MiB before and after.

## Revisions after a restore
A restore took revisions back, so whoever asked for those after the last that they had seen missed everything until the counter caught up.
A group id in each reply would have mended only our own client. Instead the first change after a restore jumps ahead by a billion, or to the timeline's
milliseconds if that is more. The billion alone would fail when the same backup is restored twice.

## The history check
It now runs with retention of 100 s and a few MiB, and holds each missing report against those limits. A restore is played with uploads held back, so that no report
may be lost; what viewers saw of findings between the backup and the restore is set aside. Branching the whole history would test more, for a second checker's worth of code.
