# A review from findings

**Problem.** Nothing said which links fail again and again, or how many minutes a cluster lost in a month. That seemed to need a new history of every link's loss.

| Option | Size for a year of 4,000 hosts | Verdict |
|---|---|---|
| Counters for every link and minute | 15,000 links times 525,600 minutes is 8 billion cells, nearly all zero | Not built. Loss is seen on paths, so a link's own count exists only once the locator has placed it, and that is a finding |
| Counters for every link and day | About 40 MB | Not built, for the same reason. It also gives no minutes |
| **The findings, the history of what was watched, and a diary by day** | The diary has a note a day, and a test holds it under 20 MB | Chosen |

Warnings are findings too, so the lists reach below the paging level, though not below what opens a finding. What findings lack is the past rates of one that lasts
for weeks, and round trips. The diary has only those.

**Labels.** The obvious place is the topology. But its CSV gives the digest by which collectors recognise a file, so an upgrade would have changed the digest of
every file with an extra column. They are a note of their own, at the price that `topology show` does not print them.

**Good minutes.** Demanding that every host be watched would leave a cluster of 1,300 with hardly a good minute, since some host is always down. A minute is unwatched
if half of the group is away, or the collectors recorded nothing, in any part of it.

**Time** (`BenchmarkNextQuestions`: 3,990 hosts, 100 faults a day, two cores of an EPYC, and no recorded gaps). A month takes 0.17 s, and a year 1.7 s, which misses the goal of 1 s.
The time grows with the number of findings, each of which is decoded from JSON. A cache of their outlines by revision is the next step.

**Later.** The leader now keeps an outline of each finding by its revision, and fills those in 30 s after its election. Findings of one place share that place, so an outline takes about 100 bytes.
With a year of [each link's faint loss](faint-loss-by-the-day.md) added to the same benchmark, a month takes 0.045 s and a year 0.24 s. A year that is asked for in a leader's first 30 s still has to decode them.
Filling them at once was not chosen, since a new leader's locator needs the CPU more. `topology show` now fetches the labels, and prints them.
