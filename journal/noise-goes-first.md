# Noise goes first (compression is open)

**Problem.** At 4,000 hosts and a background of 1e-5, 4 GiB held 103 minutes of reports. All but the 32 that a finding lists went with them.

## Which reports are a finding's

| Option | Verdict |
|---|---|
| The locator lists them all | Each version of a finding would carry the list, and each locator would have to keep it across failovers |
| All of the finding's time | One standing fault makes that everything |
| Its time, and the hosts whose paths can cross its place | An uplink of a pod is on some path of every host in it. Used only for hits with no trace |
| **Its time, and a trace that does not rule its place out** | Chosen |

The leader sorts the oldest reports just before they go, and names the survivors in the command. So applying it needs no topology.
In doubt, as for a place that has been renamed since, all harm of the finding's time is kept.

One tier for all findings' reports would not do: a standing fault of 1% sends more than the background does, and would push out a brief
fault's reports much as noise did. So each finding's first 30 s have a tier of their own. Flips, hosts' events and silences still go last,
as was promised. They are findings' evidence too. `TestNoiseGoesFirstAndAFindingsOnsetLast` has noise and both kinds of fault.

## Bytes for a hit: built, and not merged
From 27,613 reports with 29,219 hits, which `lab load --agents 2000 --background 1e-5` left in a lone collector in 50 s.

| | each chunk (9 reports) | blocks of 256 KB | µs for a hit, in blocks |
|---|---|---|---|
| As it came | 492 | 492 | |
| snappy | 203 | 166 | 1.1 |
| flate | 158 | 116 | 28 |
| **zstd** | 157 | **110** | 9.4 |

So blocks gain 1.4 times, and zstd 1.5 times over snappy. The floor of 16 to 40 bytes is for a bare hit. Here nearly every hit comes in
a report of its own, with ten timestamps and four counts, which I estimate at 50 bytes without loss. An encoding by columns might come
near that. It was not built: this is off the critical path, and compressing the bytes as they came cannot drop a field.

In the trial, the leader compresses, and sends blocks through the log. Compressing while applying would save that traffic, but nodes with two versions
of the library could then count different bytes, and prune different reports. Nothing is compressed in its first 30 s, or while reports
fill under an eighth of their room, so the way to a finding is unchanged. The leader compresses about 4 MB/s, or more while it prunes, so a storm's reports may stay as they came.

**Nearly missed.** The index by agent starts afresh once it has read twice the bytes that are stored. Counting bytes after decompression,
it would never have finished. It must count stored bytes.

**Why it is not merged.** With it, `lab history --nodes 3 --faults 110 --seed 1` on three cores lost and doubled nothing, but failed twice over.
Retention had nothing to remove, so the check needs less room. And 51 of 81 findings came late, by up to 63 s. Without it the same check passed,
with 12.1 s as the slowest. Those are single runs, and [three cores have given late findings before](history-checker.md). But a new leader
reads 90 s again, 60 of them from blocks, so the trial may be the cause. Next, compress only what is older than that, and compare on ten cores.
