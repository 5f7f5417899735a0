# When "its other traffic came to no harm" is not true

## Problem

The shipped scenarios passed. Then an independent check drew 793 small fabrics at random, with faults of every weight and whole pods paused, killed or cut off, and judged them from the truth log.
On c69a21e, 113 runs named a healthy link or switch. No report or flip was lost: every failure was the locator's.

Nearly all had one shape. Two sites explained the same hits, and the wrong one won because the plan said that its rival carried more traffic.
With 400 hits, a load that is 20% off is worth a margin of 80, where 9 convicts.

Each failing run had recorded the locator's inputs, so a change could be tried on all of them in 15 s. Those runs were chosen for failing, so
the figures that count are from [fresh ones](measurements-0.1.md#random-scenarios).

## Hosts that had stopped

| step | false links in 133 recorded runs |
|---|---|
| c69a21e | 95 |
| A host that has missed a heartbeat may have stopped sending, not only reporting (a93535e); flips (d890852) | 79 |
| A rival gets the benefit of the doubt about such hosts | 73 |
| A heavy lead's trial takes the hits of the sites that it shares | 66 |
| The test against the rest of the fabric counts only witnessed probes at the site too | 62 |

The first was one-sided: unheard receivers were left out of the loads, and unheard senders were not. With a pod paused, a floor fault named the link before its own.
The true answer there is a shortlist, since two links then carry the same traffic.

## Heavy faults hid themselves

One hit in twenty of a heavy fault is traced. The others are in no link's list, and count as background until a verdict takes them. Whenever the verdict had to wait,
the background rose to a third of the fault's rate. The true site then no longer stood out, and the receivers' own links did. In 12 of 110 runs the planner also raised the whole fleet's rates for it.

| option | outcome |
|---|---|
| Lower the ceiling of the background | Not built. A fabric with microbursts really has such a background. |
| Measure the background just before the lead, on demand | Built, and too dear for the scan that makes leads, which then never made one |
| **Weigh dense hits against the background of half a minute ago** | Kept, with a trial of every hit that could have crossed the site |
| Take the hits of shared sites for any lead of 64 hits | Missed a floor fault under a background of 1e-4, so it is only for dense hits |

On its own this made the recorded runs worse, 62 to 66 false links, while it cured misses: lossy switches were now convicted, but link by link.
It paid only together with the rule that [such links give way to their switch](sibling-faults.md). With both, and the rest below, the 134 false links in 239 recorded runs fell to 30, with 30 later runs added.

## Smaller causes

- **A finding took any later hit.** A restored finding covers both sorts of loss, and the empty one had a pace so slow that no gap was too long. That was half of 28 repaired links that were blamed again.
- **A train that crossed two faults** taught each finding the other's bit, and then one took all the other's flips.
- **Cut-off agents keep their old plan.** After the planner had raised the rates, their loads were six times too high, the background seemed low, and healthy ToRs were convicted.
- **One link against its whole group.** In a pod of one rack, two faults at once cost only 8 more than one, and fitting two starts and ends won much of that back.
  With odds against the coincidence, 39 of 40 such faults are named, up from 19.

## Wrong guesses

- That dense hits are a heavy fault. A congestion burst is dense too, and passed off the background around it as one: switches were blamed in `congestion-bursts`.
  Density must now hold from moment to moment. No recorded run showed this, since none had bursts. After the repair the scenario passed 60 of 60 runs.
- That a switch could be told from one dead cable by how much was lost. Asking for 1.25 times a cable's load took false switches in the recorded runs from 14 to 11, and false links from 36 to 38. It was not kept.
- That a pessimistic load for the rival could be compared with a pessimistic one for the leader. Hosts in doubt on both sides cancelled out, and hid the ones that mattered.
- That the faults would fall to one fix. Each rule moved a dozen runs, and a few the wrong way. On fresh scenarios of the same mix, runs with a false blame fell from 16% to 6%.

The design that would avoid all this is to measure the denominators: receivers would say how many trains arrived from each rack. It was not built, as it adds a count for every pair of racks to the heartbeats.
