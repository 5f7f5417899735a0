# Screening faint hits on a noisy fleet

## The problem

At 4,000 hosts and a background of 1e-4, six seconds hold 200,000 hits. Every weighing sampled, indexed and searched all of them. Real collectors fell up to 41 s behind,
named 7 of 36 floor faults, and paged for nine links that had only background loss. The simulated locator took 6.5 s for each simulated second, and one call took 15 s.

## What the profiles showed

I expected the index. It was three other things, one behind the other. The times are from a shared machine, so only large differences count.

| background | where the locator's time went | cure |
|---|---|---|
| 1e-4 | 60%: fitting the sites around some 70 lossy links whose baselines were not yet learnt, each on columns of thousands of hits | The screen, and faster learning |
| 1e-5 | 33%: working out all links' loads again, whenever one rack of 208 differed by one host | Rescale that rack's links |
| 1e-4, first second | One fault "everywhere", and every way to replace it: 32 million steps for 3,500 hits | Follow the fleet's level from 1,000 hits on, if they come that fast |

## The screen

Each hit is counted once, on its links and on the sides of its switches, in bins of 250 ms. A weighing runs a CUSUM over 16,000 counters, and takes only
the hits around those that stand out or have a finding. A site's exposure still covers all of its trains, so a site that is left out can only score too low. That is safe, since it scored under 12 with all of its hits.

| version | links that stood out on a healthy fabric | hits weighed, of 220,000 |
|---|---|---|
| Score 9, for 1.7 times the baseline, with one share of traced hits for all tiers | 200 to 500 | 55,000 to 80,000 |
| Score 12, for twice the baseline, and each tier scaled to its own count (2af61db) | 60 to 200 | 16,000 to 35,000 |
| **Follow-ups pay for their own exposure; shares from a load that is 3 s old** (44e60d3) | 2 to 15 | 300 to 2,000 |

A few spine links cost more than a hundred others, as each brings in all untraced hits of its pod. The newest load lacks the hosts whose tallies are still to come, so their links seemed to carry nothing.

Two other designs were reasoned through and not built. Keeping the search's columns from one weighing to the next ties the pool to the model, and leaves the search as slow.
Thinning untraced hits gives them weights, which scale a fault's penalty, and half of a weak fault's hits can be untraced.

## Why lossy links were paged

A link at six times the mean has 1.83 times the usual path's loss. Against an unlearnt baseline its score then has no drift at all, and among hundreds of such links some walk past any threshold.

- Factors were learnt by one step of expectation maximisation a second. That shares a hit among six links by the old factors and never looks back, so it takes minutes. A Newton step takes about ten seconds.
- Its precision says how far a factor may still be off. A verdict must score 12 with the factor four deviations higher.
- The rate's estimate took no baseline off in the first seconds, so 0.01% showed as 0.023%. The sum over a minute also weighed old hits by the factors of their own time.

**Wrong guess: a better baseline can only help.** It broke three things that had leant on the poor one. A finding takes its link's background too, so the factor fell and the finding crept on; it is now held meanwhile.
No fault was fitted under twice the baseline, which on a learnt lossy link is more than a floor fault. And `critical` asked for twice the baseline as well.

It also learnt a fault. On a clean fabric, one link at 0.001% gave all of the fleet's hits, and was the baseline before a minute of them had been added up. A second with under 40 hits now teaches in proportion.

## Follow-ups at 1e-4

A receiver invited six follow-ups a second, and the background used them all, so a fault on its own link got none. They may now add 65% to what it receives.
Floor faults at an uneven 1e-4, one seed for each size of fleet:

| hosts | target, follow-up, invitations a second | probes/s per port | named | p99 |
|---|---|---|---|---|
| 399 | 80,000, 2,000, 6 | 94,000 | 400 of 400 | 3.5 s |
| 399 | **80,000, 2,000, 26** | 101,600 | 400 of 400 | 3.3 s |
| 399 | 80,000, 1,200, 43 | 93,000 | 400 of 400 | 3.6 s |
| 399 | 66,000, 2,200, 20 | 86,100 | 399 of 400 | 3.7 s |
| 4,000 | **80,000, 2,000, 26** | 97,500 | 240 of 240 | 4.9 s |
| 4,000 | 80,000, 1,200, 43 | 90,600 | 239 of 240 | 5.0 s |

Both misses were on a host's link with the highest background. The samples are too small to separate the rows, and I chose on the ground that a miss costs more than probes.
None reaches 3 s. A conviction needs some confirmed hits, and those come in reports that an agent sends 1.5 times a second.

## Behind, but not wrong

A lagging locator was stepped by the real time. It took the unread seconds for quiet ones: trickles seemed to have ended, which makes them `critical`, and each second was learnt before its hits came.
It now keeps the time of the last report that it has read.

## The generator was unfair too

Played agents sent no follow-ups, paid two replies for a trace that takes one, and kept their first trace budget when the plan rose. With five replies a trace, by a slip of mine, the new locator named 1 of 5 faults.
So the earlier 7 of 36 was partly the generator's.

## No room for a failover

One run at 0b91474 named 6 of 6 faults at 1e-4 within 6.1 s, with the leader killed. That was a good run. The same commit took up to 14.2 s when run again, with 5.9 GB.
Three runs of later commits named 13 of 18 within 15 s, with 7.6 to 8.3 GB, so they may be worse still.

A profile of 22 s shows the locator's goroutine busy for 19.8 s. Weighing is only 1.6 s of that. Laying traces on the fabric takes 8 s, most of it for surveys.
A new leader must read the last reports again with the tenth of a core that is left. Searching each link's crossings (2.3 s) from the end of the list changed nothing that one run could show, so it was not kept.
The design to try is to lay traces on other cores before they reach the locator.
