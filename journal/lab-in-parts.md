# One lab on several machines

## Problem

[1,000 agents fill 32 cores](lab-scale.md), and the reference fleet has 4,000. Only a played fleet had ever been that large, and it has no kernel, no ring and no scheduler.
An earlier estimate gave 112 machines of 8 cores if whole trains cross between them at an MTU of 1,500, and 28 if trains are folded, with four more for the collectors and a driver.

All figures below are from one virtual machine (AMD EPYC, Linux 7.3), with all parts on three shared cores and a loopback between them, while other work ran on its other cores.
[The first runs on separate machines](parts-on-real-machines.md) have an entry of their own. They came before the measurement of the tunnels' delay,
so it is not known how much of the `congestion` that they found was the tunnels'.

## Who decides

| option | |
|---|---|
| One driver tells the other machines what to do | The scorer would need no change. But every machine would serve a channel that kills processes and installs filters on request, and each event would wait for a round trip. Not built |
| **Every part plays the same timeline** | The scenario and its seed already fix every draw. Parts agree on time zero, and skip the hosts that are not theirs. Only `leader` and `follower` depend on the run, so part 0 says which nodes those were |

An event's span is the union of its spans in the parts. So a fault is timed from the first part that began it, which can only make the product look slower.

## Where a packet changes machines

| option | |
|---|---|
| Each switch lives in one part | Nothing is shared, but a packet crosses up to six tunnels. Not built |
| **The sender's part walks the whole path** | One tunnel. Whatever is shared needs an answer of its own, below |

| shared | answer |
|---|---|
| A switch's budget of replies | The expired packet goes to the switch's part, which answers or not and walks the reply. Dividing the budget by the number of parts was the cheap way, and wrong: one rack that traces a fault would get a 32nd of the 50 replies |
| A flip's `count` | Probes that reach such a link go to part 0 first. Dividing the count would leave it unspent in parts whose hosts do not cross the link |
| Bursts and queues | Their spells were already drawn from the seed and the fault's start. They now count from when the event was due, which unlike a timer's firing is the same in all parts |
| Coverage | The receiver's part marks the visit. A pair or a path then belongs to one part, so counts add up, no bitmaps travel, and a probe that a tunnel lost covers nothing |
| Flips in the truth log | They travel with the packet, and the part that delivers it logs them |

The first and the fourth turned out to be one mechanism: a flight is handed over at the far end of a link, if the device there is another part's and has to act.

## Folding

A train is its first probe, complemented in turn, with six bytes that count. The lab does not import that knowledge from the agent. It finds the counting bytes by comparing the first two packets,
unfolds its guess, and sends the frame whole unless every byte matches. Folding and checking 128 probes of 64 bytes takes 1.2 µs.

Three alternating runs of 6 s, with 40 agents in two parts. Each cell is part 0's. The branch `parts-trials` has the switches.

| | sent, Mbit/s | the lab's cores | tunnels' p99.9, ms |
|---|---|---|---|
| **As it is** | 8, 8, 8 | 0.36, 0.39, 0.34 | 11, 6, 6 |
| Whole trains | 314, 313, 312 | 0.37, 0.41, 0.35 | 6, 8, 8 |
| Folded, but without spare places in Go's scheduler | 8, 8, 8 | 0.44, 0.45, 0.43 | 11, 21, 49 |

Folding sends a 39th of the bytes. On a loopback that saves next to no CPU, so its worth is all in the network. A sleeping forwarder keeps its place in Go's scheduler,
and without twice as many places the tunnels wait for it, for longer than the 20 ms that agents call a delay.

## Time

Converting only the truth log would not do: findings carry the agents' and the collectors' wall clocks, and the scorer compares them with the truth.
So each part sets its processes' test clocks to the time of part 0, and the scenario's skews come on top. On a loopback that time is known to within 0.2 ms.
A step of a machine's clock during the run reaches its agents before the lab can undo it, so it fails the run.

To test this on one machine I built the lab with a `time.Now` that is an hour ahead in one part. `hosts/clocks` then failed three times in five,
with first losses up to 38 ms off, three times the usual reports, and once a switch blamed for delay. I suspected the tunnels, and measured them: 1 ms in the median and 3 to 6 ms at p99.9.
The cause was my imitation. The test clock notes when it was changed, to date the kernel's timestamps, and that note was an hour ahead of the kernel.
With that put right, three runs of three passed with first losses within 2 ms. The measurement of the tunnels stayed, in `parts.json`.

## Losses of the rig

TCP loses nothing, but that alone would hide trouble: a packet that arrives after 2 s is lost to an agent. Each batch therefore carries the lab's time. One that takes 100 ms is a stall, and one that takes a second counts as dropped.
At the end each part sends a mark through every tunnel and waits for the others', so nothing is still on its way when drops are counted.
A stall of any part counts for the whole lab, as a stall of one core does on one machine. With many parts that excuses more labels of `paused`, so read `lab_stalls` beside a large run's score.

| done to a run in three parts | result |
|---|---|
| One part's lab process stopped for 2 s | 1,774 drops, and all three parts fail |
| One part killed, or interrupted | The others end within a second, with its name and reason |

On overloaded machines the final listing of reports timed out, and the scorer called all that it had not seen lost. It now says that the listing broke off, which is still a grave failure.
The listing also keeps only the IDs, and in parts gets 100 ms more for each agent.

## What was run

Once each, and all passed: `example`, `flips/payload`, `collectors/five-in-band`, `hosts/join-leave`, `ports/congested` and `fabrics/dual-stack` in two parts; `collectors/power-loss`, `hosts/clocks` and `flips/headers` in three;
`collectors/agent-partitions` in four; and `hosts/clocks` in eight. `ports/congested`, `collectors/leader-loss` and `flips/payload` give the same truth log, findings, score and story in the virtual lab as before, to the byte.

`4000-agents` has been loaded and laid out, but never run. It uses the reference fleet of the simulation, in which the three clusters are pods.
Its scorer is the likeliest next limit: it works out twins again for each set of drained cables and absent hosts. For all faults that is 73 sets and 154 s, and it may be paid again while the lab waits for findings.
Since then the scenario keeps each set's result, and one pass serves all of a rack's hosts whose cables are in use. A set takes 0.13 s in place of 1.9 s, once in a run.

## Fewer batches

On 20 virtual machines, 60 agents kept 3 to 6.7 of 8 cores busy. About 1.5 were the lab's and 1.3 the network's, for only 50 Mbit/s, so the cost was by the TCP segment.
A part could write 16,000 batches a second. The fabric's pipes now rest 0.2 ms for each part, up to 8 ms, which allows 5,000 a second up to 40 parts, and 6,100 at 50.
The wait is drawn alike for harmed and unharmed trains, so it does not look like a queue. The gain is calculated, and has not been measured.
