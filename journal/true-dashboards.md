# Dashboards and a page that say only what is true

## Problem
Each panel had been checked to have data, and none against the truth. This time a real Prometheus scraped three collectors of a lab with 8 hosts in 4 racks every 3 s,
and every panel's query was read beside what had been injected. There is no roofline: a scrape's work grows with the square of the racks, which is 40,000 pairs at 4,000 hosts.

| injected | truth | before | now |
|---|---|---|---|
| A rack dies: its reachability, and the others' | 0; 1 | 1.0 for a minute, then no series; 0.76 | 0.84 after 15 s, 0 from 60 s; 1.0 |
| The same: harmed probes a second | 145,000 sent and not received | 0 | 146,000 `unanswered` |
| A rack is cut off and lives: its reachability, and the others' | 0; 1 | | 0; 1.0 |
| Worst loss 10 to 30 s after a repair | Level | 0.225, 0.228, 0.259, 0.227 | Level, then falling |
| 2% on one of a rack's two hosts for 20 s | 0.33% over a minute | | 0.335%, and 0.47% for a pair with few probes, before the bound below |
| 1e-4 of packets flipped | 7.2 a second | | 7.22 |
| One port holds probes for 1.5 s: round trip, p99 | 1.5 s | 5 ms | 1.5 s, once acknowledgements that others have overtaken are timed |
| The same: share harmed | 100% | 3.2% | Not given |
| The leader hangs with one fault open | 1 | 2, in `promtool` | 1 |

## Choices
**Reachability** was what a rack's own agents got from the others, and a dead rack reports nothing. It is now what the others get from it.
That alone would move the error: a rack that is cut off but alive reports every other as unreachable, by a third with four racks.
So a pair's failures count against the receiver only if the sender does not fail half again as often overall. A median over senders is simpler, but hides a rack that a third of the fleet cannot reach.
The plan stops probing dead hosts after some 30 s, so a rack whose agents are all silent is given 0.

**Missing probes** are counted by senders, from visits without an acknowledgement. Sent less received needs no change to agents, but heartbeats come at different moments,
and a second's skew is far more than 0.03% of a scrape's probes.

**Worst loss** rose after a repair because its window swung between 58 and 68 s. It is now whole slots of 3 s, and a merged hit is spread over its time.
We first took that for the whole cause. The run after showed a pair inside one rack at 0.47% where the truth was 0.33%, which jumped there at once and stayed: it gets few probes.
The worst of many pairs is always the unluckiest, so the metric takes the low end of each pair's 95% range. The API keeps the plain rate, beside its count.

**Two leaders** overlap in Prometheus until the old one's scrape times out. `max` would do for counts, but gives two rows once a label changes, so those panels take the leader that was scraped last.

**`DropsightReportsDelayed`** fired on any report in any spool. With one fault, 8 hosts had one in flight at 2 of 5 looks, so 4,000 always would. It now needs the same agent at 8 scrapes in a row.

## The page
A test, a drain and a later fault were each shown as it was saved. Now one function works out where a finding stands from all of them, and the tags, the advice and the ticket use it.
A fault often returns under another id, so other findings on the cable count too.

For the headline, "any link is unwatched" would never be green in a large fleet, and "the finding ended drained" misses the usual order, in which a 2 s fault closes first.
A link is not repaired if its latest fault has closed, it has passed no test since, and it carries no probes or has failed one. The leader follows the findings' revisions for that,
so a page that asks each second reads only what has changed.
