# Testing a link from the fleet

## Problem
A drained, unrepaired link passed the documented check, because ECMP sent the finding's five-tuple elsewhere. A test must prove that its probes crossed the link.
It must also survive the rest of the path: at a background of 1e-4, 2,000,000 probes lose 200 on a perfect link.

## Who decides
Agents only trace, send and count. The leader picks the five-tuples, round by round, and judges. A round costs about 100 ms, and a test takes four to six.
The other way, an agent that searches by itself, would save two rounds but needs the topology on every host. It was not built.

The ordinary ledger was the first plan for the counts. It waits 2.1 s before it calls a probe lost, and asks for a trace of each loss, which leaves about 1.5 s for
sending and spends the switches' answers. A test counts whole bursts instead, so it sends for 3 s. The price is that a probe 250 ms late counts as lost.

The receiver counts without being told to, and is asked afterwards. Had it been told first, a sender whose task came late would have looked like a dead link.

## Judging
Each five-tuple's harmed trains are a Poisson count, whose rate is a baseline plus that of each cause on its path. Causes are links and switches, and each costs 8 in log likelihood.
The link is harmed if the best explanation with it beats the best without by 4. It is clean only if its 95% bound is under 1e-4, and every cause that excuses it also harmed a control.

Rejected on paper:
- **Loss against the measured background.** It blames the link for any fault on a neighbour.
- **A free rate for every link.** In three pods, a fault on one uplink fits exactly as well as equal faults on both of the spine's downlinks. The penalty breaks that tie.

## What was wrong on the way
`BenchmarkOutcomes` in `internal/collector/verify` plays 20 situations on three kinds of cable. The BGP fabric found the rest.

| wrong guess | seen as | now |
|---|---|---|
| A loss that is proved to be a switch's leaves its links clean | `clean` for 8 of 8 cables of a lossy switch, so its finding would have verified | `untested` if the switch ends the cable |
| One round of random controls covers the other links | 23 misses in 18 hosts, among them 9 faults called `untested` | Search on while a shared link has no control: 4 misses, none of them a fault |
| The bandwidth limit bounds what a host can send | Without offloads, 7 `paused` or `overload` findings in one run | At most 6 ms of each tick goes on sending. No such finding |
| 400,000 probes/s is safe for any receiver | Without offloads its ring overflowed, and a bad host link was `untested` 3 times of 3 | 80,000 packets/s, times the probes that it reads at once. `harmed` 3 of 3 |
| Switches answer enough | Linux answers one asker 6 times, then once a second, and the controls took those answers | Controls ask one hop, and last. The first and last switch are asked only if needed |
| No trace across the link means that it is drained | Said so when agents merely had not answered | It takes traces of which 3 should have crossed |
| Three five-tuples, traced three times, rule out spraying | One sprayed link in 114 was `clean`, with two uplinks and two hosts | Ten traces must agree with earlier ones, and near misses are traced again too. None in 314 |
| Controls can be drawn like the other five-tuples | At 3,840 hosts, nearby pairs used up the draws, and 5 faults in 40 were `untested` for want of a control through the spine | Each pair gets draws in proportion to its paths. None in 40 |
| The test cannot harm its own probes | An idle, healthy 500 Mbit/s port with a 200 kB queue was `harmed`: 16,923 of 315,008 lost | If the loss came in long runs, again and again, 80,000 probes follow over 2.5 s. They decide if they lose under a tenth of that share. Fewer probes from the start would weaken every answer, and one outage must not earn a second try |
| A link is back when its measured rate says so | The rate fades for 20 s after a drain. Tests in that time found no traffic and backed off, which can delay the real one by over a minute. One missed test is probably explained by this | The wait is forgotten once the rate has gone, or the finding reopens |
| Comparing two traces is cheap | 3.4 s of CPU at 3,840 hosts, comparing first traces with no trace at all | Only second traces are compared |

## What is left
- With Linux routers and three hosts to a rack, a test right after another at the same switch can run out of answers, and is `untested`.
- A link whose traffic all crosses a second one is `harmed` when either is, and the answer names both.
- About 8 five-tuples miss a black hole for a small share of them. A finding's own five-tuples are tried first.
