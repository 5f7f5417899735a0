# Reroutes and black holes, without canaries

**Problem.** A trace is taken 60 to 80 ms after the loss. If routes move in between, it shows a healthy sibling,
and every hit of that moment agrees.

**Options.** Canary tuples for every ECMP member, re-traced slowly, would show that a group has changed. They were
not built. They cost replies all the time, and a flap between two re-traces goes unseen. The rule that was built needs no
extra traffic: a route change at one instant misplaces only the hits that straddle it, so a verdict must stand without its
worst instant. Lost trains also count against every alternative link that no survey showed alive just after.

The reroute tests flap a cable five or six times, with modulo and resilient rehash, on 2-way and 16-way groups. 70 runs:

| | runs that fail | of those, naming a healthy link |
|---|---|---|
| Traces taken at face value | 40 | 40 |
| As shipped | 0 | 0 |

The cost is the hits of about 80 ms in each fault, which is why a port gets 36,000 probes/s and not 30,000.

## What failed
- **Reading where a trace dies** (82f7ccc, removed in e785d68). The last answer seemed to mark the hole. But switches near
  a hole are the first to run out of replies, so traces seemed to die early. One hole gave three to six findings, and in one
  run two healthy links were named. A missing answer now only means less certainty. The pairs of hosts that were hit fix the group,
  and surveys fix the member.
- **Traces of lost trains used up the budget** that surveys needed, and a thousand of them say no more than ten. They
  now leave half of it.
- **A trace with two rounds** can take its first hops from before a route change and the rest from after. That showed a
  dead cable as alive, and a true topology as stale. Such a survey is now marked, and proves neither.
- **Pooling bursts.** Single congestion bursts on different ports added up against the switch or link that they shared:
  63 links under suspicion in one lab run. Each burst is now tried alone.
- **One worst instant was not enough** for a heavy fault on a flapping link. Its own switch is out of replies, so the few
  answered traces were the misplaced ones, from several flaps. A trace of a heavy fault now counts only if the harm went on after it.

## Links that drop most probes, but not all

**Problem.** 60% loss on a link into a spine named its healthy sibling, and 70 to 80% ended as a shortlist of two.
A train that lost over half its probes was weighed as in a black hole: every sibling that no trace had shown alive explained it too.
Only a train lost whole starts surveys, so no sibling was seen. The few lighter trains were traced across the faulty link, so it
was seen, and struck off.

One link for 2 s, on six tiers of two simulated fabrics. The rates differ a little between rows, and all run from 30% or less to 97% or more:

| | runs | wrong or not named | of those, naming a healthy link |
|---|---|---|---|
| Before | 324 | 56, all at 60 to 90% | 11 |
| Only trains lost whole count as a hole | 216 | 6, at 98 and 99.5% | 0 |
| A train with survivors is taken as traced | 216 | 0 | 0 |
| As shipped: the same, if the harm outlasted its trace | 528 | 0 | 0 |

Moving the boundary between the two channels only moves the rates at which a fault is split, to where traces hardly get through.

Taking every such trace as it is looked right, and was worse once the link also flapped, six times in 14 s. At 60 to 93% loss,
39 of 48 runs named a healthy link, against 8 before. Survivors prove that the path was up when the train left, not that it was
the same when it was traced. Two more causes were in the lighter trains of the same fault, which have their own pool:

| cause | rule | flapping runs that named a healthy link |
|---|---|---|
| Traces after a reroute | A trace counts as it is only if the harm went on after it | 6 of 48 |
| Lighter trains that were traced through the sibling piled up | They go to the heavy fault, unless it outlasted their trace | 6 of 96 |
| Their warnings come 2 s before the heavy trains are reported | Near such a fault, a trial ignores warnings | 0 of 192 |

The lighter trains could also open the finding, with a loss rate of 0.008 for 0.6 and a first loss 92 ms late.
Now the part that has lost more probes goes first.

At 95% loss on a host's link, the first version gave a rate of 0.07 to 0.18: questions or answers cross the same link, so most losses
are reported late or never. The rate now comes from the trains that were reported, bounded by what two questions could have left uncounted.
The trains' rate alone would overstate a fault that comes in bursts.

## A few five-tuples, beside a withdrawn link

A hole for 1 or 5% of five-tuples leaves its link alive, and a link that routing has withdrawn is dark all the time. So the
withdrawn link was named, in 17 of 128 simulated runs. The guess that its siblings' extra load was to blame was not needed.
A dead link takes all its trains, so darkness now proves nothing once a hole has lasted 300 ms and spared three quarters of
them. None of the 128 runs names a healthy link.
