# Measurements of version 0.1.0

These figures are of commit e8b7d56, whose locator, probe format and scorer have since been replaced. They are kept for comparison, with the goals that were set then.
Commands and package paths are as at that commit. [docs/measurements.md](../docs/measurements.md) has the current figures.

Unless a section says otherwise, figures are from a 32-core AMD EPYC (Zen 5) virtual machine with Linux 7.3, or from 8-core machines like it, with shipped defaults.
None is from real switches. **The fast lab carries each train of probes as one packet**, as offloads do inside a host, unless a fault hits it. Misses are in bold.

A floor fault drops 0.03% of one port's packets for 2 s. It is named in full if it is saved within 15 s, with five-tuples that isolate the port and
`first_loss` within 50 ms; that commit's `docs/lab.md` has the details. Times run from switch-on to the saved finding, and a miss counts as infinite.

## 1,000 agents

    dropsight lab run scenarios/large/1000-agents.yaml

Three pods with racks of 4 to 32, 16-way ECMP, 300 floor faults, flips, host trouble and the loss of the leader. Two runs.

| start-up | named | in full | median | p99 | false blames | delivered flips reported | host events labelled | lab's drops | thinnest port | median agent |
|---|---|---|---|---|---|---|---|---|---|---|
| 16.4 s | 300 | 299 | 2.5 s | 3.2 s | 0 | 401 of 401 | 51 of 51 | 0 | 36,390 probes/s | 1.00% of a core, 21.6 MB |
| 17.3 s | 300 | 299 | 2.6 s | 3.7 s | 0 | 411 of 411 | 51 of 51 | 0 | 36,366 probes/s | 1.10% of a core, 21.8 MB |

The thinnest port leaves out the links of hosts that were killed or paused. Neither run missed any of the 124,032 paths between racks, or any pair of agents, in its worst minute.
**The second run fails the score**: six agents that no event touched reported a pause or an overload, four of them during start-up. The machine's speed varies by up to a factor of two.

| other runs | result |
|---|---|
| `1000-dead-spine` | One finding for the spine, after 6.9 s. Six floor faults beside it named within 3.7 s, and no false blame. The busiest switch sent 332 replies a second, of 500. **One untouched agent reported a pause**, which fails the score |
| `1000-coverage-256` | 0 of 456,960 paths missed in a minute |
| `256-paths`, 72 agents | 0 of 6,240 paths missed. 10 and **9 of 10** faults named in two runs: its thinnest port gets **27,354 probes/s**, since its hosts are at their cap |
| `precise-500-agents` | Held in one run, at 126 million probes/s on 25 cores. **Overloaded the machine in another**, which then named no fault and blamed no link |

500 is the largest fleet that has held `precise`. **1,000 would need 50 cores.**
**On 32 Zen 3 cores, 1,000 `standard` agents do not fit either.** That machine is full at about 830, and holds 700.

## Floor faults in smaller labs

    dropsight lab run scenarios/large/300-clean.yaml

Uneven racks, several faults at a time, and host trouble throughout. One run each.

| scenario | agents | named | in full | median | p99 | false blames | host events labelled | `first_loss` within 50 ms | its p99 error | `onset` within 50 ms | `onset_earliest` holds |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `300-clean` | 80 | 300 | **294** | 2.4 s | 2.9 s | 0 | 45 of 45 | **282** | 198 ms | 205 | 99.3% |
| `300-background`, 1e-5 | 80 | 300 | 300 | 2.5 s | 2.9 s | 0 | 54 of 54 | 264 | 301 ms | 236 | 98.7% |
| `300-precise` | 56 | 300 | 298 | 2.7 s | 3.0 s | 0 | 54 of 54 | 298 | 41 ms | 298 | 100% |

The score excuses 12 of the 18 late or early first losses in `300-clean`, for a second fault on the path or a host in trouble. The other six fail it, as three are allowed. Four more runs had 295, 300, 299 and 298 in full, and no false blame.
Under background loss it does not judge `first_loss`. With one fault at a time (`one-at-a-time`), 64 of 64 were named in full, and 99% of first losses were within 3 ms.

Thirty minutes of host trouble alone (`host-trouble-30m`, 24 agents) gave no link finding, labelled 968 of 968 events and labelled no healthy host.

