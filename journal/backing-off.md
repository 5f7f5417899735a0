# Agents back off from overloaded collectors

**Problem.** Three collectors were confined to one core, with 2,000 played hosts of a lived-in fleet. They took 600 heartbeats a second, and 19 to 32% of each node's CPU went into TLS handshakes.
An agent asks a second node after 0.35 s for an upload or 0.8 s for a heartbeat, plus at most 2 s. That copy needs a connection, and the loser's connection is closed.
So the answer to slowness was up to three copies and their handshakes: about 800 new connections a second.

**A wrong guess.** The plan was to have followers decode and add up heartbeats. The profile of a leader of 1,000 lived-in hosts, at 1.44 cores, does not support that:

| part | share |
|---|---|
| The locator and its feeding | 57% |
| All requests | 20%, of which decoding heartbeats is 4% |
| Raft and the store | 8% |
| Garbage collection | 6% |

Followers already check the reports and batch both kinds of request. A follower that decoded heartbeats would have to encode them again, and none of this work is on the locator's goroutine. It was not built.

**What was chosen.** Heartbeats wait for no disk, so their latency shows a shortage of CPU. One that takes over 0.4 s, or is refused as stale, raises a level, and a prompt one lowers it.
From a level of three the agent holds back, in this order of importance:

1. It waits 5 s longer before it asks a second node. A node that refuses connections is still left at once.
2. Warnings travel only with regular heartbeats. Their reports follow anyway.
3. It reports every 5 s, as it does when its own host is short of CPU. No report is dropped.

Heartbeats say so, and `status` counts those agents. Older collectors ignore the field, and need nothing for the rest to work.
A pause or an election stays under three: 12 scenarios of failing collectors and 10 random runs never reached it.

**Measured,** one run each, on a shared machine:

| 2,000 hosts, collectors on one core | heartbeats taken a second | handshakes, of three nodes' 10 CPU seconds | leader's share of the core |
|---|---|---|---|
| Before | 602 | 2.5 s | 0.35 |
| Hold back only while the level is high | 1,318 | 2.7 s | 0.41 |
| Also hold for 15 to 60 s after a relapse | 1,436 | 0.5 s | 0.43 |

Without the hold the fleet oscillated: it eased, all came back, and most copies were sent by agents that had just left the state. A first overload still ends with the first prompt heartbeats.
The fleet does still relapse when holds end, so 0.5 s is a calm stretch's figure. No variant let a third of a core keep up with the evidence.

With 1,500 hosts, the collectors got one core for the first 30 s and then three. The lag fell under 5 s about 21 s later before the change, and 9 s later with it.
The played agents were short of CPU at the end of both runs, so their floor faults were not compared.

**Cost.** A host whose own way to the collectors loses so much that three heartbeats need a second retransmission also holds back, and its evidence is up to 5 s later.
Under overload, a node that hangs is left 5 s later.

**Rejected on paper.** The leader could ask for quiet whenever its locator is behind. But every new leader is behind for a moment, and the request would last until the next heartbeat, 4 s later in a large fleet.
