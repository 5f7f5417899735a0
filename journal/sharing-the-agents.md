# Sharing the agents among the nodes

## Problem
After [storm-latency.md](storm-latency.md), the leader's machine was full in a storm and its followers idle. The leader also held every connection, so a fleet
could not outgrow one process's open files, and 19,200 agents connecting at once cost it the leadership.

All figures are from `dropsight lab load` on 4-core collector VMs and four 8-core generators, joined by tunnels that use the nodes' own cores.
Twelve agents make half of the reports. Latency is the worst generator's. Every run listed each acknowledged report once.

## Where the agents connect
4,000 agents, 50,000 reports/s for 30 s, on one set of VMs, in alternating runs.

| | p50 | p99 in each run | Leader's machine, of 4 cores | A follower's |
|---|---|---|---|---|
| All at the leader (723624d) | 23 and 77 ms | 232, 736 ms | 3.1 to 3.5 | 0.3 to 0.4 |
| Spread evenly; followers relay (242e488) | 18 to 22 ms | 190, 123, 153 ms | 2.8 to 3.0 | 1.3 to 1.5 |
| **The leader sends its agents away (d51b32f)** | 15 to 17 ms | 77, 39, 61 ms | 1.8 to 2.1 | 1.6 to 1.9 |

I expected an even spread to be enough, and a 20 s run gave 74 ms. But as the locator's heap fills, a collection takes 200 ms and two cores, and then
a third of the agents is too much. The first two runs of the last row hung up on agents to move them. That would make an agent that reaches only the leader
reconnect for ever, so now the reply names a follower, and the agent obeys at most once a minute.

A follower checks uploads, packs a batch and posts it. The leader checks its framing, dates it and commits it as one entry. So it decodes a report once, for the locator.
It is one plain request at a time, every 10 ms at most. A stream would save a few hundred requests a second, and was not built.

## Heartbeats
Followers could answer from their copy of the settings. That was not built: their timeline has an error of its own, which would void the agents' hard bounds
on drift, and an agent that moved could be given older keys. So the leader answers each, and reads the time. The round trip is 3 ms when quiet, and 5 ms in a storm.
The follower only adds the roster, which it keeps.

Relaying makes old heartbeats possible: a paused follower wakes with its sockets full, and a batch can arrive after a partition heals. One from a former run would be a false restart.
So the leader refuses what is over a second old, a follower relays nothing just after a stall, and a former run is ignored for 2 s.

## 40,000 agents
Roster and assignment are 240 kB for each agent, so 4,000 arrivals a second ask for 1 GB/s on the link that Raft uses. Orders are now paced, and a heartbeat that finds
the budget spent is answered without them. No start since has changed the leader. Pacing and spreading came together, so it is not proven which cured it.

The first storm from 40,000 agents collapsed. Once uploads took 350 ms, all agents asked a second node. Their handshakes filled the open files,
full nodes hung up on everyone, and that made more handshakes. Doubting later after a slow reply did not prevent it, since each agent seldom calls.

| 50,000 reports/s from 40,000 agents | p50 | p99 | Elections |
|---|---|---|---|
| Three nodes | 19 s | 41 s | 1 |
| The same; doubt is spread by the node's number of agents, a full node hangs up only on newcomers, unused connections close (2dc9b94) | 83 ms | 1.4 s | 0 |
| The same, and a follower loses power | 3 s | **40 s** | 7 |
| Five nodes, and a follower loses power | 19 ms | 1.1 s | 0 |

In the third row two nodes have 36,000 places for 40,000 agents, at 20,000 open files each. A quiet fleet is fine like that, and a storm is not.
An interim "still working" reply would stop needless doubt altogether, but adds a packet for every waiting agent just when the node is overloaded. It was not built.

## What it costs
- The loss of a follower used to go unnoticed. Now its agents wait up to a second, or several in a fleet of 40,000.
- An agent that doubts a slow node gets its reports logged twice, where a follower used to decline them. With all of a lab's disks held to 45 operations a second,
  the median finding took 30 to 37 s (three runs), against 22 to 31 s without relaying (four).
- Saving now outruns weighing. The locator takes in a fraction of this storm, and was 7 to 15 s behind after half a minute.

## A quiet fleet costs twice as much
1,000 agents that only send heartbeats (`lab load --agents 1000 --rate 0`), with three nodes and the generator on four cores of one machine. Two runs of each, in turn.

| | Cores, all three nodes | Median heartbeat |
|---|---|---|
| All at the leader (723624d) | 0.21, 0.20 | 0.3 ms |
| **Relayed at once, as now** | 0.44, 0.48 | 0.5 ms |
| The goroutine that watches a relay starts only after 20 ms | 0.47, 0.52 | 0.5 ms |
| Relays at least 5 ms apart | 0.34, 0.37 | 3.3 ms |
| The leader sends nobody away | 0.37, 0.31 | 0.4 ms |

The profiles have no hot spot: answering is under a tenth of the leader's time, and most of the rest is socket calls and waking processors. Heartbeats come too far apart to share a relay,
so each crosses two connections instead of one. I guessed that the watching goroutine mattered, and it does not.

Each of the last two rows saves about a quarter, and neither was kept. The wait delays warnings, and widens the bounds from which agents take the timeline and their drift.
Keeping agents at the leader doubles the p99 of a storm, as the first table shows. Heartbeats are capped at 1,000 a second up to 10,000 hosts, so their number does not grow until then.