### Against the baseline

`main-job` on an otherwise idle 32-core Zen 3 machine, alternately, three runs each. The baseline is commit b6626ca.

| | median time to finding | slowest | named in full, of 64 | false blames | median agent's CPU | its memory |
|---|---|---|---|---|---|---|
| baseline | 2.90, 2.84, 2.85 s | 3.6, 3.8, 4.9 s | 63, 64, 64 | 0 | 1.64, 1.53, 1.44% | 24.4 to 25.0 MB |
| now | 2.48, 2.47, 2.46 s | 4.0, 2.9, 3.2 s | 64, 64, 64 | 0 | 1.81, 1.47, 1.43% | 22.8 MB |

At this size the difference in CPU is within the noise.

### Scenarios that do not always pass

    DROPSIGHT_SCENARIOS=small go test ./scenarios -run Scenarios -count=1 -timeout 20m

Faults are drawn at random, and these allow no miss. None of the failures counted here had a false blame, but **one other run of `ten-at-once` named a healthy switch**.

| scenario | runs that failed | what goes wrong |
|---|---|---|
| `ten-at-once` | **12 of 20** | Of four faults on one path, one ends as a shortlist, or its neighbours take its hits and it gets no finding |
| `main-job` | **4 of 16** | Two faults on one path swap their first losses. Now and then one ends as a shortlist |
| `dual-homed` | **4 of 20** | The same |
| `weak-beside-heavy`, `bursty-flapping` | 1 of 20 each | A `first_loss` 0.4 to 1.1 s off |
| `overload` | 1 of 21 | A shortlist, with a rack's receivers overloaded |

### Random scenarios

A separate check, with a judge of its own that reads the truth log, played 180 scenarios drawn at random, once each. They have 9 to 100 agents, often in pods of one rack,
with faults of every weight. Whole racks and pods are paused, killed or cut off meanwhile, and collectors fail. It is not in the repository.

| fault | due | named | median | p99 of those named |
|---|---|---|---|---|
| Floor | 391 | **374** | 2.5 s | 3.7 s |
| 1 to 100% on a link | 201 | **198** | 3.2 s | 5.9 s |
| A whole switch | 47 | **42** | 2.7 s | 7.7 s |

Times leave out outages. Of the 25 faults not named, 24 ended as a shortlist or in a neighbour's finding.
**Eleven runs had a false blame**, each with heavy loss, a faulty switch or a cable going down. No run with only floor faults, flips and host trouble had one.

All 60,889 flips that were due were reported, and none was invented. None of 208,889 acknowledged reports was lost or repeated, none of 350,611 answers was stale, and all 1,938 host events were labelled.

## An agent's cost

CPU includes the kernel's time. It follows the number of trains, so a host in a small rack with many uplinks costs more:
**2.4% and 39 MB** near the cap of 300,000 probes/s. An agent allocates nothing for a probe.

| with 4,000 peers, three runs | CPU | resident memory |
|---|---|---|
| `bench/many-peers.sh bin/dropsight on 32` | 1.51, 1.74 and 1.64%: under the goal of 2, **but not under 1** | 20.9 to 21.1 MB |

One process plays the other 3,999 agents, and the CPU includes a Linux router's work on the agent's packets.

### Against iperf

    bench/peer.sh bin/dropsight on 10

Probes per CPU-second, sender plus receiver: 36,903 a second each way with a mean payload of 112 bytes, over two veth links and a Linux router.
iperf3 3.12 and iperf 2.1.8 send bursts every 20 ms, which is their cheapest setting; iperf 2 also runs without a limit. They do 112,000 to 150,000.
Three runs, with other benchmarks on the machine's other cores. Ratios are within each run.

| offloads | dropsight | probes per CPU-second | times iperf3 | times the best iperf | goal |
|---|---|---|---|---|---|
| on | as installed | 2.6 to 3.7 million | 33, 20, 27 | 25, 17, 24 | 10 |
| on | without its firewall rules | 2.1 to 3.0 million | 27, 17, 23 | 20, 14, 20 | 10 |
| off | as installed | 305,000 to 400,000 | 3.2, 2.4, 2.5 | 2.8, 2.1, 2.3 | 2 |
| off | without its firewall rules | 200,000 to 296,000 | 2.4, **1.6**, **1.9** | 2.1, **1.4**, **1.8** | 2 |

