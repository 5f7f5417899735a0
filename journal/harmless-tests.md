# Trouble of the agent's own making

## Problem

With directed tests, 184 of 600 real random runs labelled a healthy host `paused` or `overload`, and 41 put `delay` on healthy links. Release 0.2.0 passed nearly all such runs.
The first guess was that the tests' bursts starve agents that share cores. That was mostly wrong.

## What a test costs

`ports/noisy-from-the-start` on 4 cores, where a dozen tests ran at once. These are samples of `perf`, on a machine that lost 40% of its time to the hypervisor, so only the differences count.

| | probes/s | agents, cores | forwarders | collectors |
|---|---|---|---|---|
| 0.2.0 | 0.94 million | 0.50 | 0.41 | 1.05 |
| With tests | 1.7 million | 0.63 | 0.49 | 0.95 |

So a test's probe costs both ends about 0.2 µs, and a host's 400,000 a second under a tenth of a core. The cores were half idle. Longer trains, shorter probes and skipping the payload's check
were therefore not built: they would have cost the tests their mix of lengths, for a fifth of a core in the whole lab.

A trace of the scheduler showed agents waiting 100 to 300 ms behind a collector's thread, which outweighs them 15 times, while other cores idled. That was so before, too. What had changed was what the agent made of it.

## The causes

| cause | how it showed | cure |
|---|---|---|
| A plan that doubles the probes had the ring closed and opened in the probe loop. Both wait for every CPU | All nine hosts `paused` for the same 0.5 s, in the second of their new orders | The larger ring is set up beside the old one |
| The clock was read after the ring, and a wait between the two passed for a time without arrivals | "The host stood still", at the busiest host | The sign of life is the tick's start |
| A standstill of 50 ms took all loss near it on itself, and so labelled the host | Labels wherever a fault was on; two hosts on a busy machine counted 19 of a router's 21 drops | It excuses no train that came at another time, and only a pause labels |
| Probes that came one by one were joined before they were counted, so a host without offloads offered the most | `fabrics/no-offloads` | It offers 10,000 a second, which is enough for heavy loss only |
| A round is 5.4 MB, or 12 with jumbo frames, and the ring had 3 | `overload`, in virtual time too | 6 MB more, an offer that is capped in bytes, and no label for an overflow that a test caused |
| A wait between reading the wall clock and the monotonic one | `clock_jump`, by 63 ms | Such a reading is taken again |
| Three slow round trips in a row were 80 ms of hurried heartbeats | `unlocated` | They must span 1.5 periods |

The first five together took the labels in real random runs from 31% to 1 of 26, and the 74 small scenarios to none.

With all that follows too, 44 fresh real random runs had no such label, and no `delay` on a healthy link.

A host's offer also follows the time that its routine sends take, waits included. That is for real NICs, where software segmentation costs 1 to 2 µs a probe, and has not been measured on one.

## Two cores

`hosts/kill-pause` and `flips/payload` need 80% of two cores. There 0.2.0 labelled healthy hosts as often as this version: 3 of 4 runs each. Four labs at once on 8 cores:

| option | runs with such a label | gaps of over 100 ms, median |
|---|---|---|
| As it was | 6 of 8 | 170 |
| Forwarders on separate cores | 6 of 8 | 176 |
| And time slices of 0.5 ms for the agent (`sched_setattr`) | 7 of 8 | 145 |
| **Separate cores, and one wait of under 1 s is not reported** | 0 of 8 | 90 |

The last row had a quieter hypervisor, but its runs still had 25 gaps beyond 270 ms that no event caused. Short slices bring a task's turn sooner, but a tick needs the same share of the core, so they were dropped.

Such a wait costs nothing: the ring holds what comes. It must not hide a process that was stopped for 0.3 s on a busy host, and the threads' waiting times cannot tell those apart, since all wake at once and wait. `SIGCONT` can.
A second wait within 3 s is reported, and starts the [shedding](shedding.md).

## Delay

Hosts that are held up together make trains late on every path, and the search gave a switch or a long list for that in all but one of the false findings.
Delay now needs a link of its own, or a switch that 95% of the late trains crossed while most traffic avoided it. Allowing short lists too let `no-offloads` list ten of its twenty links.
The price is that a slow switch which carries most of a small fabric's traffic gets no finding.

## Without offloads

`fabrics/no-offloads` takes 3.5 of its 4 cores on a busy machine: 7 µs a packet in the forwarders, 90% of it in the kernel's read and write, with no hot spot. So the fabric does delay probes by 20 to 100 ms.
Its two faults are placed only if 11 hits of one get a trace, and Linux answers each of three senders six times in a row. Two such labs side by side, with all else as it was at the time:

| option | both faults placed |
|---|---|
| Tests of 80,000 or 40,000 probes/s a host | 0 of 10 |
| No tests of faint faults | 6 of 6, but 2 of 12 on a busier machine |
| And no traces of mildly late trains | 5 of 6 |
| Or instead, a sibling's fault counts towards showing that traces follow probes | 7 of 8 |
| Both | 15 of 16 |

A receiver still has one mildly late train traced in 5 s, so a slow link with many receivers is named. Keeping the forwarders on separate cores changed nothing that the spread of these runs shows,
although the first pair had a fifth of the late rounds.
