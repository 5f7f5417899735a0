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
  With the ring, the agent knows which sockets have received something, and empties one only after 128 kB, with no copy.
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

## Looking for a cheaper design

In a lab of 216 agents, an agent's time was: sends 36%, waking and the loop 22%, checking and accounting 19%, emptying sinks 7%, choosing and building trains 8%,
and heartbeats, counters, collection and the monitor thread together 7%. Commit 77f823e has the options below, behind linker flags.

Other work on the machine moved single runs by 30%, far more than most effects. So variants ran at the same time on the same cores, and are given relative to the
one beside them, for two rounds. The lab has 54 agents. "No offloads" is two agents on veth links.

| option | lab | no offloads | |
|---|---|---|---|
| Send from one packet socket, with a virtio header | -17%, -16% | | rejected |
| Drop probes in the firewall's input hook | | -28%, -23% | **kept** |
| The same in prerouting | | -30%, -32% | rejected |
| Empty sinks after 256 kB, not 32 | -4%, -2% | +8%, -2% | 128 kB **kept** |
| The same, with a socket filter that trims what sinks hold | -6%, -3% | +7%, 0% | rejected |
| Close and reopen a sink instead of reading it | | +13%, +6% | rejected |
| Check trains in place, not against a rebuilt copy | -1%, -1% | -4%, +1% | **kept** |

- **Packet socket.** I expected the 256 cold sockets to be most of a send. Doing without them, and without routing, saves a sixth. For that the agent would have to follow routes
  and neighbours itself, would pass by the host's egress firewall, and would still need the sockets before Linux 6.2. A rotation that sends a whole tick from one
  UDP socket could save only part of that sixth, for a new probe format. I did not try io_uring: it touches the same sockets, and containers often forbid it.
- **The second queue.** With `CAP_NET_RAW` alone I found no way to make the kernel drop a datagram without counting an error. But the package already loads a firewall rule, and the ring reads
  before the firewall. The rule sits in the input hook: in prerouting it would also drop the probes that a host forwards, to its virtual machines for example, and invent loss.
  The sinks stay, for hosts without the rule.
- **In place.** In a warm loop it is slower, 500 ns a train against 330. It touches half the memory.
- **Not tried.** Reading the ring's drop counter less often would save 1%, and a slower block timer about as much. The first weakens vouching, and the second delays every trace.