With offloads on, a train crosses those links as one packet, and iperf sends single datagrams.

### The host's other traffic

    bench/bystander.sh bin/dropsight on

This is the worst case: two agents, the router and both ends of an iperf3 stream share one busy core.
TCP is 5.7% slower (4.5 to 6.5, at 95%), and 64-byte UDP 4.2% (3.5 to 4.8).

## Simulation at 4,000 hosts

The real planner, ledger, tracer and locator in virtual time, on 4,000 hosts and 320 switches. Floor faults fall on
random links. Switches answer 500 traces a second, and each asker 1 a second after a burst of 6. There is no host trouble, and the locator's own work takes no time.

| background | probes/s per port | faults | at a time | named | median | p99 | false findings | exposure, fleet-days | `first_loss` within 50 ms | its p99 error | `onset_earliest` holds |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0 | 36,000 | 10,000 | 10 | 100% | 2.38 s | 2.82 s | 0 | 0.026 | 99.8% | 0 ms | 99.7% |
| 1e-6 | 42,000 | 4,000 | 20 | 100% | 2.36 s | 2.78 s | 0 | 0.007 | 97.9% | 258 ms | 99.4% |
| 1e-5 | 62,000 | 4,000 | 20 | 100% | 2.45 s | 2.84 s | 0 | 0.007 | 87.0% | 356 ms | 98.9% |
| 3e-5 | 98,000 | 800 | 20 | **94.8%** | 2.66 s | never | 0 | 0.002 | 80.9% | 238 ms | 98.9% |
| 1e-4 | 165,000 | 400 | 40 | **51%** | 4.81 s | never | 0 | 0.001 | 69.0% | 313 ms | 97.5% |
| 0, `precise` | 240,000 | 2,000 | 4 | 100% | 2.48 s | 2.71 s | 0 | 0.014 | 100% | 0 ms | 99.9% |

    dropsight lab simulate --faults 10000 --every 200ms
    dropsight lab simulate --faults 4000 --every 100ms --background 1e-6,1e-5
    dropsight lab simulate --fleets 4 --faults 800 --every 100ms --background 3e-5
    dropsight lab simulate --fleets 4 --faults 400 --every 50ms --background 1e-4
    dropsight lab simulate --faults 2000 --profile precise

- `onset` is within 50 ms of the switch-on for 99.8% of faults under `precise`, and 68% under `standard`.
- **3e-5 and 1e-4 are misses at this size.** There are more hits than the switches have replies. At 1e-4, about the share of faults on host links is named.
- **Under one false finding a month is not shown.** These exposures are about an hour in all. The figure rests on the threshold's arithmetic.

Time to finding on a clean fabric, as share named, median and p99. 400 faults for each cell
(`--faults 400 --loss 0.0001,0.0003,0.001 --seconds 0.5,2,10`, and so on):

| loss | for 0.5 s | 2 s | 10 s | 120 s |
|---|---|---|---|---|
| 0.001% | | | | 100%, 9.8 s, 28.0 s |
| 0.003% | | | | 100%, 3.9 s, 9.1 s |
| 0.01% | 4.5% | 91%, 2.7 s | 100%, 2.7 s, 3.9 s | |
| 0.03% | 37% | 100%, 2.4 s, 2.8 s | 100%, 2.4 s, 2.8 s | |
| 0.1% | 96.5%, 2.3 s | 100%, 2.4 s, 2.6 s | 100%, 2.4 s, 2.6 s | |
| 1%, 96 faults each | 100%, 2.4 s, **9.1 s** | 100%, 3.0 s, **8.3 s** | 100%, 3.0 s, **5.9 s** | |

A fault above 0.12% can take longer, because its verdict waits to hear from every rack, and heartbeats are 4 s apart at this size. One of the faults at 0.001% got two findings.

Coverage (`dropsight lab simulate --coverage`): one minute of the real rotation, 73 million trains, missed 0 of 2,073,312
paths between racks and 0 of 15,996,000 pairs of hosts.

