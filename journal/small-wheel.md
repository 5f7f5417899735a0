# The small wheel: which five-tuples, and how they are counted

The mapped locator wants most probes on five-tuples whose paths are known beforehand. The rotation must still cover every path each minute.
[mapped-traces.md](mapped-traces.md) has the tracing, and [steering.md](steering.md) what the locator orders.

## The large wheel keeps its schedule

Coverage depends on trains, and sensitivity on probes. So the large wheel sends exactly the trains that it did, each a fifth as long, and the planner's
coverage needed no change. A train keeps at least 3 probes, or one lost probe would pass for a lost train.

The shortening follows the part of the small wheel that is in use. So one rule covers a cold start, a peer that has just been replaced, and a fleet in
mid-upgrade: the host always sends its planned probes, and an agent of 0.4.0 gets them all in the large wheel.

The other way was to plan the large wheel anew for a fifth of the rate, with longer trains where coverage allows. Small fleets would then try a fifth as many
five-tuples a second, and those are what find a fault that picks five-tuples. It was not built, since the CPU that it would save turned out to be small.

## Choosing the five-tuples

| way | five-tuples into a host, for a mean of 32 | when one peer leaves |
|---|---|---|
| At random | ±18%; about 14 at the poorest of 4,000 (calculated) | Only its own change. It gets none back when it returns |
| At even steps round the roster | Exact | Nearly all change, at every sender |
| **The first turns of a stride schedule, with phases from the roster** | 28 to 36, in fleets of 2 to 1,000 | Only its own change, and they come back with it |

A pair's phase is the difference of its positions in the roster, times the golden ratio. A new roster shifts positions, so a topology load that adds hosts
replaces many five-tuples. The large wheel takes their probes until they are traced.

## No new probe format

A pinned stream's id has 16 bits for its five-tuple, of which 12 are used. One of the other four marks the small wheel. Version 0.4.0 ignores it and rebuilds
the same five-tuple, so a host that is rolled back takes such trains for retests until its peers have heard of that.

## Paces in place of counts

The first draft had each heartbeat carry each five-tuple's latest span of trains. That is 1.3 million spans in a round of heartbeats at 40,000 hosts, nearly all
saying that nothing has changed. A five-tuple now keeps a fixed schedule, and only changes of it are told. A host that falls more than 120 ms behind leaves those
trains out, and says so. A test steers and stalls a sender at random, and the paces give the exact count.

A receiver that has heard nothing of a five-tuple reports no harm, and vouches for that time. Its sender reports the visits as unanswered only after 2.4 s, and
meanwhile the row would look clean. So every heartbeat lists the five-tuples whose acks are late.

## Cost

Mapped trains have 128 probes, and a five-tuple asks for an ack at least every 140 ms. Longer would save acks, but tallies would have to trail by as much,
since a train that is lost whole shows only when the next packet of its stream arrives.

`bench/many-peers.sh`, one agent among 4,000, one run of 8 s for each row, on a busy machine. The figures are % of a core: the agent, and the receive interrupt.

| | without | with |
|---|---|---|
| The NIC segments UDP | 3.1 + 6.4 | 3.0 + 7.1 |
| Software does | 9.2 + 6.4 | 8.4 + 8.3 |
| The NIC does, with `notrack.nft` | 3.2 + 7.1 | 3.8 + 9.6 |
| The NIC does, and sends are stamped | 3.3 + 6.3 | 4.0 + 8.7 |

That is 7% to 32% more, mostly in the interrupt, which has 1.8 times as many trains to wake for. The guess had been that the agent's own time would nearly double.
Memory grew by about 1 MB. In that benchmark only the first switch answers traces.

In `main-job`, with 47 five-tuples a host and no steering, the median heartbeat grew from 331 to 767 bytes. One that tells the whole map again has 5 to 30 kB.
In random runs full of faults, with steering, a host sent 3 to 7 heartbeats and 3 to 16 kB a second.
