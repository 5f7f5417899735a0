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
Drawing the trains that cross spines' faults takes the player 2.2 cores, so it has twice the shards.

`bench/livedin -starve` stops and continues the leader by its CPU clock, as a container's quota would. It needs no privilege, and measured 0.33 of a core when asked for a third.