Small, crowded fabrics are harder, because faults share paths. With four faults at a time, 99.76% of 8,000 were named on the 64 hosts of `main-job`,
and 99.86% of 8,000 on the 24 of `ten-at-once`, with no false blame. Two runs of 4,000 on those 24 hosts, shortly before, had **one false blame each**.

## Rates and coverage as the fleet grows

    go test ./internal/plan -run '^$' -bench .

Calculated by the planner for the `standard` profile on a clean fabric, with 16-way ECMP and racks of 16 to 20 hosts.
Rates are outbound, for the mean host. Sends are trains and acknowledgements. Bandwidth counts from the IP header on.
The naive mesh sends 50 probes/s to each peer, one at a time. Planning time is measured.

| Servers | Probes/s | Sends/s | Mbit/s | Every pair in | Every path in | Naive probes/s and sends/s | Naive Mbit/s | Naive: every path in | Planning time |
|---|---|---|---|---|---|---|---|---|---|
| 100 | 37,582 | 359 | 42.2 | 30 s | 1.4 s | 4,950 | 5.6 | 0.03 s | 3 ms |
| 1,000 | 36,904 | 353 | 41.4 | 20 s | 10 s | 49,950 | 56 | 0.06 s | 2 ms |
| 4,000 | 36,904 | 403 | 41.4 | 42 s | 49 s | 199,950 | 224 | 0.08 s | 7 ms |
| 40,000 | 36,904 | 908 | 41.4 | **140 s** | **628 s** | 1,999,950 | 2,244 | 0.19 s | 0.28 s |
| 4,000, 256 paths per rack pair | 36,904 | 1,267 | 41.4 | 40 s | 51 s | 199,950 | 224 | 0.32 s | 9 ms |
| 4,035 in racks of 1 to 40 | 44,305 | 768 | 49.7 | 48 s | 54 s | 201,700 | 226 | 27 s | 0.22 s |
| 37,913 in racks of 1 to 40 | 48,258 | 1,171 | 54.2 | **239 s** | **1,276 s** | 1,895,600 | 2,127 | 68 s | 1.9 s |

The naive mesh visits every pair in 0.02 s. At 100 servers it is cheaper, but its 4,950 probes/s on a host's link are a seventh of what the promise needs.
The thinnest port gets at least 36,903 probes/s, except that the uplinks of one-host racks get 18,563.

Irregular cabling slows planning: 4,000 servers take 0.08 s with 50 uplinks missing and 1.2 s with 400; 40,000 take 1.4 s with 50.
At 40,000 servers, reading the topology takes 0.56 s, and an agent's assignment takes 30 µs to make and 39 kB to send.

## Collectors under load

    dropsight lab load --print-topology --agents 4000 > fleet.csv     # start three collectors with it, then on each generator:
    dropsight lab load --collectors A,B,C --credentials agent.pem --viewer viewer.pem --agents 1000 --first 0 --rate 12500 --busy 3

4-core collector VMs, and four 8-core VMs that each play a quarter of the fleet. Twelve agents make half of the reports.
Traffic goes through tunnels that use the nodes' own cores, and such VMs vary in speed by up to a factor of two.
Latency counts from a report's making, and is the worst generator's. Every storm listed each acknowledged report once.

| Agents | Nodes | Reports/s | Result |
|---|---|---|---|
| 4,000 | 3 | 0 | 6% of a node's CPU (the goal is 25%) |
| 4,000 | 3 | 50,000 for 30 s | p50 15 to 17 ms; p99 77, 39 and 61 ms in three runs (the goal is 100). About 2 cores on each node |
| 40,000 | 3 | 0 | All connect, with no election |
| 40,000 | 3 | 50,000 | p50 83 ms, **p99 1.4 s** |
| 40,000 | 3, and a follower loses power | 50,000 | p50 3 s, **p99 40 s**, 7 elections. Those VMs allow 20,000 open files, so two nodes cannot hold all agents |
| 40,000 | 5, and a follower loses power | 50,000 | p50 19 ms, **p99 1.1 s** |

