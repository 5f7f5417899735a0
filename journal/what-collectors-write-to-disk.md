# What collectors write to disk, and how long the room for reports lasts

## How it showed

In the first whole run of `4000-agents`, collectors seemed to write 110 to 140 MB/s for about 5 MB/s of saved reports. Those reports would have filled the default 4 GiB in 13 minutes.

## Half or more of that never reached a disk

The figure was `write_bytes` from `/proc/PID/io`. It is far above what the process passes to `write`, most likely because the kernel counts a whole large folio when one page of it gets dirty.
To see the truth, one collector got an ext4 loop device of its own, and 5,000 reports a second from that run's tape, under 4,000 ids. Its store grew by 5.8 MB/s.

| MB/s, over 8 s with a full log | `write_bytes` | passed to `write` | the device's own count |
|---|---|---|---|
| 05c4d0c5, one run | 74 | 36.5 | 37.8 |
| Trimming the log in strides, two runs | 60 and 65 | 30.5 and 31.3 | 31.7 and 32.5 |

With reports of one hit each, `write_bytes` was four times what was passed to `write`. The 64 machines' own devices were not sampled.

## Where the rest goes

Each report is written twice, to the log and to the state, so the least is about 10 MB/s. A trace of the writes showed three more causes.

| cause | MB/s, about | now |
|---|---|---|
| Each commit removed one entry from the start of the log. bbolt then rewrites that leaf, which holds two to four whole entries | 8 | Fixed. A full log gives up a 64th more than it must, so few commits trim. A commit writes 170 kB, where it wrote 298 |
| Each commit likewise rewrites the last leaf of the log, with the one or two entries before the new one | 7 | Open. It needs entries in pieces, which older programs could not read, or a log that is no B-tree |
| The ranges of saved ids fill 60 pages for 4,000 agents, and each commit of the state changes nearly all of them | 6 to 11 | Open |

The last could be cured in two ways, and neither was built. A longer rest between commits of the state would cut it to a third, but it would add about 30 ms to every report and finding.
A table of recent ids that is merged now and then needs a new store format, in the code that keeps reports from being saved twice.

Durability and the formats are unchanged. A full log keeps up to 1.6% fewer entries for a node that was away. The test is `TestAFullLogIsTrimmedInStrides`.

## The room for reports

The 13 minutes are those of a leader that had collapsed: it never settled the standing faults, and it doubled the probes.
Under 1,000 realistic played hosts, whose leader keeps up, reports took 0.27 MB/s. That is 1.1 MB/s for 4,000 hosts, so 4 GiB hold all reports for about an hour, and a day takes 90 GiB.

The default stays. A larger one would fill the 30 GiB disks that the manual asks for, as soon as their collectors were upgraded. The manual now gives the rate.
The reports that findings list have a room of their own. That run had a room of 48 MiB, which was full for its last 20 s, and it still placed all 100 floor faults.
