# A spool that stays small and forgets no count

**Problem.** A report may not change once it may have been sent, since the collector keeps the first copy of an id. Yet an agent that
is cut off in a storm must merge evidence: at 200 hits a second, an hour is 143 MB, and the agent has 25 MB.

**Sealed and held.** The first 256 KB of unacknowledged reports are sealed as they are written, so the usual path is one append and one
fsync: 0.51 ms for a report in and out, acknowledgement included. Later reports are held, and only those are merged. A record that
releases them is synced before they are sent. When held reports pass 2 MB they are merged down to 1 MB, oldest first, in periods
that double. That hour then peaks at 2.4 MB, and takes 9.7 s with its 3,600 fsyncs
(`go test ./internal/agent/spool -run '^$' -bench .`). All of it is also in memory, so a full disk needs no second code path for delivery.

Rejected without building: bbolt, which syncs twice a commit and never shrinks its file, and a file per report, which costs a
directory sync as well. Neither reads on past damage. The log does: each record has a magic and a checksum, and the test flips
every byte of a log in turn and loses only the record that it touched.

**The trap.** Whenever the log may lack a release record, a held report may in fact have been sent, and merging it would deliver its
evidence twice under a new id. So a damaged log seals all that it holds. On a full disk the release cannot be written, so the log is
renamed, which needs no room, and a renamed log is all sealed too. A disk that is rolled back to a copy with held
reports has [a page of its own](rolled-back-agent-disk.md).

**A wrong guess.** I took a successful rewrite as proof that a full disk had recovered. Once all reports are delivered the log is
empty, and an empty file fits on a full disk. New files now write 16 KB more than they need, and give it back.

## Which hits keep their path

A late finding needs the weak fault's few traced hits, not more of the storm's. Five minutes of storm (6,000 hits over some spines) with
a 2 s fault of 18 single losses on another spine in the middle, cut to 192 detailed hits. Weak hits kept:

| rule | 1 to 6 storms, 20 lost a train | 1 or 3 storms, 1 lost a train | 6 storms, 1 lost a train |
|---|---|---|---|
| the earliest | 0 | 0 | 0 |
| spread over time | 0 | 0 | 0 |
| smallest losses first | 18 | 0 | 0 |
| groups share the budget | 18 | 18 | 0 |

The comparison is in commit f186f45. Groups are formed by harm, and then by any hop that more than a quarter of the hits crossed. Within a
group only time decides. The last column is a real limit: six equal storms have no dominant hop. A lower threshold would catch
it, but would also split a receiver's own faulty link by chance, and hand the locator a sample that leans towards one innocent
switch. Losing detail costs a finding in a rare case; a leaning sample could cost a false one. The counts stay exact either way.

That test had every hit traced, which was another wrong guess. In a lab storm with 16 agents cut off for 75 s, about 15,500 of the 16,200 saved
hits that had a path had no answer from its last two switches: the switches' replies had run out. Such hits competed as equals with the
few that could name a port. A hit now counts as traced only if a switch between the two racks' own has answered.
