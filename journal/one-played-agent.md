# One agent for simulations and for load

**Problem.** `lab load` and `lab simulate` each had a model of an agent. The first had no trouble, no bursts and no drains, played one floor fault every 10 s,
and copied the real agent's retries by hand. Beside 200 standing faults it took 10 to 17 cores for 4,000 hosts, so a collapse could be the generator's as well as the leader's.
It also lacked the real reporter's brake, which slows reports to one a second while the last is unsaved.

**Options.**

| option | result |
|---|---|
| Add trouble, bursts and drains to the load's own model | Not built. It would have been a second copy of what the simulation has |
| Run the simulation in real time on one thread | Without a locator it needs 0.7 s for each second of 4,000 lived-in hosts, and 2.2 s at a background of 1e-4. Too slow |
| Give each thread a whole fleet, and a share of the receivers | Not built. A sender's budgets for traces and follow-ups would be split, and those decide what is found |
| **Shards of agents that take turns of 2 ms** | Chosen. Each shard draws its share of every fault's harm, which adds up exactly for Poisson processes. An event for another shard's agent waits for the next turn |

With one shard nothing waits, and a simulation with kills, pauses, cut-offs, bursts and dead cables printed the same figures before and after the change.

A played agent is the simulated one as far as its evidence. From there on it is the real agent's reporter, uplink and client, with a spool in memory.
So a change to pacing, retries or hedging is measured without being copied into a model.

**Measured,** one run each, with three collectors and the agents sharing five cores, and one failover:

| hosts | agents' cores | leader's cores | floor faults placed and paged, of 100 |
|---|---|---|---|
| 300 | 0.66 | 1.2 | 100 and 100 |
| 1,000 | 1.11 | 1.5 | 99 and 97 |

**What it leaves out.** The spool never merges reports, and has no fsync. A rack takes the rates of its first host. Pauses by an operator are not obeyed.
No floor fault, drain or dead cable strikes a cable that has a standing fault.

**Not done.** `lab simulate` still has its own copy of the reporter's pace, and `lab load` without `--lived-in` and `lab history` still use package `played`.
Moving them changes the workloads of CI's stages, so each move needs its own check.

## 4,000 hosts on 32 idle cores

Release 0.6.0 (54af0f51) and d394c35e ran alternately, for 100 s each, with one failover at 73 s. The agents of d394c35e played against both. Each cell has seeds 730511, 730512 and 730513.

    go run ./bench/livedin -collector OLD/bin/dropsight -duration 100s -overtime 45s -seed 730511

| | 0.6.0 | d394c35e |
|---|---|---|
| Floor faults placed in 15 s, of 100 | **0, 0, 0** | **0, 0, 0** |
| Standing faults not paged within 60 s, of 102 | 29, 35, 46 | 0, 0, 5 |
| Standing faults closed | 1, 0, 1 | 0, 0, **4** |
| Harmless standing faults paged | 0, 2, 0 | 0, 0, 0 |
| False findings, none of which named a link or a switch | 1, 0, 1 | 0, 0, 1 |
| The leader's longest lag, in seconds | 42, 49, 76 | 32, 38, 60 |
| Its mean cores | 3.1, 2.8, 3.0 | 3.0, 3.0, 3.2 |
| Its most memory, in GB | 4.7, 4.3, 4.7 | 4.4, 4.6, 5.3 |
| A follower's cores | 2.6, 2.5, 3.0 | 2.5, 2.4, 3.0 |
| The played agents' cores | 6.0, 5.9, 7.9 | 6.2, 5.9, 8.1 |
| The most by which they fell behind, in seconds | 0.4, 0.2, **4.5** | 0.4, 0.6, **5.0** |

The third seed was no fair trial, since the agents fell behind. Only one run had checked its reports within the 45 s allowed: 659,884 were acknowledged, and none was lost or repeated.

Requests do not collapse on this machine: before the failover the collectors took a steady 6,000 to 9,000 heartbeats a second, and as many reports. The locator is the limit.
It is 16 s or more behind after 20 s, and never catches up. With the first two seeds, the requests taken doubled about 15 s after the failover. The cause of that was not traced.
