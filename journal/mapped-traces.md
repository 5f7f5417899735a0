# One queue of traces

A mapped path holds only between two traces that agree, so each five-tuple is traced again and again. Two limits bind: what a switch answers everybody,
and what a Linux router answers one host, which is 6 replies and then 1 a second.

## The host's quota

The planner gives each host a rate of traces for each length of path: its share, by probes, of 40% of the replies of the tier that has to answer. Needs that the
locator states may add 14%, and one trace in 16 asks every hop. A single rate for all lengths would be set by the core, and starve the paths within a cluster.
An agent starts at most two traces in a tick, and its burst is about two seconds of its quota.

Where the core's links would carry over three ports' worth of probes, the small wheel leaves the rest within the cluster. Those paths cross the same links below the core.

## What one switch answers one host

The agent keeps the same bucket as the router does. A routine trace needs 5 replies left, one after harm 3, one for a suspect 2, and one of an unknown path 1.2.
A lesser need thus leaves room for a greater one, and a silent hop is seldom one that ran out of replies.

The switch of an unknown path is unknown too. It is taken to be the poorest at that hop. The mean would let the hits of one heavy fault, which all cross one switch, empty it.

Strict priority starved the others: beside one suspect that was traced without pause, a path on the same switch went 69 s without a trace. Now one that has waited
for 10 s may go first, once in 2 s.

## Narrow fabrics

The limit for one host decides there, and the first guess of 20 five-tuples for each port's worth of probes ignored it. One virtual run of each scenario:

| scenario | ECMP | five-tuples in the fleet | until first use, median and p90 | between traces, median and p90 |
|---|---|---|---|---|
| `main-job` | 16 | 2,990 | 0.3 s, 0.6 s | 2.0 s, 2.0 s |
| `black-holes` | 4 | 727 | 0.3 s, 2.4 s | 3.0 s, 10.0 s |
| `dual-homed` | 2 | 656 | 4.1 s, when it stops waiting | 16.6 s, 22.6 s |

A dual-homed host must ask one of its two ToRs in every trace, so it makes two a second. An address now maps four five-tuples for each switch that shares
its answering, and no fewer than 12 for each port's worth.

## Questions

While a five-tuple loses everything, its traces ask every hop. Silence alone says little: the switch may be out of replies, or its way back dead.
So the first silent switch is asked again at once on a five-tuple that works, and the trace says whether it answered there.

## Two mistakes

**Counting only the replies that came.** Under 30% loss on the way back, the agent's bucket stayed fuller than the router's. Both then gain and spend one a second,
so the error never ended: in a test, 58 traces were refused in the 30 s that began 10 s after the loss. Silence from a known switch now costs a reply, and none is refused.
One virtual run went from 475 silent traces to 48.

**Waiting for every key hop.** With parallel cables into a ToR, the last hop is a key hop, and between two racks that is one switch. A host with 58 five-tuples
needed a minute to map them. A first trace now asks the middle hop at once, and the others follow. Later traces still wait for all key hops, so there and under
dual-homed hosts a path is seen only every 13 s or more. The planner should not make a hop a key hop where switches answer from their loopbacks, but it cannot know that.
