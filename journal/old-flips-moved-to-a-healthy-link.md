# A minute after a fault, some of its flips moved to a healthy link

CI's `history3` stage showed this once, on 86b2bd8a, whose locator differs from that of 54af0f51 only in its packages' names.
The command was `lab history --nodes 3 --faults 110 --seed 1`. It runs in real time, and has passed on 54af0f51.

| Time | What the record has |
|---|---|
| 42.9 to 44.9 s | 30 flips on `spine-0-5-2 -> agg-0-1-5`. Its finding soon names that link, with all 30 |
| 48.2 to 50.0 s | The group is restored from a backup |
| 79.2 to 81.2 s | 30 flips on its sibling, `spine-0-5-1 -> agg-0-1-5`, which is named too |
| Up to 92 s | Nodes are killed, stopped and partitioned |
| 103.2 s | The first finding has 22 flips. A new, closed one has the other 8, and names the healthy `tor-0-2-2 -> agg-0-2-5`, which feeds both faulty links |
| 103.4 s | The new one is withdrawn, and by 104.2 s the first has its 30 again |

## The cause

The first guess was that the hits were leaving the search's minute. That was wrong: a pool keeps them for 70 s.
The record shows instead that all nodes were rebooted at 98 s, and that a leader served again from 102.4 s. The wrong finding came in its first second.
A new leader reads old reports, perhaps only a part of them, before it has the agents' tallies of that time. It weighed the flips again on less than its predecessor had.
The veto did not stop that, since it only holds back a finding that is not of flips, and a verdict that stands lets its hits be contested.

The run kept no inputs, so this was tried with hand-fed leaders on a fabric like that one:

| story | seeds | old flips moved | to a healthy link |
|---|---|---|---|
| Five faults, then a new leader without tallies for 2 s | 56 | Not counted in 40, and 0 of 16 | 0 |
| One fault, and one rack that has only later tallies | 100 | 0 | 0 |
| Nine faults, and the new leader may miss the first reports | 150 | 1 (9 flips of 30) | 0 |

So the move was reproduced, with a faulty link in series as its target, and the healthy name was not. That seed is now a test.

## Change 1: hits move only on news

What is known of a past time only shrinks. So hits that crossed a published place that stands stay there, unless the verdict that wants them has a hit of that time
which was reported in the last 15 s, and which no former leader had read. A verdict that mostly rests on such hits is dropped (`finding/final.go`).

Making a new leader wait for the tallies was considered instead. It would delay every finding after a failover, and do nothing about reports that retention or the limit on replay has cut off.
The price of the rule is that a wrong name which was published just before a failover is no longer corrected without a new report.

## Change 2: a late answer does not replace an earlier one

`random_real` failed in the same run of CI. In `random-1-28`, a critical finding listed `spine-0-0-0:swp1 -> agg-0-0-0:swp2` and `agg-0-1-0:swp2 -> spine-0-0-0:swp2`, which was scored as a wrong place.
The switches `agg-0-1-0` and `tor-0-1-0` were lossy then, beside two faulty links, a drain and a killed agent.

That finding came about 6 s after the last report of its harm, while a list of 40 links already had the lossy switch's. Its inputs were not kept either, and 13 virtual plays of the scenario had no wrong place.
**So the cause is inferred, and the change is tested only on a made-up case.** A critical place that the search proposes over 3 s after its last report, and that no test has met,
now also lists the links that most of its hits crossed and that other findings of the time have. Such a place is too late for the promised deadline anyway. Trickles are exempt, since they are always found late.

That was not enough. The same run failed again in one of the next two runs of CI, and this time it left a tape, which replays to the same wrong places.
A switch that loses on every link into it looks like loss on each link out of it. The search went on weighing the same hits for 20 s after the harm, and its answers wavered.
Ten seconds after the harm, one list of 31 links shrank to three healthy ones beyond that switch. Then a finding that the veto had held back was published with another link out of it.
Change 2 met neither, since it goes by when a finding was opened, and by links that half of the hits crossed.

Now a place that changes over 5 s after its last report keeps the links of the earlier answer that a fifth of its hits may have crossed. For a finding that is first published then, that answer is the other findings'.
The replay then has no wrong place in its 93 versions. Going by when the new finding was opened, and not by when it passed the veto, left the second wrong place.
The 5 s were chosen with this tape in view. The search still wavers, and a wrong answer that comes sooner is not stopped.

## Change 3: a list of some uplinks has the rest

Virtual run 98 of seed 2401 had a floor fault on one direction of a cable, and 95% loss on the other. The answers to traces over the faulty uplink came back over the lossy direction, so nearly all were lost.
The few traced hits were the background's. The search listed the 9 uplinks of 16 that those had happened to cross, and the faulty one was not among them.

The veto's rule for starved traces asks for a larger fault with the same senders, and here they were its receivers. Widening that rule would have fitted this run only.
Instead, a list that has a switch's links to several neighbours gets each other such link that most hits may have crossed (`finding/groups.go`). That list was no exact one before, so no placed fault is lost.
The run now has a list of 40 links with the faulty one.
