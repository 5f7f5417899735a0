# What the forwarders could still save

## Problem

The forwarders take about three quarters as much CPU as the agents that they serve. `perf record -e cpu-clock -g` on the lab's process, with 70 quiet agents on three cores (AMD EPYC, Linux 7.3), gave:

| share | where |
|---|---|
| 51% | Writes. 31 points are the receiving host's stack, which any delivery pays, and 8 are the allocation of the frame's pages |
| 16% | Reads, most of which find nothing |
| 15% | Go's monitor thread. It takes a sleeping forwarder's place in the scheduler away, and then polls every 20 µs for a while |
| 7% | The walk |
| 4% | Sleeping |

The third line is new. [The earlier profile](lab-scale.md) was of 1,000 agents, where a cost that does not grow with the lab is too small to see.

## Options

Three alternating runs of `bench/lab-cost.sh` each, for 7 s. Other work shared the cores, so the second column divides by the agents' cores in the same run. The branch `parts-trials` has the switches.

| change alone | the lab's cores | for each core of agents |
|---|---|---|
| None | 0.66, 0.68, 0.74 | 0.79, not read, 0.80 |
| A spare place in the scheduler for each forwarder | 0.59, 0.53, 0.62 | 0.68, 0.65, 0.67 |
| That, and sleeping without telling the scheduler | 0.50, 0.60, 0.50 | 0.63, 0.66, 0.63 |
| One `epoll` a round, in place of a read of each host | 0.61, 0.51, 0.66 | 0.73, 0.66, 0.78 |

## Choice

None is in the lab yet. The first two save a fifth here, but that is about 0.15 cores whatever the lab's size, so they do nothing for `1000-agents`. Three cores are also their best case, since forwarders then hold every place.
A lab in parts has the spare places already, because its tunnels need them.

`epoll` is the only one that grows with the lab. It gained 3 to 17%, which is within the noise of these runs, and the sending agents pay for its callbacks.
It should be measured on 32 idle cores before it changes every real lab. Even free reads would save only 16%: the floor is the receiver's stack and two copies of each frame.