So the lever is still the number of sends, which [the planner](train-and-tick.md#at-4000-hosts) nearly halved at 4,000 hosts.
I expected that to halve the cost. It took a quarter off (2.23% to 1.66%, medians of three), because the first send of a tick, like the rest of the wake-up, finds every cache cold.
What is left is paid mostly by the tick, and a longer one [costs findings](train-and-tick.md).
Without offloads, three quarters of the time is inside `sendmsg`, where the kernel cuts, forwards and delivers single packets, and 6% is the agent's own code.

## Start-up

When a large lab starts, hosts of its smallest racks were labelled `send_drops`. I suspected that the plan for a half-started fleet concentrates their traffic. It does not:
hosts that have not been seen yet are planned as present. With 216 agents on 4 cores the labels came back, and they were true. An agent's start takes as much CPU as seconds of probing,
the lab's forwarders got a tenth of the machine meanwhile, and the busiest hosts' device queues overflowed first. `paused` labels appear in the same way when the cores are overbooked.

Raising an agent's rate gradually over its first 2 s did help a lab of 160 agents on 4 cores: it started in 4.1 to 4.3 s against 4.5 to 6.1, with labels in 0 of 4 runs against 1.
I left it out. It would leave a real host's uplink half blind after each restart, for the sake of a lab that can give its forwarders priority instead.

## Comparing with other tools

Datagrams per CPU-second without offloads, sender plus receiver, 112 bytes, one run each:

| | iperf3 3.12 | iperf 2.1.8 | sockperf 3.7 | nuttcp 6.1 |
|---|---|---|---|---|
| 36,180 a second, in bursts every 20 ms | 149,000 | 146,000 | 35,000 | 33,000 |
| No limit, about 220,000 a second | 146,000 | 163,000 | 161,000 | |

sockperf and nuttcp spin between bursts. The benchmark used to give iperf3 only `--pacing-timer`, with which it did 124,000; a burst count in `-b` is cheaper.
It now runs both iperfs in bursts, and iperf 2 without a limit as a bound. None of them sends trains.

The crowd in `many-peers.sh` sent each peer's trains one at a time, seconds apart, so most visits never ended and the agent sent too few acknowledgements. It now sends whole visits.

Four-second runs of iperf3 with and without agents varied by 10%, and hid their cost. `bystander.sh` now puts everything on one core, which makes the effect as large as it can be,
and compares each half second with its neighbours. Twenty rounds left TCP uncertain by several points, and 100 by half a point. With no agents started it gave -0.1% (-0.7 to 0.4).

## Memory

An agent's resident set was 22.0 MB with two peers, of which 15 MB was the binary: the kernel maps the pages around every one
that start-up touches, and the binary holds the collector and the lab too. At 1,000 peers it was 25.6 MB. The agent now unmaps its code
once it is probing, and 3.5 of 7.3 MB come back. That is page cache either way, so the host gains nothing; it makes the resident set say what the agent uses.
It unmaps read-only data too, for 3 MB more, but only where `smaps` shows no relocated page.

A host at the cap has a ring of 22 MB, sized for 300 ms of single probes. Whole trains would need 14 MB. I kept the larger ring, because it is what carries an agent
through a short stall without going blind, and trains come apart just when a fault hits them.

## The agent alone

`dropsight-agent` has no collector or lab to hide, so the unmapping above is gone. It was 10.2 MB. The help templates of the flag library kept the linker from dropping unused methods; without them and HTTP/2 it is 8.3 MB.

The ring had 25 blocks of 128 KiB. The kernel closes a block every 12 ms, when whole trains have filled half of it, so it overflowed after 300 ms, just when a stall becomes a pause. It now has 48 of 64 KiB.

A profile with 4,000 peers is as flat as before: `sendmsg` 39%, half of that the benchmark's own router and receiver; waking 14%; checking and accounting 13%; emptying sinks 4%, which the packaged firewall rule removes.
I found nothing at the socket layer worth more than the sixth that a packet socket would save.

## With tallies, surveys and rotating lengths

The goal became 1% of a core and 15 MB with 4,000 peers, and three times iperf3 without offloads. **All three are missed.** Old and new ran at the same time on the same four cores of a busy machine.

| | e8b7d56 | now |
|---|---|---|
| 4,000 peers, two runs | 1.55% and 1.93%; 19.5 and 18.9 MB | 1.76% and 1.89%; 17.4 and 17.2 MB |
| Times iperf3, with offloads | 27 | 25 |
| Without | 2.8 | 2.7 |

At 4,000 peers a tick has six trains and two acks, and each send takes about 20 µs on cold caches. `sendmsg` is 43% of the time, of which 18 points are the benchmark's own router and peer. Waking is 12%, and none of the agent's own functions has 4%.
Doing without acks would save a sixth, but they are what shows a black hole. Only a longer tick or longer trains could halve the cost, and both cost onsets and coverage.

Without offloads the agent's own code is 11.5% of the time, so removing all of it would only just reach three. The rest is the kernel cutting, routing and filtering single packets.

Of the 17 MB, 3.2 are the ring, about 6.5 the heap and the runtime, and the rest the binary's pages, which are no longer unmapped.

Without offloads, 85% is inside `sendmsg`, and 16% is the firewall rules. Dropping probes in prerouting after a `fib` lookup might save a tenth. I did not try it: a kernel without that module would then load no rule at all.

## Once more, without offloads and with 4,000 peers

**Without offloads,** the firewall's two chains were 18% of the time, and the receiver's route lookup came between them. Two agents ran while the rules changed every half second, 14 times each:

| rules | median CPU in 0.5 s |
|---|---|
| No tracking in prerouting, drop in input | 168 ms |
| **Drop in prerouting if `fib` says that the address is local** | 145 ms |
| The same, with the ports as one masked word | 156 ms |
| The same with no `fib`, which would drop forwarded probes | 151 ms |

The last three differ by no more than the noise. The rule is in a file of its own, so a kernel without `fib` keeps the others.
The ledger took 4% for probes that come one by one, and now takes a train in two steps.

On a quiet machine both together gave less: 291,000 to 313,000 probes a CPU-second against 278,000 to 296,000, in three alternating runs. iperf3 itself varied by more than that, so the ratio was 3.0 to 3.45 against 2.8 to 3.4.

**With 4,000 peers** the benchmark now waits for a whole round of visits, and loads the packaged rules. Before, about a twelfth of what it measured was meeting new peers.
Sends are 39% of the time, reading arrivals 20% and waking 12%, nearly all of it cache misses.

Reading the ring only in every second tick saved 15% and 6% in two runs side by side, from 2.12% and 1.70% of a core. It makes each question, trace and ack up to 20 ms later, so more traces would follow a route change, and it would not reach 1%. I did not keep or commit it.
No design that keeps a send every 20 ms, and an ack for each visit, comes near that goal on this machine.

Of 17.5 MB, 7.8 are the binary's pages, 3.1 the ring and 4.3 the heap. Tighter maps might save 1 MB. Unmapping pages would lower the figure and give the host nothing, and evicting them would make the first fault wait for the disk.

## A tick that runs on

Nothing bounded a tick. Without offloads, a burst of follow-ups made it last over 250 ms, so a healthy agent called itself paused, overflowed its ring, and then owed three ticks' worth of probes.
Six agents on 4 cores did that under a fault of 0.1%. Trains now stop when the tick has used its 20 ms, and the same run has no host finding.
With 120 agents on 4 cores and 150 busy loops for 10 s, agents are rightly labelled `paused`, none overflows, and the load is back to normal within seconds.
