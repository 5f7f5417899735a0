# What an agent can still save in a fleet

## Problem

1,000 agents and their forwarders do not fit in 25 of 32 Zen 3 cores. An earlier trial had put a tenth of an agent's cost down to timers and sinks.

## Where the time goes

`perf record -e cpu-clock -g` on 100 agents under floor faults, on 4 Zen 5 cores with Linux 7.3. No function has over 4%. Looking up a route in a table of two entries takes longer than
copying a train of 14 kB, so the cost is cache misses, on the state of one socket, route, ring and stream after another.

Other work on the machine moved whole runs by 20%. So each figure here is divided by the time in `Sender.Tick` in the same run, which none of the changes touches. That unit is about 0.35% of a core for each agent.

| | units |
|---|---|
| Sending the rotation | 1.00 |
| Reading arrivals, with 0.26 for sending acks | 0.85 |
| Go's scheduler and `epoll` | 0.34 |
| Emptying the sinks | 0.17 |
| Reading `schedstat` | 0.12 |
| Counters, heartbeats, tests, collection and the rest | 0.83 |
| **The agent** | **3.31** |
| The receiver's IP and UDP, up to its sink | 0.40 |
| Its ring | 0.25 |
| The forwarders' copies, reads and walks | 1.00 |
| **The lab** | **1.65** |

## Options

| change alone | effect | |
|---|---|---|
| Keep each thread's `schedstat` open, and list the threads only when their number changes | 0.12 became 0.01, in four runs: 3% of the agent | **kept** |
| Keep a layout that was found equal, so that the next comparison is of pointers | 0.01 became 0.00 | **kept** |
| A timer slack of 2 or 4 ms | Go's monitor thread went from 0.04 to 0.02 or 0.03, and timer interrupts from 21,500 to 21,200 a second | rejected |
| A socket filter that leaves only headers in the sinks | Emptying them went from 0.17 to 0.14, but the receiver's stack from 0.40 to 0.63 in three runs | rejected |
| Touch each line of a ring's block before reading it, so that the misses overlap | Reading arrivals took 0.83 against 0.88, and then 0.89 against 0.85, in the two halves of one fleet | rejected |
| Ticks on the kernel's 4 ms grid | Not tried. It would leave a lab's agents five phases, which changes what a bursty fault meets | |

The earlier trial had the opposite result for three of these. Whole runs cannot show 3%, so it found no gain from `schedstat`. It charged the sinks' filter to the lab, whose noise hid it:
each of 17 sockets has a program of its own, which is cold whenever a train comes. The branch `thousand-trials` has the slack and the filter.

None of this was measured on a wire, where each probe is a packet and the kernel's share is larger.
