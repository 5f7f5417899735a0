# Naming a link by testing it

A floor fault loses about 12 probes a second, and a probe is lost only after 2 s. So the search named it after 2.4 s at best, when a fault of 2 s was over and nothing more could be asked.
No prober at this rate knows of the fault before 0.39 s at p99. One round of 56,000 probes across a suspect loses 17, which is enough to name it.

So warnings raise a counter on each link of their paths, and the links that lead are tested at once. [locating.md](../docs/locating.md) has the rules.

## What was tried

Floor faults, two or three at a time, on small virtual fabrics (seed 12, tuned on).

| option | placed in time | |
|---|---|---|
| No tests | 96.1% of 946 | Named with the page, after 2.4 s |
| Trace each five-tuple before the round and after it | 90.5% | Linux answers one asker six times in a row. Rows went untraced, and tests in vain raised the bar |
| Take five-tuples from surveys, and trace them only afterwards | 95.6% | `first_loss` was late for 25, since a test's probe was often the first to be lost |
| Tests' losses count for `first_loss`; a test and its reported warnings are enough for `loss` | 97.5% | Half were named within 0.6 s. But see below |
| **Ports of one switch may fail together, and controls count only while the fault is on** | **96.9%** | Half within 0.7 to 2.3 s, by batch. Safety cost a round or two |

On 4,000 simulated hosts at 1e-5, with 640 faults and the locator's time not charged:

| option | median | p99 | p99 from the first loss |
|---|---|---|---|
| Four early heartbeats in a row, and then two a second | 0.81 s | 1.85 s | 1.81 s |
| **Sixteen in a row, 40 ms apart; controls from the witnesses' own neighbours** | **0.71 s** | **1.80 s** | **1.49 s** |

The slowest faults were all on hosts' own links. All their warnings come from one receiver, whose fifth had to wait half a second.
What remains is the bar. Under noise the budget of 2% holds it at 12 to 16, which is five hits. A cheaper first round would lower it by only 0.7 for each halving.
[two-lanes](two-lanes.md) has what it took for a real collector to keep these times.

At 1e-4, tests in vain took 11 of every 15 s of a real leader, so it never weighed, never learnt its baselines, and named nothing.
Now the budget is hard, and a leader whose inputs pile up keeps to one lane and orders no tests for a minute.
That switch seems to be too quick: on a slower machine at 1e-5, it came with a p90 of 2.6 s in place of 1.6 s, though with a p99 of 3.5 s in place of 5.9 s.

## Wrong places that the loop made

| cause | cure |
|---|---|
| Each further fault cost 12, and a name took a lead of 11. So a healthy link before three bad ports of one switch won without any measurement | A further port of the same switch costs 3 |
| That discount also went to the link on trial, so two faults nearby made a third between them cheap | Only rivals get it |
| Controls of a later round were clean because the fault had ended | A control counts only as far as the witnesses of its round lost |
| A five-tuple was taken to meet half of a fault on one of two parallel links | It meets all of it or none |
| A switch that harms half of all pairs happened to harm each witness and no control | Heavy loss needs odds against that too, if other hits cross the switch. At the floor's rate nothing tells the two apart |

For half an hour the collector ordered no tests at all, and no test noticed. Hence the one that demands `harm` before `loss`, end to end.

## What a test is bad at

- A rack of two or three hosts cannot send witnesses and controls at once. It takes more rounds, or falls to the search.
- With faults both ways between two switches, nothing clears those switches.
- On starved cores a test overflows the receivers' rings. A host that was just held up now stays out, and [the ring has room for a round](harmless-tests.md).
- Total loss gives no warning, and flips and whole switches are not tested. Follow-ups, retests and `verify` are still mechanisms of their own.