The locator works beside this, and does not hold up acknowledgements. By itself it takes 0.59 s of one core for each second of 50,000 hits
(`GOGC=300 go test ./internal/locate -run '^$' -bench EvenLoss -benchtime 60x`). The storms above ran before it was that fast, and left it 7 to 15 s behind.

Over 20 kills of an idle leader, another answered after 331 to 647 ms, and the fleet timeline stepped by at most 0.07 ms.

## Queries on a year of findings

    go test ./internal/collector -run '^$' -bench Year -timeout 20m

365,000 findings and 11 million reports, warm. The node and the caller share 4 cores.

| query | time |
|---|---|
| HTTP, a page under any filter | 35 ms or less; 75 ms for the largest page |
| `dropsight findings` for one id, a host, the open ones, or `--limit 100` | 11 to 13 ms |
| The same for a switch (1,129 findings) or a day (1,000) | 65 to 75 ms; **158 ms** with `--json` |
| `dropsight reports --agent` (2,760 reports) | 94 ms |
| `dropsight findings`, all 365,000 | **14 s** |

## The history check

    dropsight lab history --nodes 3 --faults 200 --seed 30

Twelve runs of 200 faults, eight with three nodes and four with five (seeds 30-32, 40-42, 50-52 and 60-62; those that end in 1 have five nodes).
Three ran at a time on an 8-core AMD EPYC VM, Linux 7.3. [history.md](../docs/history.md) describes the check.

| Faults | Reports acknowledged | Resent | Queries answered | Troubles | Violations |
|---|---|---|---|---|---|
| 2,400 | 2,382,128 | 4,312,932 | 91,766 | 971 | 0 |

All nodes were well again at most 1.9 s after a round of faults. The slowest finding took 5.9 s, not counting outages of 2 s or more.
Where the leader alone was hit, at 1,000 reports/s, this was the longest time without an acknowledgement. The goal is 1 s.

| The leader | Times | Median | Longest |
|---|---|---|---|
| is stopped with SIGTERM | 4 | 14 ms | 19 ms |
| is killed | 21 | 429 ms | 641 ms |
| is paused | 23 | 435 ms | 704 ms |
| loses power | 19 | 467 ms | 679 ms |
| is cut off, one way or both | 35 | 428 to 547 ms, by kind | 709 ms |
| has a full disk | 31 | 445 ms | 673 ms |
| is killed, and its disk wiped, rolled back or damaged | 78 | 438 to 511 ms, by kind | **1.6 s**; two were over 1 s |

In 100 random faults, the check found 1,075 reports lost by a build without fsync, 7,621 repeated by one without de-duplication,
and 189 to 1,422 lost by one that trusts an old disk.

Growing from one node to five, and then removing and replacing the leader five times, broke no promise in 101,819 reports. The longest gap was 106 ms.

### On separate machines

    dropsight lab history --collectors A,B,C --credentials fleet --rate 3000 --duration 175s

Three collector VMs and one for the recorder (AMD EPYC, Linux 7.3), joined by tunnels. Power loss ended the processes and discarded
unsynced writes, but did not reboot the kernel. Clocks were stepped by 30 s with `date -s`.

| Cores a node | Power losses: one node, all | Partitions: two-way, one-way | Pauses | Clock steps | Reports | Lost, repeated, gone or stale | Troubles with their one finding | Longest gap |
|---|---|---|---|---|---|---|---|---|
| 2 | 11, 3 | 15, 6 | 3 | 12 | 293,461 | 0 | 119 of 119 | 9.9 s |
| 4 | 3, 6 | 4, 19 | 0 | 14 | 527,744 | 0 | **71 of 72** | 2.1 s |

The first row ran for 290 s at 1,000 reports/s, on a build that checked its files more slowly at start. In the second, one loss got a shortlist
of three links, its own among them, so the check failed. Every gap over 1 s followed a power loss of all nodes.
With a 550 MB `state.db`, three nodes answered 1.2 s after they were started.

## Agents under real clock steps

Four agents on four VMs, with their clocks stepped 16 times by `date -s`: 0.5 s, 5 s, 30 s and one hour, both ways. Each step was reported as `clock_jump`,
and each host got one such finding. In 8.7 million probes none was counted as lost, late or corrupt, and there was no other finding.
In an earlier run, an agent that lost power was labelled `restarted`, and drops in the VMs' own tunnel devices `send_drops`; there was no loss or link finding.

