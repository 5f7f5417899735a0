# 1,000 agents on one machine

## Where it stands

`1000-agents` named none of its 300 faults in time on 32 Zen 3 cores. With [express forwarding](lab-express.md) and a faster locator, three runs of d17564a6 gave these. **All three fail.**

| named in full, where 297 are needed | named at all | median | healthy hosts labelled `paused` | busy cores after the first 15 s |
|---|---|---|---|---|
| 249 | 298 | 7.5 s | 37 | 26 to 27 |
| 289 | 299 | 4.2 s | 7 | 24 to 27 |
| 288 | 298 | 4.3 s | 27 | 25 to 26 |

None blamed a healthy link, dropped a packet by accident, or missed a flip or a report. The first 15 s took 27 to 29 cores. Agents took 21 then, the lab 1.5 and the collectors 3.
The other runs below are of the scenario's first 20 s, with 100 faults and no failover.

## Healthy hosts that pause

I first blamed the collectors, whose long stretches of work outrank an agent's. So I kept agents off an eighth of the cores, and gave them `SCHED_BATCH`. The branch `thousand-turns` has that.

| three alternating runs | agents' cores | named in full | labelled `paused` | seconds that the machine's CPUs waited for their host |
|---|---|---|---|---|
| Free among 28 cores | 20.7, 20.9, 21.6 | 88, 97, 96 | 26, 0, 11 | 36, 5, 38 |
| Each on one of the 28 | 20.1, 20.8, 22.1 | 92, 95, 91 | 0, 0, 16 | 7, 1, 91 |

Neither is cheaper, and the labels go with the time that was stolen from the virtual machine. Those agents may truly have been paused: the lab watches for stalls on one thread, and not on each core.
Keeping each agent to one of all 32 cores took 20.4, 19.9 and 18.5 cores against 21.5, 21.4 and 20.9, in runs that were not scored. None of these is in the lab.

## First losses that are 50 to 500 ms late

That was most of the misses, and the first prototype of express forwarding had it too. Overtaking trains were the suspect, but none overtakes now. The branch `thousand-why` logs each short train's fate, and joins that to the truth log.

| three alternating runs | floor faults' hits, of about 3,800, that had a trace and were given up as `Unsure` | `first_loss` wrong | named in full | labelled `paused` |
|---|---|---|---|---|
| Forwarders, on TUN devices | Too few to be listed | 2, 2, 0 | 0, 0, 28 | 396, 269, 210 |
| Express, on veths | At least 601, 536, 529 | 14, 18, 14 | 53, 34, 17 | 56, 69, 59 |

All 21 faults that were printed from the second row had lost their first hit in that way. The first row found few faults, so its wrong times say little.

The cause seems to be the product's, on any NIC whose counters are late. After 2 s the receiver asks again, only to learn that the sender is alive. That question names no missing probes,
so a sender whose tick was late around that train takes it for one about delay, and answers `Unsure`. The second answer then replaces the first. This comes from reading, and no cure has been tried.
Late counters alone, in three virtual runs of `main-job`, took the slowest naming from about 1.6 s to between 3.0 and 3.7 s, and two of those runs had a miss.

These six runs, on b17e376a with that logging, were also far worse than the six before them: a median of 14 to 18 s with express forwarding, against 3 to 6 s. The logging, the machine and the commits between them were not told apart.
