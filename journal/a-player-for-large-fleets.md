# A player for large fleets

**Problem.** `lab load --lived-in` took 6 to 8 cores and 4 to 6 GB for 4,000 hosts, and its memory grew. Its check of 660,000 reports took most of a minute. That ruled out a run of 30 minutes, and one of 16,000 hosts.

| cause | how it was known | change |
|---|---|---|
| Each host had its own roster and its own settled links | Counted: 24 bytes for each pair of hosts, so 0.4 GB at 4,000 and 6 GB at 16,000 | One copy of each version |
| Each report's latency and each upload's time were kept | Counted: 0.2 GB in 30 minutes | A histogram |
| The heap grew to four times what was live | Its setting | By at most 1 GiB, or to twice. Collectors do the same |
| Every reporter ran in every tick | 23% of the profile at 1,000 hosts | It runs on news, while it has a warning to send, and otherwise every 100 ms |
| One reader listed the reports, and decoded them whole | | Four readers, which keep only the ids |
| A process has 20,000 open files here | Two connections for each host | Fronts |

A report that waits for its turn can now leave up to 100 ms later than a real agent's. Warnings, tasks and heartbeats are not delayed.

**Several machines.** The options were these:

| option | result |
|---|---|
| Each player simulates its own receivers | Not built. A sender's budgets would be split, and the two ends of a test would be on different machines |
| Run the uplinks elsewhere, and the simulation in one place | Not built. Every message would be encoded twice, and the machines' clocks would have to be lined up |
| **Fronts hold only the TCP connections** | Chosen. The agents' code and their TLS stay as they are, and the player's system calls become a few large ones |

**Measured** on 32 idle cores, three runs each, for the first 27 s of 4,000 hosts and the first 32 s of 16,000. The changes were not measured apart.

| | the player's cores | its memory |
|---|---|---|
| 4,000 hosts, before, in runs of 100 s on another such machine | 5.9 to 8.1 | 4 to over 6 GB |
| 4,000 hosts | 5.0, 5.3 and 6.2 | 1.7 to 1.9 GB |
| 16,000 hosts, together with three fronts | 10.5, 11.2 and 11.5 | 5.8 to 6.2 GB |

At 16,000 the collectors took only 11,000 to 14,000 heartbeats a second, so a fleet that is served in full will cost the player more.