## Spool and client

| | measured | command |
|---|---|---|
| Longest wait for an acknowledgement when the leader is killed | median 509 ms, worst 783 ms | `go test ./internal/client -run '^$' -bench Failover -benchtime 8x` (3 collectors, 200 clients, 2,000 uploads/s, 4 cores, 8 failovers) |
| The same when it is stopped (SIGSTOP) | median 412 ms, worst 593 ms | the same |
| One report through the spool, fsync included | 0.51 ms | `go test ./internal/spool -run '^$' -bench .` |
| Spool after an hour cut off at 200 hits/s | 2.4 MB at its peak, for 143 MB submitted | the same |
| Mutual TLS handshake, both sides | 1.1 ms | `go test ./internal/creds -run '^$' -bench .` |
| systemd exposure (0 is best, 10 worst) | agent 1.9, collector 1.5 | `systemd-analyze security --offline=true deploy/systemd/UNIT` (systemd 252) |

## Page and alerts

A new tab in headless Chromium follows an alert's link, on a generated fabric behind the gateway. Mean of 5, on 4 cores of a 32-core AMD EPYC VM, Linux 7.3:

    go test ./internal/web -run - -bench Link -benchtime 5x

| Servers | Switches | To the port's name | To the fabric picture |
|---|---|---|---|
| 3,990 | 322 | 0.22 s | 0.27 s |
| 38,760 | 3,032 | 0.27 s | 0.82 s |

From a finding's `opened` to its arrival at a webhook on loopback: 95 to 371 ms, over 23 findings in three runs of
`dropsight lab up SCENARIO --collector-flag=--webhook=URL` with 60 to 64 agents and three collectors, on 4 to 8 cores of the same machine.

## The lab's fast fabric

    go test ./internal/lab/fabric -run '^$' -bench Fleet -benchtime 150x -args -trains 12

1,000 namespaces on the 32-core AMD EPYC VM (Linux 7.3), as root. Threads stand in for the agents, and background loss is 1e-5 per path.
The fabric carries trains whole. One run of 3 s each, with other work on the machine.

| `-trains` (per host every 20 ms) | Probes/s | Fabric, cores | Senders, cores | Delay, median | Delay, p99 | Accidental drops |
|---|---|---|---|---|---|---|
| 12, about `standard` | 38.5 million | 7.3 | 4.8 | 0.9 ms | 2.0 ms | 0 |
| 32 | 101 million | 16.9 | 9.1 | 3.1 ms | 19 ms | 0 |

With `-trains 48` the senders fall behind, and the rate stays at 101 million. So that VM cannot carry `precise` at 1,000 agents.
Walking a train over Tessaloop's graph takes 0.42 µs and allocates nothing (`go test ./internal/lab/fabric/fast -run '^$' -bench Walk`).

## The demo

`go run ./cmd/dropsight demo` took 52 s on 2 cores with an empty build cache and the modules downloaded. About 40 s of that is the build.

## Beside the rebuilt locator

Alternating runs of e8b7d56 and a489e5a, each scored by its own lab, on a 32-core AMD EPYC (Zen 3) VM with Linux 6.18. The commands are in [docs/measurements.md](../docs/measurements.md).

| three runs each | 0.1.0 | a489e5a | goal |
|---|---|---|---|
| `main-job`: named, of 64 | 64, 63, 64 | 62, 64, 63 | 64 |
| Named in full | 64, 63, 63 | 61, 64, 63 | 64 |
| Median time to the finding | 2.45, 2.49, 2.46 s | 2.59, 2.49, 2.54 s | |
| The collectors' cores | 0.87, 0.84, 0.72 | 1.16, 1.08, 0.97 | |
| An agent with 4,000 peers: share of a core | 1.76, 1.52, 1.47% | **1.73, 1.85, 1.76%** | 1% |
| Its memory | 19.3, 19.2, 19.3 MB | **17.4 MB** | 15 MB |

In one other run, probes per CPU-second against iperf3 went from 27 to 25 times with offloads (goal 20), and from 2.8 to **2.7** without (goal 3).
