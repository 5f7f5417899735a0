# Leaving unharmed trains to the kernel

## Problem

`1000-agents` filled 32 Zen 3 cores, and named none of its 300 faults in time. The forwarders took over a third of the CPU, to copy trains out of the kernel and back in, and 999 in 1,000 of those were unharmed.
Whatever replaces them must harm the same packets with the same chances, and must not tell the product where faults are.

## Options

| | |
|---|---|
| Divert a train to a forwarder if its luck would be bad enough on the worst path | The first prototype. About a tenth of all trains are diverted, and later ones overtake them. Its runs had first losses that were 58 to 222 ms off |
| The same, with a bound for each sender and receiver | Fewer are diverted, but unharmed trains are then late only near faults |
| **Work out the train's own path in the kernel** | Only harm diverts a train, so being late says nothing that the loss does not |

A CRC is linear, so a switch's hash is a constant and twelve table lookups. The lab fills those tables by calling its own hash, and the routes by calling its own router, so the program has no second copy of either.
Nine trains in ten have luck that would do for any path, and skip the walk.

The kernel draws one number. A train is unharmed if that is below the chance that all its packets survive its path. The forwarder takes the same number as an exponential budget of hazard, and spends it link by link,
so the first hit falls where separate draws would have put it. Later hits are drawn afresh.

Two things would still have shown. A diverted train waits up to 2 ms, where others take microseconds, which is how the product tells a queue from a silent fault. So it arrives with the stamp of its diversion.
And a count for each sender and receiver sends later frames the same way until the forwarder is done, so none overtakes it. Tests cover the routes on five shapes of fabric, the rates, the order and the stamps.

Faults that pick packets or times, or that move routes, would need all trains on their links diverted. A lab that has one does not use the kernel.

## What it gains

Less than I expected. I had taken the copies for the cost, but they are a tenth of the forwarders' time. The rest is cache misses on the receiver's device, ring, route and socket, which any delivery pays,
and a forwarder pays them with its own code warm. So I also tried dropping probes at the host's ingress hook, after the ring has them.

100 agents on 4 Zen 5 cores, in [units of the time spent sending the rotation](agent-cost-in-a-fleet.md), one run each:

| | agents | lab | sum |
|---|---|---|---|
| Forwarders, less the 0.12 of `schedstat` | 3.19 | 1.65 | 4.84 |
| And dropping on arrival | 2.98 | 1.41 | 4.39 |

1,000 agents on 32 Zen 3 cores, in alternating runs, for 12 s of `1000-agents`. Both drop on arrival. Each cell has the cores of three runs:

| | lab | agents | collectors | stolen by the machine's host | busy |
|---|---|---|---|---|---|
| Forwarders | 5.7, 9.0, 9.2 | 11.0, 15.6, 15.3 | 2.0, 2.3, 2.2 | 10.3, 0.1, 0.4 | 27.4, 28.4, 28.8 |
| Express | 1.6, 1.6, 1.6 | 21.3, 20.8, 21.3 | 2.6, 2.9, 2.5 | 1.1, 1.1, 1.9 | 28.4, 27.7, 28.2 |

The first run was starved, and sent less. So each of the two changes saves 8 or 9% of agents and lab together.

## What it costs

Only a veth leads out of a namespace in these kernels, and agents [take a veth's counters to be 2 s old](late-counters.md). With 100 agents, 12 floor faults were named in a median of 1.0 s and at most 2.6 s.
Five runs with forwarders had medians of 0.5 to 0.7 s, and at most 0.8 to 2.4 s. netkit has no driver's counters, but these kernels lack it. A macvlan would have each host listed beside its link.

Real hosts do pass probes on to UDP, and small labs still do. Both savings therefore begin above 200 agents.

[The whole scenario](a-thousand-on-one-machine.md) still fails, and shows a second cost of late counters.
