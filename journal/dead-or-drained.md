# Dead, or drained beside a sibling's hole?

## Problem
`verify` blames a link that no trace crosses for the five-tuples that vanish at its switch. [A check of the way back](verify-blamed-a-drained-link.md) spares a cable that is drained both ways, but not one way.

## Options
| option | result |
|---|---|
| Always answer `untested` unless a finding names the link | Never wrong, but silent on every link that is dead one way, which is far more common |
| Send a probe on each of thousands of five-tuples, and count those that vanish | It needs no answers from switches. But an agent counts at most 256 five-tuples at once |
| Use the traces of the search | About 36 for each link. The log odds would be near 8, give or take 4 (calculated), so both mistakes would be common |
| **Trace on until the odds settle it** | Below |

Of n links, a dead one takes an nth of the five-tuples, and so does each sibling. If it is drained, each sibling takes 1/(n-1), and those that vanish are missing from one of them.

## Measured
Played agents, 50 seeds in each cell. The counts are right answers.

| ways on | dead: `harmed` | drained, and the sibling drops 1/8: `untested` | 1/2 | 3/4 |
|---|---|---|---|---|
| 2 | 50 | 50 | 0 | 3 |
| 3, 4 and 16, each | 50 | 50 | 50 | 50 |

With two ways and half dropped, half of the five-tuples vanish and half cross the sibling, exactly as if the link were dead. No count can decide that.
If more than half vanish it could be decided, but a switch that limits its answers looks the same, so it is not tried.
In those cases the outcome stays `harmed`, and the answer gives the other reading. That is still a known issue.

## A wrong guess
The first version named the sibling with the fewest traces. When it dropped an eighth, that was the wrong one in 53 of 111 answers: a drain is proved long before the sibling is. It now names none.

## A second attempt
Answering `untested` wherever the odds stay open passed the test of the drained link. But a link that is dead one way, with one sibling, then got `untested` too, and `TestNoWrongAnswerAndFewMisses` had only 8 of 12 dead links right.
The two cases give `verify` the same traces and counts, so no rule passes both tests. The change was not kept.

## A third attempt, which was kept
The two cases differ in their past. Five-tuples that once crossed a dead link still go there and vanish, while those of a drained link have moved to a sibling.
So the leader keeps each sender's last 16 five-tuples that routine traces showed at each switch. Where the odds stay open, up to 32 of those are traced again. If one now passes a sibling, the answer is `untested`.

On real agents in a Linux fabric with two spines, both tests of such a drained link said "it seems drained", and both said `harmed` without the change. A dead link got the same answers with and without it. `TestEarlierTracesTellADrainedLinkFromADeadOne` has a sibling that drops half or three quarters, and a dead link, which stays `harmed`.

The first version kept five-tuples by pairs of adjacent hops, and still blamed the link on real agents: most routine traces ask one hop only. Keeping eight was also too few, since a sibling that drops three quarters takes all eight once in ten tests.

**Cost.** Up to about 20 MB on the leader, and five more rounds of traces where the odds stay open. By reading, a dead link that no finding names is `untested` if its only sibling returned from a drain just before it died.

**Still open.** A leader that was elected after the drain has no such five-tuples, and one of a very large fleet may have too few. And `verify` still believes a finding that names the link. On the real fabric, the search named the drained link in the end in two of three runs.
