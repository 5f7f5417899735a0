# 1,000 and 4,000 real agents on several machines

## The first question

One machine of 32 cores is full with `1000-agents`, so a run there cannot say whether the product would keep its promise.
Does it, when agents and collectors have the CPU that real servers would give them? And do 120 agents fit on a machine of 8 cores, with tunnels that stay under the 20 ms that agents call a delay?
The second answer decides how many machines `4000-agents` needs. Ten machines are the fewest that give each at most 120 agents.

## The first answer

One run each, before any work on the locator's speed. The machines were virtual, 2 ms apart, and their hosts stole 3 to 48% of their time where that was sampled. Both runs failed.

| machines | agents a machine | busy cores of 8 | dropped by accident | named in time | median | wrong places |
|---|---|---|---|---|---|---|
| 10 | 102 to 126 | 5.3 to 7.3 | 203,821 | 31 of 300 | 35 s | 0 |
| 20 | 44 to 66 | 3.0 to 6.7 | 1,011 | 206 of 300 | 9.8 s | 0 |

- The design's 140 agents a machine do not fit, and nor do 120. An agent takes only 1.8% of a core. The rest goes to the lab and to the network between the machines, which took about 1.3 cores for 50 Mbit/s, probably because each part sends small batches to every other.
- On 20 machines, each collector had a machine to itself and the leader used under 2 cores. Faults were named in time for the first 15 s, and then ever later, by up to 65 s. So the product fails this scenario by itself: its locator's one goroutine falls behind, with no standing fault at all.
- The tunnels' slowest thousandth took about 100 ms in both runs, and 12 and 15 healthy hosts were labelled. These machines are too unsteady for a run that passes on every promise. They can still show which faults are placed in time.
- No report was lost or repeated in either run.

## The second question

The locator has since become several times cheaper, and counts standing faults in a ledger. Does it now keep up with 1,000 real agents, and what gives out first with 4,000?
Played hosts cannot answer that, since real agents trace, retest and meet delay as no model does. At 65 agents a machine, `4000-agents` needs 64 machines.

## The second answer

One run of each. Both failed.

- `1000-agents` on 20 machines named 292 of 300 in time, where 297 are needed, with a median of 4.1 s and no wrong place. Every flip was reported, and no report was lost. One machine was overloaded, and the rig dropped 42,845 packets, so the run is spoilt.
- `4000-agents` on 64 machines had all agents probing after 16 s, and 159 findings 10 s later. Then the leader saved nothing new for a minute, and little afterwards. It used 2 to 4.4 cores and up to 7 GB. Leadership moved once for no scripted reason, and one collector filled the disk that the lab gave it.
- That run was stopped after 420 s, while it still waited for findings. That was a mistake, because the score and the tapes are written only at the end.

## The third question

What does the locator do in that minute? A tape of the first 50 s from real agents will say, and it can be replayed on one machine. It needs the same 64 machines, for three minutes.

## The third answer

The run had the cold start of `4000-agents`, 50 s of its daily trouble and 30 floor faults, with no failover. The rig dropped 342 packets, at 317 million probes a second, and a median agent took 2.1% of a core.
Only 43 of the 143 faults that were due were ever named, and 15 in time. No place was wrong, and none of 641,683 reports was lost.

The tape showed why. The tunnels' jitter made 30% of all losses look as if they had met a queue, and the census left out any link where a quarter did. It so dropped 53 of its first 67 suspects, and the search got their 350,000 hits.
No played fleet had shown that, since its healthy paths have no jitter. The census now sets a suspect's share against that of the healthy fabric.

## The fourth question

With that cure, does the leader get through the cold start of 4,000 real agents, and does it then place floor faults in time? The tape cannot say, since it ends after 17 s and has no answers to new tests. The same 64 machines play the short run first, and the whole scenario only if that one keeps up.

## The fourth answer

No. One short run, with that cure, on other machines of the same kind:

| | before the cure | after |
|---|---|---|
| All agents probing after | 14 s | 42 s |
| Probes a second | 317 million | 161 million |
| Dropped by accident | 342 | 0 |
| Named at all, of 143 | 43 | 109 |
| Named in time | 15 | 52 |
| Wrong places | 0 | **3** |

None of the 30 floor faults was reported, since the leader was still minutes behind. They began 36 s into the run, where the real scenario allows 120 s. The whole scenario was therefore not played.
These machines were less steady: 257 hosts were rightly or wrongly `paused`, and the tunnels' slowest thousandth took over 100 ms. So the two runs do not isolate the cure.
The three wrong places are links between aggregation switches and spines. Each finding is about the first 40 s, and was saved 99 to 161 s into the run. They have not been traced.

The next step is to replay the tape at its own pace and see why the census is late. A played fleet should also get the jitter and the slow start that real machines have.
