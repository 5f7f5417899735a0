# Fitting 1,000 agents on one machine

## Problem

`1000-agents` failed on machine A (32 Zen 5 cores, Linux 7.3) with 5,709 drops just before time 0. On machine B (32 Zen 3 cores, Linux 6.18) it never finished.
Both are virtual. `bench/lab-cost.sh` gives the figures below. On A, the same lab took 13 cores in one run and 23 twenty minutes later, so only large differences count.

## Start-up

- **A sysctl.** Two thirds of all samples in the first 11 s were one spinlock, under the `open` of `/proc/sys/net/ipv6/conf/*/disable_ipv6`. Every namespace's entry of one name
  sits in one hash chain. Setting the address mode by netlink instead took the building of the fabric to about 4 s.
- **Priorities.** I guessed that forking 1,000 processes stalled the lab's runtime. But the late forwarders were inside their rounds, for up to 700 ms, and had 31% of a busy core.
  That is what nice -15 gets against 20 runnable agents at -5. Forwarders are now at -20, collectors at -15 and agents at -3.
- **A ramp.** Agents start with growing gaps, over 12 s for 1,000. With a ramp of 2.4 s, 2 of 450 `precise` agents went 300 ms without a core. With 12 s, none of 500 did.

`1000-agents` then passed on A, starting in 16 s.

## Forwarding

At 1,000 agents on A, the agents took 7.2 cores, the forwarders 5.5 and the collectors 0.5. Of the forwarders' time, 63% is in `write`, which runs the receiving host's stack, 23% in `read`,
and the rest in the walk. No function has over 7%: it is cache misses, on each host's device, route, ring and socket. Disks took under 1% of the cores of a lab with faults, so they stayed as they were.

Commit dc778eb has the options. Each cell is the cores of the lab, then of the agents, in one run.

| | A, 1,000 agents, in its slow state | B, 700 agents |
|---|---|---|
| Read every 2 ms | 12.2 + 12.9; 10.8 + 12.2 | 8.9 + 9.7, with 2.3 stolen |
| **Read every 4 to 5 ms** | 9.4 + 11.9 | 6.7 + 8.2; 7.2 + 8.7; 9.1 + 12.4, with 2.2 stolen |
| Pin each agent and its forwarder to one core | 10.8 + 11.7, 7 agents paused | 8.7 for the lab, with 1.4 stolen; 18 paused |
| Pinned, and each core writes to its own hosts in batches, every 5 to 8 ms | 8.9 + 10.7; another run collapsed | 6.4 + 8.4 |

Reading less often looks better in that table than it is. In three alternating runs of 700 agents on B, the lab took 7.6, 7.5 and 6.5 cores before all these changes, and 7.5, 7.2 and 7.0 after.
What changed was start-up: 0, 1,533 and 1,220 drops and 1 to 6 host findings before, and none of either after.

I expected batches to win, since a host's state would be fetched once for several frames and stay on one core. That part of a write did get a third cheaper.
But the frame then has to wait in memory, and the two cold copies took all of the gain. Pinning gains little, probably because a core's 31 hosts do not fit in its cache.

Dropping probes in each host's firewall, as the package does, saved about 5% in labs run side by side. I left it out, so that the lab tests and charges the dearer case.
Larger UDP hash tables and no early demultiplexing saved nothing. I did not build io_uring, which could save the 6% that entering a call and finding its file cost.
Nor did I build one shared device, whose queue's lock the agents would pay for.

## Why B is dearer

A small C program timed these on all 32 cores at once, in CPU time:

| | A | B |
|---|---|---|
| A round of integer arithmetic | 0.35 ns | 0.83 ns |
| A cache miss | 183 ns | 190 ns |
| An empty system call | 153 ns | 251 ns |
| Setting a timer | 6.1 µs | 10.3 µs |
| Sleeping and waking | 16 µs | 29 µs |

B is slower at everything but memory, by 1.6 to 2.4 times. Timers are dear on both, and 1,000 agents cause 150,000 timer interrupts a second: a tick and a ring's block timer each.
700 agents keep 17 of B's cores busy. At about 830 it is full.

## The cliff

A full machine does not degrade gently. In one starved lab of 500 agents, 445 threads were waiting for the kernel's `rtnl` lock, to read their hosts' drop counters, and 253 for the shared disk's journal.
All namespaces share that lock, and it passes from one starved agent to the next. An agent that is starting needs it several times, which is probably why 150 of them stay "starting" for half a minute.
Pinning did not move the cliff on B, in three runs each.

The new priorities make this worse: on B, 1,000 agents used to start in 14 to 30 s, and now take 44 s or more. Either way that run is useless, with hundreds of findings. I kept them because they remove the drops on a machine that has room.

Exit needs the lock too. The kernel ends a namespace's processes only after the lab's devices are removed, so interrupted labs ran on for 17 minutes. The lab now kills its agents first, which it cannot do after a SIGKILL.

## What a starved lab yields

250 agents with no faults, for 30 s:

| cores | lab's drops | `paused` | `send_drops` | `overload` | `loss` |
|---|---|---|---|---|---|
| 4 | 3.6 million | 226 | 250 | 5 | 50 |
| 3 | 3.5 million | 250 | 250 | 8 | 50 |

Every drop was in a sending host's queue, and every `loss` named a host's own uplink, because no peer heard it. The lab did hold those packets for seconds, but the host's own counter showed the drops.

## `precise`

500 agents hold it on A: 126 million probes/s on 12.5 cores of forwarders and 12.4 of agents. 1,000 would need 50 cores, and the agents alone 25.

## Background loss and standing faults

With a background of 1e-5 and two standing faults, 1,000 agents overloaded the machine. I suspected the lab: a hit splits a train into copies, and each is logged.
124 agents and five collectors on 8 cores of A, in cores, one run each:

| | lab | agents | collectors |
|---|---|---|---|
| Clean | 1.51 | 1.47 | 0.76 |
| Background 1e-5, and ports that lose 1% and 0.1% | 1.72 | 1.85 | **2.90** |

The guess was wrong. In the second run splitting was 1.4% of the lab's samples and the truth log 1.1%, so I left both alone. A train's walk takes 0.3 µs at a loss of 1e-5, 2.6 µs at 1% and 12 µs at 30% (`BenchmarkLossyWalk`).
The collectors were saving only 220 reports a second. Their time went to requests (23%), commits (18%), the Go scheduler's wake-ups (23%) and the locator (10%).
They outrank the agents in the lab, so on a full machine that starves the agents, whose trouble is more reports.

## Bounding the truth log

A delay of 0.2 ms on the uplinks harms every train, and a line for each filled 24 GB in 18 minutes. A cap on the file would lose the floor fault that comes later, and sampling would break the counts that scripts add up.
So each kind of change has its own budget of lines, after which a line sums up a period, and the period doubles as such lines accumulate. The score comes from a digest in memory, and never depended on the file.
