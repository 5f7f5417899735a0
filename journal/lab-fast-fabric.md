# The fast fabric: pacing, queues and hashes

The fabric must carry 1,000 agents (600,000 trains and 150,000 messages a second) beside those agents on 32 cores, without adding to their CPU time.
All figures are from the 32-core AMD EPYC VM while other work ran on it, so differences under about 15% are noise.

## How forwarders wait
A thread that sleeps on a TUN device is woken inside the sender's system call. Commit 1b8787d has three ways to wait, and `BenchmarkFleet`
(1,000 hosts, 38.5 million probes/s, background loss 1e-5, 3 s, one run each). None dropped anything.

| | fabric, cores | senders, cores | delay p50, ms | p99, ms |
|---|---|---|---|---|
| block in epoll | 10.8 | 5.9 | 0.3 | 6.4 |
| sleep 1 ms, then ask epoll | 9.4 | 5.6 | 0.9 | 2.7 |
| sleep 1 ms, read every device | 8.2 | 4.9 | 0.5 | 1.5 |
| **sleep 2 ms, read every device** | 6.9 | 4.6 | 0.8 | 2.2 |

With 96 real agents on 4 cores, two runs each:

| | median agent, % of a core | whole run, CPU seconds |
|---|---|---|
| block in epoll | 1.10, 1.15 | 22.4, 22.4 |
| 1 ms, epoll | 1.14, 1.17 | 23.9, 23.6 |
| 1 ms, every device | 1.11, 1.20 | 22.2, 24.4 |
| **2 ms, every device** | 0.89, 1.00 | 17.1, 20.3 |
| 4 ms, every device | 1.07, 1.16 | 20.3, 22.3 |

The first guess was a timer with epoll, since reading idle devices looked wasteful. It lost to plain reading, probably because a device
in an epoll set makes every send run a callback. The effect on real agents is much smaller than expected, and 4 ms coming out worse than 2 ms
suggests that the second table is mostly noise. Reading every device at 2 ms was never worse and is the least code, so the others were removed.
Large labs now [read less often](lab-scale.md#forwarding).

## Where the time goes
In a profile of the benchmark, reads and writes of the devices took 47% of all samples and everything else in the forwarders 6%. A walk over Tessaloop's graph, with
a fault on every link, takes 0.42 µs and allocates nothing (`BenchmarkWalk`). One read and one write per train is the floor for TUN, so tuning stopped there.
The benchmark tops out at 101 million probes/s, with its senders and forwarders together on 26 cores. `precise` at 1,000 agents needs 240 million or more: a miss.

Faults keep no state between trains. One uniform number per train and link decides whether any packet is hit, and only then is a geometric gap computed.
That gives the same distribution as one draw per packet, with no memory shared between cores.

## Two mistakes
- One forwarder per 32 hosts looked thrifty, but load follows the plan and not the number of hosts. Six hosts without offloads (373,000 packets/s) on two
  forwarders lost 1.8 million packets. Three cores in four now get a forwarder, up to one for every two hosts. On 8 cores that scenario then had three, and lost none of 434,000 a second.
- Every device had the longest queue that the kernel allows, 32,767 frames, so as never to drop. When 1,000 agents overloaded the lab, the queues held
  100 GB and many seconds of delay. The hosts now share a budget, with at least 2,048 frames each.

## Drops that were not overflows
Thirty minutes of host trouble failed twice, with 53 and 40 accidental drops on a nearly idle machine. Splitting the events into two dense runs settled it in a minute:
224 shapers gave 54 drops, and 228 kills, pauses, overloads and firewalls gave none. While a device changes its qdisc, what is sent is dropped, and counted in the same `tx_dropped` as a full queue.

Ignoring that counter around a shaper would have hidden real overflows. A permanent shaper would have cost every agent CPU. The lab now freezes the agent for the change,
so nothing is sent and the counter stays strict. `host-trouble-dense` went from 114 drops to 0.

## Polarisation
CRC is linear, so a seed per switch only renames the members of a group. Paths that 4,096 five-tuples in each direction took between two racks:

| | one polynomial | one per tier |
|---|---|---|
| 16 × 4 | 32 of 128 | 128 |
| 16 × 4 × 4 | 32 of 512 | 512 |
| 6 × 3 × 2 | 36 of 72 | 72 |

For XOR, rotating the hash by a few bits per tier worked for powers of two, but at 6 × 3 × 2 it left a spine's uplink with no flows. Each tier now divides by the widths before it.

## IPv6 addresses are not ready when they are added
A test lost exactly its first train, once, with no counter moving in the fabric. The likely cause is that the kernel installs an address's local route from a work queue,
even without duplicate detection. Both fabrics now wait for that route, and the loss has not come back.

## Queues

`congest` needs other traffic, and real packets at line rate are out of reach. It is a fluid: a rate that changes in spells, and a backlog that is brought up to date when a probe arrives.
I first thought of on-off bursts at twice the line rate, which by arithmetic lose over 5% even at half load. Log-normal rates lose 0.3% at a load of 0.6 and 10% at 1.1.

One forwarder used to release all held packets, once a round. That would have turned a queue of 50 µs into 1 ms, and handed the product evidence that no switch gives.
Each forwarder now holds its own, and wakes when they are due. The 2 ms between reads remain as noise, so shallow queues are for the BGP fabric to test.
