# How far the mapped locator is from being the default

It takes over when, on the same 1,000 fresh virtual runs, it has no more wrong places, false pages or unreported faults than the old one, and places 96%.
All of CI must pass with it, and a fleet of 4,000 with 200 standing faults must have 99% of its floor faults placed in 15 s.

## First measurements

| | the old locator, 320 runs of another seed | the mapped one, 160 runs of seed 408250 |
|---|---|---|
| Runs with a wrong place | 0.6% | **9.4%** |
| Runs that page for no fault | 0 | **0.6%** |
| Faults placed in time | 94.0% | 95.8% |
| Faults unreported | 1.1% | **1.4%** |

Two smaller fresh batches just before had wrong places in 2 of 32 runs and 6 of 40. The simulator with exact counts gave the same deciding function 1 wrong run in 160.
So most wrong places come with real evidence, or with what the simulator leaves out, such as severity. Tuning in the simulator will not find them.

In the real lab, on 16 cores, `main-job` placed all 64 faults with no false blame, but 7 had `first_loss` over 50 ms off. Its thinnest port got 21,600 probes/s, under the target of 36,000.
About 300 agents beside 30 standing faults failed badly on 16 cores: 0 of 40 floor faults in time, 3 wrong places, and 366 labels on healthy hosts. The labels suggest a starved lab, but that was not profiled.

## Open, worst first

1. Wrong places. In seed 408250 they are runs 2, 26, 46, 51, 66, 69, 75, 80, 107, 111, 121, 122, 124, 128 and 154. A black hole for one host is often named as that host's link.
2. `ports/stale-topology` blames the link that the file gives a misplaced host. A host's dead cable can give its switch a critical finding.
3. `cut-off-in-a-storm` misses its weak fault. `reboots`, `dead-switch-paused-pod`, `faint-and-repaired` and `weak-beside-heavy` have not been seen to pass.
4. A shortlist that has paged and then merges into an older finding can page twice. A floor fault on a link with a standing trickle paged in 49 of 60 seeds.
5. `first_loss` is off beside other faults, and after partitions and failovers. Decisions made again 10 to 16 s after the harm are sometimes worse than the first.
6. A new leader learns the baselines anew. `confirmed` rests on later trains, and not on fresh five-tuples. `finding` edits one kind of place: two dead directions become a cable.
7. With `verify` and the shared packages it has 15,900 lines, and may have 12,000. `finding` has 3,200, `place` 2,300, `table` 2,200 and `verify` 2,200.

Never run: agents of 0.4.0 beside it, leadership passing between the two locators, kernel routers, spraying, the drain hook, and real collectors at 4,000 hosts.
`lab simulate`, `lab load` and `lab history` play no mapped traffic.
