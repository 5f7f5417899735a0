# Waiting for late witnesses

## Problem

Switches answer too few traces for a heavy fault, so it is placed mostly by which pairs of hosts lost probes. That reads "no report" as "no harm".

I found this by accident. To spare the collector in a storm, I cut each agent from four reports a second to one (commit 2d50b62). A dead spine on 24 agents then gave a false blame
in 26 of 32 runs: the links to the receivers whose reports came first. With the change undone it was 0 of 32. So a lag of one second was enough, and a pause or a partition gives that too.

| dead spine, 24 agents, 8 runs each | false blames before | after |
|---|---|---|
| Leader killed or paused as the first reports come | 0 of 16 | not run again |
| One pod paused for 1.5 s | 8 of 8 | 0 of 8 |
| Two pods cut off for 2 to 2.7 s | 8 of 8 | 0 of 8 |

The locator already allowed for hosts that bear no witness, but took a host as keeping up for 3 s after it was last heard. A heavy fault is convicted within 0.5 s of its first reports.

## Options

Eight kinds of fault, each with a pause, a short partition and a long one: 24 runs for each rule.

| rule | runs with a false blame |
|---|---|
| Black holes wait for hosts that are over a heartbeat behind; a switch that no trace entered replaces its link | 5 |
| Any fault above 0.12% waits, until hosts have been heard from after its first hits were due | 1 |
| The half second after hosts return is counted for all leads, not for each (kept) | that case: 0 of 9 |

My first guess was that only black holes had the weakness. A spine dropping 1% had it too. And "over a heartbeat behind" let a paused pod pass, because its agents had started together and had all just beaten.

## Cost

Floor faults are traced and do not wait. A heavy fault is named up to a heartbeat interval later, and 10 s after its start if over 2% of the hosts are away.
In the simulation of 4,000 hosts, the median for a 1% fault went from 2.5 s to 5.3 s, and p99 from 2.7 s to 7.5 s.

## Shortening the wait

[Warnings](warnings.md) start the wait 1.6 s sooner for partial losses. At 4,000 hosts what is left is the heartbeat interval, 4 s. But the danger is a whole rack or pod that is away, not a host that is not yet due.
So two hosts that have been heard now speak for those of their rack that have missed no heartbeat. A paused pod has no such two.

A backlog is another matter: see [backlogs](backlogs.md).
