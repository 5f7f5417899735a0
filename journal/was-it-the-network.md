# Was it the network?

## Problem
A storage team asks whether the network harmed A's traffic to B at 14:02. "No findings" was the only answer, and it meant three things: nothing happened, nobody was looking,
or the query missed it. `between` must say `clean` only for the first, so it needs a history of what was watched. The goals: a year of 4,000 hosts in 1 GB, and an answer in a second.

## Roofline
Samples cannot do it: 17,000 links and 4,000 hosts at one byte a minute are 11 GB a year, and a minute is too coarse. Changes can. Two absences a day for each host and 2,100 troubled links
are 3.7 million spans a year, or 122 MB at 33 bytes, which memory scans in some 20 ms. The rest is what has to be decoded: topologies and findings.

## What counts as watched
- **Hosts go by their tallies,** the spans in which an agent vouches that it sent and listened. The leader's view of an agent (`silent`, `paused`) is three heartbeats late and blind to an overload,
  so it only supplies the reason. Tallies reach back 2 minutes, so a new leader fills in its election. A break of up to 1 s is let pass, as it cannot hide the promised 2 s.
- **Links go by the measured rates,** which describe 15 to 5 s ago. So the recorder writes 12 s behind the present, and nothing needs correcting later.
- **The fleet has a positive record.** Where it is missing, the answer is `no_history`. That one rule covers the time before the feature, an old leader in mid-upgrade, a long outage and a stepped clock.
- **Times are on the wall clock,** as findings' are. On the fleet timeline, one jump of the timeline would have shifted all earlier history for good.
- **It lies in notes,** by day. A new table would have needed a new store format, and no history until the last node is upgraded. A steady fleet writes 100 bytes every 2 s, over the last.

## Speed
`BenchmarkYear` in `internal/collector/watch` has the load above, 365,000 findings, a new topology each day and a new cable between switches each week. Three cores, page cache warm.

| | 3 minutes | the whole year | history |
|---|---|---|---|
| Topology files kept, and parsed only if a change touched the two hosts or the switches (f1e6c03) | 147 to 219 ms | 6.4 to 8.0 s | 165 MB |
| The graph kept instead; a finding is decoded only if both ends of a link are on the paths; findings elsewhere are read only until harm is sure | 50 to 95 ms | 0.70 to 0.98 s | 149 MB |
| Links' records apart from hosts', so each is read once (d5b9fc3) | 53 to 65 ms | 0.51 to 0.62 s | 155 MB |

I had guessed 15 ms to parse a topology. It was about 100, and 67% of all the time. The second row's changes were timed together; in the profiles, topologies fell from 53 to 1.8 s and findings from 18.5 to 4.5 s.
The price is a second search for shortest paths, on the saved graph. A test holds it to `topology.Stages`.

`findings --device HOST` must also find the findings that list the host among their five-tuples. Index terms for 64 addresses would multiply each finding's writes and need a migration, so it reads them: 0.9 s for a year, and in proportion for a range.

## Wrong answers on the way
`dropsight-virtual --pairs 200 random` judges 200 random pairs and spans of each run against the lab's truth, with paths of the lab's own. I tuned on 15 runs, then on 76, then on 49 and 60 more.

| seen | cause | now |
|---|---|---|
| `clean` during a steady delay of 100 ms on a host's link | The finding covers only its first 2 s | A delay that was seen for under 3 s is `maybe` for a minute more |
| `clean` for the last second of a delay | Its hits come in clumps up to 2 s apart | Any delay is `maybe` for 3 s more |
| `harmed` for 41 pairs beside a dead host cable | Its finding lists the whole rack as unreachable | A rack stands for its hosts only if no link is named |
| 50 pairs `clean` in ToRs with a black hole | The check was wrong: the holes took other pairs' packets | It goes by pair. Before I saw that, I made any switch on the shortlist of a total loss `maybe` (0502ec8). With it, shortlists spoilt 16% of the quiet pairs in 60 runs, against 1.6% in 76 runs without, so it is gone |
| A drain's record ended 4 s early | Open records were taken to end at the mark, and all collectors died | They keep their own end |
| A drain's record began 2 to 4 s late | The rates wait for surveys that fail to cross it | It begins 5 s earlier |
| Twice the true floor in 72 of 188 clean answers | Thin moments were joined over 5 minutes, in steps of two | 1 minute for a link, none for the fleet, and steps of 1.4 |
| 3 pairs `clean` under "reported" congestion | The check was wrong: the queue overflowed once, 4 s before their spans | It goes by the overflows |

The margin round a finding was at least 1 s, which cost 1.5% of the quiet pairs. At 0.5 s it costs 1.1%. Shortlists and unlocated findings cost about 2%, which only the locator can win back.
Fresh runs are in [the measurements](../docs/measurements.md#was-it-the-network).

## Not solved
A drain of 8 s passes for watched: 70% of such pairs were `clean`. The link then carries nothing and harms nobody, but the sentence "watched throughout" is untrue.
At about 1.5 surveys a second through a link, 8 s without one has a chance of 6e-6, and by chance alone some link of 324 would show that in a third of all 3-minute spans. It needs direct evidence, such as a traced five-tuple that has moved.
