# A simulation that can prove the locator wrong

## The problem

The first simulation drew each fault's hits from the plan's load on its link, and the locator read the same plan. It named 100% of
floor faults while real runs blamed healthy links after a drain, a pause or an uneven hash. Its fabric lost evenly, and its hosts never failed.

## Drawing trains without knowing a load

A fleet of 4,000 sends 1.3 million trains a second, so only harmed ones can be simulated. Computing each link's true load would have been
a second copy of the locator's arithmetic, with the same mistakes. Instead a fault draws from all the trains of the hosts below its link, routes each with the
fabric's own hash, and keeps those that cross. Drains, weights and paused hosts then come out right without any code for them.
For a spine link that throws away 99 draws in 100, which is still cheap beside the background.

A train that two faults harm would be drawn by both. The younger fault drops such a train, and the older adds the other's harm.

Each harmed train used to pass through a real ledger. Tallies, batches and follow-ups live in the engine, which needs every train, so agents are now a model
around the real tracer. That model can drift: it had to follow three changes to the agent in its first hour. Without the locator, a second of 4,000 hosts at 1e-4 costs 1.5 s.

## What it found in the new locator

Floor faults, on 342 hosts unless a row says 4,000. Each was found by a run, and none by the lab's scenarios.

| seen | cause | fix |
|---|---|---|
| At 3e-5, 69 of 1,800 faults were missed at 4,000 hosts. At 1e-4, those on spine links were. | No 55 ms may add over 6 to a score, but the cost of exposure had no cap. On a busy link that cost is over 6, so no fault could score. | Cap the gain less the cost |
| At 3e-5, 20 findings per 300 faults reopened without a fault, and many began 50 s early | A known fault needs a score of only 3 to go on, and one background hit gives that. The minute-long weighing also took brief faults for trickles. | A finding reaches only as far as the baseline is unlikely to give a hit. The long weighing leaves out recent hits and strong findings. |
| At 1e-4, 68 findings in 78 s on ports that always lose a little, 29 of them critical | Links' baselines were learnt after 70 s, so such ports were found first, and a finding's hits are never learnt. No fault is fitted below twice the baseline, which inflated their rates. | Learn after 5 s, and take the inflation out: 2 findings in 48 s |
| With follow-ups, the 95% range held the truth for 7% of faults at 4,000 hosts | Most likely sampling, which dropped a hit's follow-up probes along with it | 96% or more, since a rate rests on the rotation's hits alone |
| With a background, a drained link was blamed about 15 s later, in 3 of 8 runs on 64 hosts | Loads go by the present weights, so its earlier hits seemed to come from next to no traffic | Leave out hits from before a link's share fell |
| Three quarters of the locator's time at 4,000 hosts | Each site was tested against every pair of racks | An index of hits by link |

Learning early has a price. A standing fault that is learnt before it is found shows only from about three times a path's background.

## Tests, and the locator's own time

Only harmed trains are simulated, which works for the rotation because its traffic is known in advance. A test's is not, and its counts are the evidence, so every train of a test is sent.
The choice was between a formula for a round's counts and the agent's own `linktest.Tester` behind a modelled host. The formula is a second copy of the rules for what is due, short and vouched for, so it was not built.
A round has under 3,000 trains, and the sending did not show in a profile.

The first figures with tests, at 4,000 hosts and 1e-5 (uneven, five faults a second), were 0.74 s at the median and 1.74 s at p99, from 150 faults. They flattered: the locator used 2.7 cores' worth of time, in calls of up to 1.7 s, and none of it was on the clock.
With `--charge`, 50 faults took 2.8 s and 8.0 s. The loop itself was 3% of the locator's time. It waited behind the search, which was half.
Charging is off by default since it reads the real clock, so that a seed no longer gives the same run.

## Wrong guesses

- That the false blames on drained links came from bursts of congestion adding up over a minute. A rule against that changed nothing, and was dropped.
- That a fault which never pages should count as missed. That hid two different things in one figure: naming took 2.8 s at p99 and paging 6 s, since a low
  estimate has to wait to see whether the harm stops. They are now counted apart.
- That a noisy fabric's misses came from too few traces. The ones looked at came from the cap above, and the trace budget stayed at 7 replies a second for each host.
- That 120 of 120 floor faults can always be named. One had 20 of its 21 trains cross the same neighbour, which happens about 4 times in 10,000 on that link. A shortlist is then the right answer.
- That reworking the presumed loads on every tally was most of what remained of the locator's time. Keeping them saved a quarter.
