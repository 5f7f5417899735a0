# Blackouts that recur seconds apart

## Problem

Of the 16 faults without a finding in the 320 runs of seed 2401, four were a link that loses everything for 20 ms every 2 s (runs 92, 180, 203 and 307). Each lost over 3,000 probes.
A burst takes about ten trains. The search lets one instant score 6, or 12 from the third on, and charges 11 for each relapse. It also believes no trace of a train that was lost whole, since routes may have moved.

## Tried

| attempt | result on those runs |
|---|---|
| Earlier: weigh three unplaced bursts together, without their traces | Two got a list. But it listed healthy links where many links had one burst each |
| Believe the traces of a burst that is under 35 ms long and goes one way, and leave the rest to the search | None of the three that were replayed got a finding. The relapses still cost too much |
| Make one verdict of such bursts, if their traces have a link in common, and pass it through the veto | 180 and 307 are named, and 92 is listed. 203 was put on trial, and never weighed again |
| That, without a trial, since all reports are in by then | 203 named a healthy switch. The search joined the blackouts' believed traces with a dead cable's untraced trains |
| That, and the search no longer sees hits that such a verdict has placed | 180, 203 and 307 are placed |

The last was kept. Two bursts are enough: 40 ms of total loss within the pool's minute is more than twice the promised 0.03%.
Traces are what keep unrelated bursts apart, so `TestOneBurstConvictsNobody` passes. A cable that flaps is left out because it loses both ways, and its trains have no link in common.

Run 47 of seed 9101 did not suggest the change. Its blackout had a finding without a place, and now has a true list.

## Left

A burst within 100 ms of any other train that was lost whole is not seen. Of the other faults that lost over 1,000 probes without a finding, three were read:

- A list moved to a dead cable that followed on the same rack, and took its earlier harm along (seed 9101, run 5).
- A later weighing gave a list's hits to a switch that had been named for a later fault (run 97).
- A link lost 0.3% beside a link into the same leaf that lost 1%. Its verdict came late and was put on trial, and no finding followed (seed 1, run 14).
