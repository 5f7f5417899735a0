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
