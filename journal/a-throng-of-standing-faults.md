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
