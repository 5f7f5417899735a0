# Three ways to a healthy link, and what now stops each

## How they showed

| run | what was on | what was named |
|---|---|---|
| Real random run 28 of seed 1, in two of three CI runs | A switch lost 1%, beside a lossy leaf and a port that lost 60%, under a polarized hash | Two links out of that switch, one alone and one in a list |
| `dead-switch-in-a-failover`, variant 30 | A link lost 0.3%, and its sibling came back 0.1 s later | The link before both |
| Seed 9101, run 67 | Faults on the two links into a pod of one rack, one after the other | The pod's only downlink |

Each was taped and replayed. A new leader's tape did not replay at first, because the tape left out the findings' checkpoints. It has them now.
To price a rule, every run of a batch kept its tapes and the scorer's input, and was replayed and scored again. That takes under a third of the time of playing it.
It is exact for a rule that only changes what is published: 152 of 167 replays gave the same findings, and a change touched the others.

## The lossy switch

The earlier guess was that the search wavers for want of new evidence, so a place that changed 5 s after its last report kept its earlier links. The wavering is real, but it is a symptom.
The log shows verdicts that harm 1.2 and 2.2 trains for each one that crossed their link, so the loads were off by a factor of two or more.
With such loads, two links fit better than their switch. The veto then clears the switch, because it takes the other link's harm for explained.

One thing in that run needs no loads: both findings began in the same 10 ms, on two cables of one switch. So that now keeps the switch listed, until a test names either link.
A first version took any two cables of any switch. It cost nothing in 167 random runs, but four of the locator's tests failed: two uplinks of a leaf that fail at once, and ten faults at once, got lists.
So the harm must be alike, and on half of the links out of the switch. A leaf is left out, since its hosts' traffic among themselves clears it without loads.
It does not hold either for faults that were on when probing began. Leaving out crowds too was a mistake: the slow leader of that run took its hits for a crowd.

A rule on loads was considered and not built: keep the switch if the traffic round the link lost a third as much. In this run the ratio was about a quarter, for the same wrong loads.

## The stale traces

Nearly all hits were untraced, since the switches had used up their answers. Most of the few traces were from just after the sibling came back, and the veto cleared the true link on those.
Meanwhile a test had lost 30% of its trains on 18 rows across the true link, and had ended undecided between that and the link before it.
A test traces before and after it sends, so it is the better witness. What it could not tell apart now stays listed, unless traces lead round it at six moments.
That holds only while routes are unsettled. Without that condition, `cable-down-names-switch` got a list for a floor fault that had few traces, all of them right.

## The feeders

No traffic crosses the links into a pod of one rack without crossing its downlink, so one fault there, that comes on three times, is cheaper than three faults.
But such a fault harms the traffic of both feeders at once. Here 28 hits in a row came by one feeder, and all the others by the second.
A first version drew each hit's feeder independently, at its observed share, and found that run likely enough (0.03). Drawing without replacement gives under 0.001.
Equal faults on all feeders at the same time still name the downlink. Nothing tells those apart.

## What each rule gains and costs

These are 167 replayed runs with 761 due faults: 12 timings of run 28, the 32 runs of seed 1, and 123 of seed 9101.

| rule | applied in | result |
|---|---|---|
| A shared switch, in its first and wider form | 2 runs | No fault is placed less. On the real tape of run 28 it removes both wrong places, without the two rules below |
| What a test left open | 1 run | One list of run 28 is longer. Variant 30 has a true list of three links |
| Feeders in turn | 1 run | Run 67 has a true list in place of its wrong name |
| Deleted: a place that changes late keeps its earlier links | 13 runs | Without it, 3 more faults of run 28's timings are placed, and no place is wrong |
| Deleted: a place that is proposed late lists other findings' links | 1 run | Without it, 1 more fault is placed, and no place is wrong |

Each new rule's gain is on the run that suggested it. Wrong places are too rare for a batch of this size to show more: the 123 fresh runs had one.

Three smaller causes had tests that were expected to fail, and are mended:

- A cable that went down, and that no trace has crossed since, is treated like a drained one. A later loss there lists its siblings.
- The ports of hosts whose leaf seems to discard their traffic were listed only up to eight. Nothing tells the two apart at any number, so the limit is gone.
- Harm was dated by warnings that came after its test's last loss. It now begins no later than that loss.

## Two more, from a fresh batch

With all of the above, 194 fresh runs of seed 9202 placed 96.2% of 864 faults in time. Four faults had no finding, and none of those lost over 150 probes. Two runs had a wrong place, and neither was confirmed.

| run | cause | what now holds |
|---|---|---|
| 143 | A link was drained unnoticed, so its lossy sibling carried twice its counted load. The search gave the drained link half of the untraced hits, and the veto takes a named peer for no alternative | A link that no trace crossed during its harm lists a named sibling that traces did cross |
| 160 | One link held probes up for 1.9 s, and a leaf behind it then began to lose. Its first losses seemed to come early, and the search put them on the link in between | Loss behind a slow link waits for the fault that it may echo, as loss at that link already did. A host's link is left out |

A first version of the first rule asked that the sibling be crossed during the drained link's harm. It had not been, since the spine's answers were used up by then.
On replay, both runs have no wrong place, and 179 others of that batch place the same faults as before. No later batch was played, so the rate of wrong places is not known to have fallen below 1 in 100.

## Those last two rules are not in the product

The rules for an unseen link and for loss behind a slow link (commit 7240b6e0) were taken out again. With them, a weak fault beside a storm's backlog was only listed, in two tests of the locator and in `collectors/cut-off-in-a-storm`.
Replays of random runs had not shown that. So runs 143 and 160 of seed 9202 still name a healthy link.
