# Keeping up with a lossy fabric

## Problem

A background of 1e-4 on 4,000 hosts is 66,000 hits a second. In the simulation the locator needed 2.1 s for each such second, so a real leader would have
fallen ever further behind, just when the fabric was at its worst. A third of that time went into listing the 160 links between two hosts, once for a hit's warning and again for its report.

The first benchmark hid this. All its hits were traced and came once, while switches can trace about an eighth of so many.

## Options

`BenchmarkEvenLoss`, with `GOGC=300` as in the collector: seconds of one Zen 5 core for each second of 50,000 hits, over the first 20.

| | all traced | warned, an eighth traced |
|---|---|---|
| Walk every hit over the topology (1e7b708) | 0.85 | 1.34 |
| **Walk each shape of route once** (514a811) | 0.57 | 0.76 |

Over 60 s both take 0.59. The first seconds are dearer, because every site is a lead until the background has been measured.

Two racks whose ToRs have the same neighbours can change places. So a route is known by the two racks' kinds and the trace's answers, and only the 36 or so
sites of the racks themselves have to be filled in. Three pods have nine such pairs. A seeded test compares it with the plain walk on fabrics with stray cables, bonds and two ToRs a rack.

These were worked out and not built:

- **Prune the walk by the trace's answers.** It helps only traced hits, whose number the switches already bound.
- **Keep the route of each pair of racks.** That is 86 MB at 4,000 hosts, and 100 times as much at 40,000.
- **Share the middle stages only.** It halves the cost of a walk, but every hit is still walked.

Searching the sites' lists from their nearer end was built, and changed nothing (bfdf9ce). What is left is cache misses in those lists.
