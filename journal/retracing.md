# The path of a train that was lost whole

## Problem

Such a train's trace dies with it, or gets through once the loss is over. That may be because routes have moved, so [the trace was set aside](reroutes-and-black-holes.md).
In 3,000 random runs that cost about 105 brief blackouts and 120 holes by length or five-tuple: they ended as lists of an ECMP group, `unlocated`, or not at all.
Measuring the loss while it is on cannot help with 20 ms every 2 s.

The roofline is one reply for each lost five-tuple. A Linux router gives a host six and then one a second, and all of a fault's traces go to one switch. So a rack of three yields about 18 paths at once.
At two ways, each that agrees is worth 0.7 in log odds, and at sixteen 2.8.

## What was built

A sender keeps its latest 16 lost five-tuples, and traces them until that gets through. Three random five-tuples of the same hosts are traced beside each, as controls.

| use | rule |
|---|---|
| Against a site | A control crossed it and the lost five-tuple did not. It is still in use, so routes did not move off it. Worth 3 each, and 9 at most for one spell, since routes may have moved for another reason |
| For a path | Lost five-tuples keep to one switch, and every other choice is seen open. That is tried choice by choice from the sender |

| step, each on top of the last | runs | placed before | after |
|---|---|---|---|
| Believe five-tuples that agree; one control each | 117 that had failed | 445 of 635 | 475 |
| Controls count against sites; the first trace is used if it got through | the same | 475 | 480 |
| All of it, with the rules below | 110 random runs with a blackout or such a hole | 475 of 541 | 495 |

The last row includes other changes made at the same time. The first two rows were tuned on.

Other rules came out of the same runs:

- A link that takes whole trains in three spells may score twice as much in an instant. Four blackouts could never reach the threshold of 25 at 6 each.
- A hole that spares most trains was listed with its neighbours for three reasons. Two stray hits kept a switch, where it now takes a tenth of the claim's. A small fleet never has six pairs into one host. And traces that came seconds late were all doubted, though the loss had gone on meanwhile and no route had moved.
- A cable gets that allowance only if it lost both ways each time. It had been pooling single bursts on its neighbours.
- A cable that works as soon as its loss ends costs 5, and a black hole that spares most trains, or most of the time, costs a second fault. Every switch on the way had been a rival of a host's flapping link.
- Once routes have left a dead cable or switch, its trains are not weighed again. Links have one weight for all times, so the sibling was named 10 s later.
- While a test runs, hits leave a switch that has stopped answering to it. With that, and verdicts that defer to a tested link, `dead-switch-in-a-failover` went from 0 of 4 timings to about two thirds. In the rest, a test has too few five-tuples whose paths are known, or none that a switch will trace again. Spacing out the traces of hits that keep getting one answer made that worse: 2 of 8.

## Wrong guesses

| guess | what happened |
|---|---|
| Moved five-tuples spread like any others, so agreement alone proves a path | Under hash-threshold ECMP, as in Linux, they all go to one or two neighbours. The reroute test named a sibling in 14 cases |
| If the first choice is unmoved, the whole trace is true | Five-tuples kept their aggregation switch and moved to its other spine |
| One control that finds a way open speaks for all of a fault's retraces | On kernel routers it came after the cable was back |
| Two blackouts will do, if most of their trains surely crossed one link | Single bursts on two links in series look the same. `TestOneBurstConvictsNobody` blamed healthy links on two seeds of four |
| Believed paths can join the minute's sum of faint hits | Only some hits have one, and single bursts on several links added up to a cable |

## Early word of a total loss: built, and removed

In cd039e5 a sender names a few five-tuples in a heartbeat as soon as a receiver misses a train or an ack is late. The leader then measures a loss 0.2 s after it begins, where it took over 2 s. d087e04 removes it.

| the same 230 runs with total loss | placed | runs with a grave failure | runs that pass |
|---|---|---|---|
| Without | 1,000 of 1,074 | 10 | 142 |
| With | 996 | 6 | 143 |

Those differences are within what any change of timing gives. Retraces had already placed most losses of 2 s, and the early measurements met the worst moments: routes converging, and links that lose 95%.
It costs heartbeats from every host that a dead peer leaves unanswered. It is the thing to try again if total loss must be named in under a second.

It did show a bug. Late probes of an earlier test could fill a receiver's table, which then counted nothing and still vouched. That named the host's healthy link.

## What is left

- A hole for some five-tuples that never ends gives no retrace. It is placed only by measuring it while it is on.
- Blackouts over 3 s apart never have three spells in one weighing.
- A lesser total loss that overlaps a greater one is often counted as part of it.
