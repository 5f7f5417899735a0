# What to trace, and when

A hit names a port only if its path is known. Switches answer few traces, and their hash is unknown, so each five-tuple needs its own.
The sender traces a five-tuple when a receiver says that it was hit. Two other ways were tried: tracing less, and tracing ahead of time.

## Tracing fewer hits

Simulated at 4,000 hosts on a clean fabric: 2,000 faults of 0.03% lasting 2 s for each row, at 48eda30. Each variant
changed one line of the tracer, and none was kept.

| hits traced | named | shortlisted | p99 to finding |
|---|---|---|---|
| **all that the budget allows** | 100% | 0 | 3.34 s |
| one in four | 99.0% | 17 | 6.51 s |
| none | 52.4% | 894 | never |

Without traces, the pairs of hosts that were hit name host links, which are half the ports, and otherwise only an ECMP group.

Not tracing background losses was the hope for saving replies. But a hit does not say whether it is background, and by the time
that a port stands out, a 2 s fault is over and its routes may have moved. Sampling is the only way to trace less, and it
costs the p99. So every partial loss is traced until the budget runs out, and an untraced hit still counts for what it shows.

That budget is the limit at a background of 1e-4 on 4,000 hosts. Most hits then go untraced, a link between switches seems
to lose less than the background, and 48% of 900 faults were named: about the share of host links. Scaling each link's
expected hits by the fleet's traced share was tried, and dropped without a commit. It named 52% of 200 faults and blamed 46 healthy
links, probably because the share differs from link to link. A baseline for each link is the next thing to try.

## A standing path map

The map was first dismissed by arithmetic: a minute of the rotation sends 142 million trains, nearly all on different five-tuples, and the spines
answer 2 million traces a minute. That argument was weak. Two racks of 19 have 361 pairs of hosts, so a few five-tuples for each pair
cover their 64 paths. So the map was built in the simulation, in commit 3d3b7d5, and removed in the next.

Each pair keeps to k five-tuples. The sender traces them in turn with whatever the budget has to spare, asking only the one hop that the
topology does not fix, and keeps 8 bytes for each. Three ways of using it were compared with tracing on demand:

| way | a receiver's question is answered |
|---|---|
| map | from the map alone |
| map first | from the map, or by a trace if there is no entry |
| demand first | by a trace, or from the map if the budget is spent or the trace dies |

A *wary* map also drops a rack's entries when a new trace contradicts one, and all entries after two contradictions running.

Unless a row says otherwise: 4,000 hosts, k = 1, a full map, faults of 0.03% for 2 s, and one fleet, with the same seed and faults for every way.
The locator is that of 7990701. `bench/pathmap` in 3d3b7d5 is the program, and its `runs.txt` has the arguments of all but three of
the route-change runs at 1e-4. Full maps were filled straight from the routes, at the rate of the budget, since 44 minutes at 1e-4 cannot be simulated.
The simulation takes each link's load from the plan, which flatters a small k on small racks.

### While routes stand still

Share named, and p99. A miss counts as infinite, so no p99 is given under 99%. No run in this table blamed a healthy link.

| background | faults | on demand | map | demand first |
|---|---|---|---|---|
| 0 | 400 | 100%, 2.69 s | 100%, 2.71 s | 100%, 2.73 s |
| 1e-5 | 300 | 100%, 3.66 s | 99.3%, 3.41 s | 99.3%, 5.41 s |
| 3e-5 | 150 | 94% | | **100%, 2.76 s** |
| 1e-4 | 150 | 50% | **96%** | **90%** |
| 1e-4, another seed | 150 | 58% | | **98%** |
| 1e-4, 285 hosts | 150 | 98% | 100%, 3.54 s | 100%, 4.15 s |

The map is no faster: the trace hides in the wait for late probes. It wins where hits outnumber replies.
More budget does not close that gap. At 1e-4, three times as much named 49% on demand, and six times named 63% and 64% with the spines past their limit.

### What it costs

| | on demand | k = 1 | k = 2 | k = 3 |
|---|---|---|---|---|
| traces a second when quiet, at the busiest ToR, aggregation switch and spine | 3, 13, 4 | 4, 57, 68 | the same | the same |
| memory for each agent | none | 71 kB | | 135 kB |
| time to fill the map, and so to refresh it | | 44 min | 1.5 h | 2.2 h |
| paths between racks that are never probed, of 2,073,312 | 0 | 5,706 | 17 | 0 |

