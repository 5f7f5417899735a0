# One stream for each agent

**Problem.** With 4,000 lived-in hosts a follower took 2.5 cores, which is more than the leader. Each agent had two connections: one on which heartbeats and uploads took turns, and one to wait for news.
So a heartbeat with a warning waited for the upload before it to be committed, each move cost two handshakes, and a node with 20,000 open files declined waits from 5,000 agents on.

**Options.**

| option | result |
|---|---|
| A leaner HTTP/1.1 server | Tried earlier, for 4 to 7%: see [batching.md](batching.md) |
| HTTP/2 | Not built. It adds goroutines and hand-overs to each request, and the agent's binary is built without it |
| A protocol with messages of its own | Not built. Every check of roles, expiry, the timeline and load would exist twice |
| **The same requests as frames, after an upgrade** | Chosen |

An ordinary request asks for the upgrade, and its reply is the first frame, so there is no extra round trip. An older node ignores the header, and an older agent never sends it.
Frames go through the same handlers. The search for a node, its hedging and its timeouts are unchanged. A request that is given up retires its stream, as it closed its connection before, but the other calls on it go on.
Uploads above 32 KiB and parts stay on plain connections, whose limits and deadlines they need.

**Measured** on 32 idle cores, alternately, with `go run ./bench/livedin -seed 7 -failovers 0`, over the first 27 s of 4,000 hosts and the first 32 s of 16,000 under five nodes:

| | without streams | with them |
|---|---|---|
| 4,000 hosts: a follower's cores | 2.61, 2.47, 2.78 | 2.25, 2.11, 2.19 |
| Its memory, in GB | 0.8, 0.8, 0.8 | 0.5, 0.5, 0.5 |
| The leader's cores | 2.41, 2.25, 2.46 | 2.30, 2.21, 2.25 |
| The played agents' cores | 5.29, 5.04, 6.15 | 4.83, 4.35, 4.70 |
| 16,000 hosts: a follower's cores | 1.96, 1.86, 1.77 | 1.72, 1.67, 1.68 |
| Its memory, in GB | 1.8, 1.7, 1.7 | 1.2, 1.1, 1.1 |
| Heartbeats taken a second | 11,889, 13,601, 11,422 | 13,802, 12,597, 13,621 |
| The leader's memory, in GB | 2.6, 3.0, 2.4 | 3.4, 2.9, 3.0 |

The third run without streams had part of its CPU stolen. The leader was 17 to 29 s behind in every run, so none says anything of the time to name a fault.
Its memory at 16,000 is higher with streams. That may be the backlog of the further evidence that it took, which was not checked.

**A wrong guess.** The floor of 55 µs for a message suggested a factor of two or more. The gain is 15%, since most of a follower's cost is not HTTP. At 1,000 hosts, 17% was its own copy of the log and the store,
20% the decoding and checking of uploads, and 18% system calls. The leader gains little, because it sends its agents to the followers.

**Only on busy nodes.** A node offers streams from 256 connections on, and an agent that has had an offer asks every node. Below that there is nothing to save that matters, and a small fleet keeps the order of messages that the lab's runs have checked.
At first every agent asked and a small node declined, but the turns in asking alone changed one of two virtual runs.
The price is that the lab's small fleets do not exercise streams. So `lab history` was run on a build that always agreed, with three nodes and 110 faults. The figures above are from that build too.
It ran again on one that always offered, with five nodes, 80 faults and a rolling upgrade from 0.6.0. Every promise held in both.

## Gathering heartbeats

A follower passed heartbeats on as soon as its last batch was answered, so most batches held one or two. The HTTP around them cost the leader more than the heartbeats did.
A busy follower now leaves 3 ms between batches. That delays a warning by up to 3 ms, and can put an agent up to 1.5 ms off on the timeline.

| 1,000 hosts on four shared cores, seed 495516, one run each | at once | 3 ms apart |
|---|---|---|
| The leader's CPU in all requests, in 10 s | 2.59 s | 1.56 s |
| Of that, in answering heartbeats | 0.83 s | 0.52 s |
| The leader's cores, and a follower's | 1.00 and 0.54 | 0.93 and 0.51 |
| Floor faults placed and paged, of 100 | 99 | 100 |
