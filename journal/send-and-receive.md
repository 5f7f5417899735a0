# How probes are sent and received

## Problem

An agent sends and checks about 36,000 probes a second, and may use 2% of a core: 0.55 µs a probe, kernel included.
It must also see packets with bad checksums, and know its own drops.

## Options

Commit dac8353 has the losers, behind a linker flag. Figures are the median agent's CPU in the fast lab.

| way | 96 agents, 39k probes/s, three runs | 8 agents, 72k probes/s | of 100 flips, reported |
|---|---|---|---|
| Trains, packet ring, timerfd (kept) | 1.00, 1.00, 1.01% | 1.60% | 100 |
| The same with a `time.Ticker` | 1.23, 1.27, 1.24% | | |
| Probes read from the 17 UDP sockets | 1.14, 1.24, 1.22% | 1.76% | 0, and a good link blamed for loss |
| One send per probe | | 23.7% | 100 |

- **Ticker.** A Go timer wakes the runtime's monitor thread along with the worker. A timerfd behind the network poller,
  with raw system calls on the probe path, wakes one thread a tick.
- **UDP sockets.** I expected them to be cheaper, since with a ring every packet is queued twice: once in the ring, and once in a
  socket that exists only to keep the host from answering "port unreachable". They were dearer, because each must be polled in each tick.
  With the ring, the agent knows which sockets have received something, and empties one only after 32 kB, with no copy.
- **The ring also carries messages and switches' replies.** So an ingress firewall cannot cut the agents' own conversation,
  and nobody has to read the error queues of 256 sockets.

## Where the time goes

`perf` on 60 of 216 agents, trains of 64: `sendmsg` 37%, waking up 15%, emptying the sockets 8%, comparing bytes 4%,
building trains 2%, reading drop counters 2%, heartbeats 3%. No function but the context switch has over 5%.
The profile is cache misses: each train touches a cold socket, route and stream. In a warm loop, building a train of 64 takes 0.2 µs
and checking it 0.3 µs, against about 13 µs a train in a fleet. So the lever is the number of trains, not the code.
See [train length](train-and-tick.md).

Without offloads, 70% is the kernel moving single packets, as it must for any prober. Checking a window's header only once, when its probes
arrive one by one, took a probe from 315 ns to 142 ns.

## Memory

An agent's resident set was 22.0 MB with two peers, of which 15 MB was the binary: the kernel maps the pages around every one
that start-up touches, and the binary holds the collector and the lab too. At 1,000 peers it was 25.6 MB. The agent now unmaps its code
once it is probing, and 3.5 of 7.3 MB come back. That is page cache either way, so the host gains nothing; it makes the resident set say what the agent uses.
Unmapping read-only data saved 2 MB more, but would destroy the relocations of a position-independent build.