The 44 minutes extend a real start from empty, which held 12.1% after 319 s. Small racks need more five-tuples: with 60 hosts in racks of 4,
k = 1 leaves out 74% of the paths, k = 16 leaves out 1.6%, and k = 64 none.

| age of the map | filled | map alone names | healthy links blamed |
|---|---|---|---|
| 0 | 3% | 43% | 1 |
| 10 min | 26% | 97.3% | 1 |
| 20 min | 49% | 99.5% | 0 |
| 30 min | 72% | 100% | 0 |

Map first names 100% from the start on a clean fabric. At 1e-4 it named 55% after 20 minutes, so there the gain needs most of the map.

### Faults that hit a share of five-tuples

Faults named. In brackets are findings that never listed a faulty link.

| fault | faults | on demand | map | map, k = 4 |
|---|---|---|---|---|
| 3% loss on 1% of five-tuples, 10 s | 40 | 40 | 40 | 40 |
| all of 1%, 10 s | 40 | 30 | **40** | **40** |
| all of 0.1%, 60 s | 30 | 24 | 23 (1) | **29** |
| all of 0.02%, 120 s | 20 | **16** | 4 (4) | 12 (1) |

A trace dies in a black hole, so on demand the misses of the second and third rows are shortlists. The map knew the path beforehand, and
demand first also named all 40. But a port carries only about 4,000 k five-tuples. At k = 1, 7 of the 20 rarest faults touched no probe, and never would.

### After routes move

Cables are withdrawn or restored without loss. From 30 s later, the faults are on their siblings, or on the restored cables themselves.
Each cell has the faults named, and then the healthy links + whole switches that were blamed.

| change | faults | on demand | map | map first, wary | demand first |
|---|---|---|---|---|---|
| 4 ToR uplinks down, modulo hash | 100 | 100, none | 0, **0 + 4** | 26, **0 + 4** | 100, none |
| the same, resilient hash | 100 | 100, none | 100, **8 + 0** | 100, **8 + 0** | 100, none |
| 6 aggregation uplinks down, modulo | 36 | 32, none | 19, **33 + 5** | 27, **44 + 3** | 32, none |
| the same, resilient | 36 | 32, none | 32, **16 + 0** | 32, **16 + 0** | 32, none |
| 12 aggregation uplinks back, resilient | 24 | 24, none | 2, **64 + 1** | 17, **51 + 4** | 24, none |
| 6 aggregation uplinks down, modulo; faults drop all of 1% of five-tuples for 10 s | 12 | 5, **2 + 0** | | | 3, **4 + 0** (wary) |

The last row shows a wrong answer of tracing on demand too. Its cause was not found.

Only 0.3% to 11% of the entries were stale, but those are the ones through the switches that changed. A fault there is
put on the links that its five-tuples used to take. A sender far from the change meets one of its stale entries every few minutes, which is why wariness did not help.

Demand first is right about floor faults here only because its budget lasts, so it never opens the map. At 1e-4 it has to (faults from 5 s after the change):

| change, at 1e-4 | faults | on demand | demand first |
|---|---|---|---|
| 4 ToR uplinks down, modulo | 100 | | 0, none (wary) |
| 6 aggregation uplinks down, modulo | 36 | 0, none | 1, none (wary) |
| the same, resilient | 36 | 0, none | 30, **4 + 0** |

### Why on demand stays

A map that is trusted turns an everyday event, a cable going down or coming back, into most of an hour in which a fault nearby is put on a
healthy link. That rules out the map and map first.

Demand first is the real rival. It wins from a background of about 3e-5 at 4,000 hosts, and on black holes for some five-tuples.
But it gains just where it uses the map, and there it blamed healthy links. It also needs the rotation to keep to k five-tuples,
which changes the probe format and hides rare faults, and it asks a spine 17 times as often on a quiet fabric. A miss was preferred to a false blame.
If 1e-4 has to be met, start from demand first, and teach the locator to distrust a path that is older than the last route change near it.

### Wrong guesses

- That the map does not fit the budget. It fits, with k = 1 in 44 minutes, and a quarter of it already names 97%.
- That blaming one wrong link would take a group of two, or a cable that comes back. One cable of 16 going down under a resilient hash was enough.
- That an agent can tell when its map has gone stale.
- That a hybrid which prefers fresh traces has the best of both.
