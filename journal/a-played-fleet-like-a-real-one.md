# A played fleet that loads the leader as a real one does

## The problem

The leader kept up with 4,000 played hosts, and collapsed under 4,000 real agents. A run of the real ones takes 64 machines, so one machine had to show the collapse before anyone could cure it.

## Why the two differed

The first guess was that real agents trace less, or report more, than the model does. They do neither. The faults were in other places.

`4000-agents` gives each tier and direction the same number of faults, and the played fleet gave each link the same chance. Only 384 of 15,000 links lead to or from a spine, and each carries twelve times the probes of any other.
In the real run, 67 of the 200 standing faults were on such links, and they harmed 85% of the trains that standing faults did. A played fleet has about 5 there.
The lack of traces follows from that. The same budgets of replies, in agents and in switches, are shared by five times the losses.

| 4,000 hosts, before links are settled | real agents' tape | `--lived-in` | `--realistic` |
|---|---|---|---|
| Light losses a second | 63,000 | 13,000 | 56,000 |
| With a whole trace | 25% | 49% | 22% |
| Whose trace got no answer | 21% | 15% | 20% |
| That the sender had no budget to trace | 53% | 36% | 58% |
| Median wait of a harmed train, and the ninth decile | 2.8 and 9.6 ms | 0.010 and 0.035 ms | 2.4 and 10.5 ms |
| That look as if they had met a queue | 26% | not counted | 24% |

Each column is one run. The counts are from its busiest seconds. Nothing in the model sets the number of losses or the share with a trace.

## What `--realistic` adds

- Faults are dealt out by tier, floor faults too, and standing ones have the scenario's seven losses.
- Seven trains in ten wait for a log-normal time with a median of 4 ms, and each receiver has a quiet wait of its own, from 0.4 to 6.8 ms.
- Agents start at random over 30 s, and connect only then. Their peers report unanswered visits meanwhile, of which the real tape has 220,000. One such visit in eight is simulated, because senders keep only 64 to a batch.

It does not play the 3,000 delayed trains a second that real agents reported while their machines were overloaded by the start.

## It shows the collapse

Three runs of 120 s on 32 cores, with three collectors of 05c4d0c5 and no failover. The player was at most 0.31 s behind the clock, on 7 to 8 cores.

| seed | floor faults placed, of 100 | false blames | standing faults late, of 114 | lag in the end | leader's memory and cores |
|---|---|---|---|---|---|
| 287140 | 0 | 4 | 5 | 52 s | 5.1 GB, 2.3 |
| 723860 | 8 | 4 | 4 | 36 s | 5.3 GB, 2.2 |
| 324190 | 0 | 1 | 0 | 36 s | 5.2 GB, 2.1 |

The lag was over 5 s from the tenth second to the end of each. It grew more slowly than under real agents, where it gained 0.8 s a second.

Three earlier runs were unfair, because the player filled its 12 shards and fell behind. Their lags ended at 79, 68 and 39 s. Three changes cured that, and they were measured only together.
The shards' random sources no longer share cache lines, each pair of hosts is tried with 16 five-tuples in search of one that crosses a faulty spine link, and there are 18 shards.

## A leader that is short of CPU

`bench/livedin -starve` stops and continues the leader by its CPU clock, as a container's quota would. It needs no privilege, and measured 0.33 of a core when asked for a third.
