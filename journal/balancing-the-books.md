# Harm that belonged to no finding, or to the wrong one

## Problem

After the virtual lab's runs were redrawn, two scenarios failed, and 19 of the 1,419 faults in the 320 runs of seed 2401 had no finding.
To see why, a build logged the hits that still had no finding after 11 s, and the verdicts that did not stand. Fourteen of the 19 were read.

The guess was that such harm lies unclaimed, and that one list of leftovers would catch it. That held only for brief blackouts.
In most runs a finding did have the harm, and then lost it to something that did not explain it.

| how the fault was lost | runs | what now holds | result on those runs |
|---|---|---|---|
| A later fault of the link's switch took 80% of the link's hits, and with them its earlier spell | 121, 302 | A finding that stands keeps a spell that ended before the taken hits began | Both are named |
| A list moved to a later fault on one of its links | 250 | A list moves only to a link that its traces did not lead round | 250 is listed, and the later fault has its own finding |
| Harm was withdrawn as the echo of a delay that had a place elsewhere | 89 | Late trains that have a place say nothing of other links | Named. A later blackout of that run, which had been placed, is now only listed, for a reason that was not found |
| A verdict was moved to a tested link behind it, though 16 of its hits were traced round that | `two-floor-faults-one-pod` | Traces that lead round a link at six moments show a second faint fault | Listed, see below |
| A cable came back 0.1 s into a fault, so the first hits were traced over its sibling. The test took them for a switch that picks pairs, and the start left them out | `dead-switch-in-a-failover` | Hits that one change of routes can have moved count once. Where routes moved, hits that no published finding has may date the fault | Named. 14 of 15 fresh timings pass |

These runs suggested the changes, so only the 15 timings are evidence for them.
The same 320 runs then had 16 faults without a finding, and placed 94.4% against 94.3%. That includes other changes of the same time.

## Wrong guesses

| guess | what happened |
|---|---|
| Test rows lose unevenly because their trains differ in length | Scaling by length changed no count. Rows differ in the number of trains only |
| The hits that spoke for the switch were the flap's own, so count them by moment, or by how much they lost | Neither changed the run. They were the fault's own hits with wrong traces |
| A test beside delay did meet loss, if its warnings have become final | That did not mend run 89, but was kept. In run 23 the warnings were two other faults', and a link that only reorders paged. It was taken out again |
| Blackouts of 20 ms every 2 s (92, 180, 203, 307) can be weighed together, once three unplaced bursts may all have crossed one link in one direction | Two of the four got a list. But it listed four healthy links in `TestOneBurstConvictsNobody`, where many links have one burst each. It was left out, and is on the branch `books-recurring` |

## Two faults that only time tells apart

In `two-floor-faults-one-pod` the faults are on a rack's uplink and on one of the two links above it. Faults on both links above give the same rates.
Only the half second before and after they overlap tells the two apart, and a test gets one or two rounds into each. Its lead then ends between 0 and 9, where naming takes 8.
Naming at a lower lead would be a guess: in one timing the healthy link led by 5.

Two things wasted that little evidence. A fault was taken as on for all of the round in which it began, which spoilt the best round from before it.
And the rival can have no controls, so the test sent only its witnesses, and gave up after eight rounds.

| change | timings that pass | CI's timing |
|---|---|---|
| None | 24 of 40 | A list |
| The rival is tested as a suspect too, for up to 16 rounds | 15 of 24 | A list |
| That, and a looser test of evenness | 16 of 24 | A list |
| A fault may begin or end in mid-round | 6 of 12 | A list |
| That only once such a rival is left, with the rival as a suspect | 4 of 5 | A list |
| That always, with the rival as a suspect | 29 of 40 | Named, at a lead of exactly 8 |

The last was kept, with the rival tested only where another fault is beside it. In the loop's own rig it names both faults on 34 of 48 seeds, against 30.
The gain is small, and neither comparison would show it alone. That CI's timing passes is partly luck, and it played a part in the choice.
About three timings in ten still end with a true list, or with one fault inside the other's finding, so any change that redraws this scenario may fail it again.

## What is left

- Blackouts that are so far apart, or so hidden by other faults, that no weighing has three.
- Harm is withdrawn if its receivers die before they report (117), or if its warnings were mostly a neighbour's (234).
- A named link that has ended takes a later fault behind it, when a heavy fault hides the other hosts' trains (206).
- A total loss that begins just before a wider one is counted as part of that (154).
- One of the 15 timings of `dead-switch-in-a-failover` (variant 30) names the link before the faulty one, with and without these changes.
