# The leader fell behind beside a throng of standing faults

This goes on from [the first fix](standing-faults-blinded-the-leader.md), which an independent test at scale had called for.

## How it showed
With 300 hosts and 120 links that lose 0.3%, a real leader had opened 42 findings after 70 s, and was 30 s behind. A simulated one named none of the 120 in 55 s.
With 4,000 simulated hosts and 40 standing faults, it named 4 of 15 floor faults in time.

## Causes
Each was found in a profile or a debug log, once the one before was gone.

1. Every fault had to be examined before it was published. Among 120, two examinations used up a weighing's budget: 838 of 880 verdicts were put off.
2. Untraced hits tie nearly all faults together, so each fault that the search added had dozens of others fitted again.
3. The leader learnt of a crowd only from a late weighing or from lasting findings. A new leader read the old follow-ups first.
4. Each loss was laid over the topology as a warning, however late the weighing was, and so was each follow-up that was then left out.
5. Once 120 findings existed, describing them took more time than weighing. Half of that went to checking each test's route against each finding in turn.
6. A new leader read 25,000 reports again before it weighed or dropped a hit. Each had about 100 hits, and it reached 13 GB.
7. A leader that was behind weighed 9 s of hits for each 3 s of reports that it read, and added up the last minute too.

## Fix
- A link whose own traces leave no doubt needs no examination (`infer/evident.go`). The veto still checks it.
- In a crowd, a fault is fitted again only if the new one takes a tenth of its hits.
- Heavy loss at many switches makes a crowd at once, and a new leader takes the crowd from the open findings.
- Warnings are passed over while a crowd's weighing is late. Follow-ups are turned away by their five-tuple.
- Standing findings take turns to be updated, and keep the hits that they have against each other.
- Beside many heavy faults, a new leader reads as little as 15 s again, and all that was undecided.
- While reports wait, a crowd is weighed in stretches of up to 8 s, and trickles wait.

## Overload is safe
`DropsightBlind` paged only for lag, so a leader that kept up could miss faults in silence. It now also pages while the locator is *swamped*: a third of the senders have no trace for most of their losses, or a tenth of the links between switches, and at least 64, are faulty. `status` says so, and `between` calls none of that time clean.

## A wrong place on the way
With the first two cures alone, a simulated run paged for a healthy switch that had 11 faulty links. The rule that keeps links from being merged into their switch added the loads of the links in and the links out, so it counted traffic twice. It now goes by links that no train crosses two of.

## Tests
`TestEachOfAThrongOfFaultyLinksIsNamed`, `TestAFloorFaultIsNamedJustAfterAFailoverBesideStandingFaults`, `TestANewLocatorRereadsLessBesideManyHeavyFaults`, `TestALeaderThatKeepsUpPagesWhileItIsSwamped` and `TestTheTimeOfASwampedLocatorIsBlind`.
`TestAFloorFaultIsNamedThoughMostHitsAreUntraced` is still expected to miss its fault, but the locator must say throughout that it is swamped.
Causes 2, 4, 5 and 7 are costs, which only the runs below show.

## Cost
In a crowd, a standing finding's counts can be a minute old, and a failover can leave the hits since its last update out of them.
`DropsightBlind` can page on a swamped fleet that still finds most new faults.

## Measured after those cures
32 virtual runs of the fresh seed 727248 had the same outcomes before and after the cures of causes 1 to 5.
The scenario of 295 hosts with 30 standing faults named 70 of 70 in the virtual lab before any of them, and was not run again.

All other runs had the fresh seed 10854. A *starved* one was charged its real time on cores that other work had first call on.

| simulated fleet | standing faults named | floor faults in 15 s, of 15 | wrong places |
|---|---|---|---|
| 4,000 hosts, 40 from 0.03% to 1% | 40 | 15 | None |
| The same, starved | 40 | 0 | None |
| 4,000 hosts, 200 from 1e-5 to 1%, starved | 72 | 0 | None |
| 100 hosts, 20 of 0.3%, a failover | 20 (before: 16) | 12 (6) | None (a switch) |
| The same, with no time charged | 13 (13) | 11 (10) | Two switches (the same two) |
| The same, starved | 20 | 2 | A switch |
| 300 hosts, 120 of 0.3%, starved | 108 | 0 | A host's link |
| The same, with no time charged | 120 | 10 | None |

Beside 200 faults, the profile has 8.9 s for heartbeats (5.6 s of it surveys), 6.7 s for reports, 4.5 s for findings (3.1 s of it the veto) and only 3.8 s for weighing. Taking in the evidence is what fills the core.

**The ten-minute run failed.** Three real collectors and 300 played agents with 120 faults shared four cores, and the leader was killed at 201 s.
120 findings were open by 25 s, and the leader stayed within about 15 s. `DropsightBlind` fired at 55 s and never resolved.
The next leader never caught up: at 600 s it was 230 s behind and held 12.7 GB, and its follower held 7.6 GB. It resolved 16 standing faults' pages for about 12 s, and gave about 100 alerts with shortlists and 10 for single links, several of them healthy hosts' links.
The cause was not traced. A leader that is behind drops the tallies of heartbeats, so its loads may be wrong; the shorter replay and the older counts may have a part in the closings.

## An attempt that was not kept
A leader that was swamped and over 10 s behind opened no finding for faint loss of that time. While it was swamped, and behind or in its first minute, it was to close no standing finding.
In one run of 200 s with a failover at 71 s, the open findings still fell from 121 to 13 for some seconds, from about 40 s after the kill. An `unlocated` page came at the same moment, so a fault "everywhere" may have taken their hits.

## Left open
Memory, lag, closed findings and false pages after a failover beside 120 faults, which have no test. Also the faults that are missed, and the healthy switches, for which `TestNoSwitchIsNamedForAFewOfManyStandingFaults` is expected to fail.
Agents still follow up named faults, which was not tried.
