# A leader for 4,000 real agents

**State: unfinished, and kept as [a patch](patches/count-and-fit.patch).** In a played fleet of 4,000 hosts it names the standing faults within a minute.
With real agents an earlier state of it left hits undecided for 30 to 42 s, and its present state has had no real run.
It places fewer floor faults than 0.7.0 in the fleet that 0.7.0 can handle, so it is not in the product. [Work kept as patches](work-kept-as-patches.md) says how to restore it.
All figures for it include [the patch for tests' trains](tests-misjudged-their-trains.md).

An independent run of `4000-agents` showed the bug. [Where the time goes](where-the-time-goes.md) has that run and three later ones.

## The small changes

These are meant to leave every finding as it was. They are in `reviewed-fixes.mbox`, on which the patch builds.

- A fabric of 48 racks or more has its loads worked out on several cores, in parts whose number does not depend on the machine.
- The ways between racks, and the loss between them, are kept in tables in place of maps.
- A test numbers the sites that its controls share.
- A tape is written beside the locator. That took 0.09 of its core in the lab.
- A hit's counts are bounded. A fuzz test of uploads overflowed their sums, and the locator failed.
- A panic in the analysis no longer waits for the end of the term. Reading the code found that.

They were timed only together. With the patch for trains, they placed 97 of 100 floor faults in a played fleet of 4,000 hosts, where 0.7.0 placed 98 on the same seed, 876569.

## The patch

| part | file in `internal/locate` | what it does |
|---|---|---|
| The fit | `settle/fit.go` | Fits all links' rates to the traced losses together, by expectation maximization, in 24 rounds that drop quiet links as they go |
| Weights | `settle/sent.go` | A traced loss stands for its sender's untraced ones under the same rule for tracing |
| The census | `census.go`, `settle/census.go`, `settle/evident.go` | Runs every 1 to 3 s, always. It holds a flood's losses until it can name their links, and no longer stops the search and the tests |
| Rivals | `settle/suspects.go` | A far heavier fault behind settled links draws its share of their losses |
| Sums | `settle/fold.go` | A heavy fault's untraced losses, three in four of all, are only added up |
| Laying ahead | `ahead.go` | Lays the hits of a page of reports over the topology on six cores |
| One clock | `behind.go` | A heartbeat's evidence waits its turn with the reports, where its tallies were dropped |
| Budgets | `budget.go`, `finding/vet.go` | The search rests by the time that it really took, and waits while reports do. The veto has a budget |
| The planner | `locator.go` | The background does not rise during a flood. It was read as 5e-6 to 1e-5 with real agents, where 0.7.0 read 1.5e-4 and doubled the probes |
| Agents | `internal/agent/trace` | A loss between racks that a settled link joins is traced only from spare budget |

The parts' gains were not measured one by one.

## Results

Played fleets of 4,000 hosts, by `bench/livedin`. The patch changed between the rows, and every run is listed.

| fleet | seed | floor faults placed, of 100 | false blames | 0.7.0 |
|---|---|---|---|---|
| Default, 100 s, with rests of twice the search's time | 832559 | 73 | 1 | |
| `-realistic`, likewise | 487548, 586064 | 51, 37 | 1, 0 | 0, 8 and 0 placed, with 4, 4 and 1 false, on other seeds |
| `-realistic -starve`, with cheaper surveys and loads | 561069 | 45 | 7 | |
| Default at a background of 1e-4, likewise | 20063 | 3 | 0 | 0 |
| 8,000 hosts, likewise | 150906 | 0 | 0 | 0 |
| Default, 120 s, as the patch is now, three times | 876569 | 89, 90, 92 | 1, 1, 1 | 98 placed, none false |
| The same, with other parts switched off, under other load | 876569 | 90, 90, 81 | 0, 0, 1 | |

All 114 standing faults of the realistic fleet paged within a minute, where 0.7.0 was late for up to 5. The starved leader lost its lead at once, so that run tried only a failover.

On small fabrics, an independent test of the locator first found 44 false pages in 30 runs, against 9 for 0.7.0. After the changes under [What failed](#what-failed), 12 of those runs were repeated and had 4, as with 0.7.0.
In 27 virtual runs beside 8 to 14 standing faults, two name a healthy place, where five did with 0.7.0. Those seeds were used to tune it, so they are no measure.

### Runs that were mostly spoilt

Six rounds played three default fleets at once on 32 cores, which was too many, and the machine lost time to others as well. A run is fair if its player stays within 1 s of the clock.

| build | seed | placed, of 100 | the player's lag |
|---|---|---|---|
| 0.7.0 | 431907, 655218, 208733 | no result, 22, 43 | over the time limit, 7.8 s, 3.9 s |
| The small changes | The same | no result, 71, **96** | over the time limit, 9.5 s, 0.3 s |
| The patch without rivals, leftovers and busy faint faults | 876569 | no result, **98** | over the time limit, 0.3 s |
| The patch with the baseline and the census once a second | 876569 | no result, **85** | over the time limit, 0.3 s |
| The patch without the crowded search, the masking and the budgets, and with that census | 876569 | **83** | 0.9 s |
| The patch as it is | 876569 | 31, and one false blame | 2.9 s |
| Six other mixtures | 876569 | twice no result, 70, 32, 51 with one false blame, 27 | 1.3 to 2.9 s |

So the small changes have no fair timing against 0.7.0.

## What must be fixed before it can be used

1. **It misses floor faults on hosts' own links,** about 8 in 100, mostly on the way out of the host. Such a fault gets no test and no verdict. The cause is untraced.
   **The best lead is one run that placed 98.** It had three parts off: rivals, the census's naming of what the search leaves over, and the settling of busy faint faults. The last two raise the settled links from 102 to about 138.
   The misses stayed without the crowded search beside 64 settled links, without the veto's masking and budget and the rests, and with the baseline and the census once a second.
   The search of 0.7.0 finds none of five such faults on the patch's tape either. So the difference is in the tests, or in what agents are told. A replay got no results for its tests, and showed nothing.
2. **Standing faults close after a failover.** That happened to 8 and 10 of 114 in the realistic fleet, and to one in three of six default runs.
3. **A lossy switch beside eight faults is named as five of its links.** `TestASwitchThatFloodsWithLossesIsNamedInPlaceOfItsLinks` is in the patch and fails. The search does that, with or without rivals.
4. **Busy links at spines are still blamed now and then.** Those of the last runs were not traced.
5. Two of four runs with dual-homed hosts named a wrong place before those changes, and were not played again. One small run at a background of 1e-4 still pages four healthy links.
6. The fit, the sums and the budgets have few tests of their own, and the manual does not describe them. Only an earlier state of the patch passed the virtual and random stages of CI.

Before those changes, a heavy fault behind settled ones was named, and unchanged links kept their rates, in three virtual runs of three. A lossy spine was right in one of three, a repaired link closed in one of three, and a lossy leaf still paged five or six times.

## What failed

- **Weights by the traces that were answered.** They keep the number of losses, but spread a busy switch's over the sender's other paths. The sender's own link was blamed.
- **Fitting only the links that a trace makes certain.** On a small fabric an unanswered trace leaves just the two host links, and those took all of an uplink's losses. The fit now has every link with its chance.
- **Raising low loads to their tier's median before the fit.** A small rack's hosts then took its uplink's losses. Only suspicion goes by the raised loads now.
- **Making every suspect a rival.** The search sees only what a rival draws, and not the settled links' other losses, so it had to name the rival. One must now surely harm twice as many trains as those links.
- **Clearing a settled link by its other traffic.** A switch may answer one port's senders far more than the rest, and that healthy port was named for the switch's faulty exits.
- **Taking the lack of a pause for steadiness.** A busy link's background leaves none around a burst of congestion.
- **Charging the search for the time since its last round.** That counted hangs and the reading of reports. It is now told what each step took.
- **Rests of twice the search's time.** The median floor fault then took 8 s.

## What the full-size runs asked

One machine holds only 1,000 agents. So each question took 64 machines.

1. Does a real leader keep up with 4,000 real agents, as one core does with a simulated fleet that loses 56,000 trains a second? It did not. It fell 90 s behind.
2. Does it with hits laid ahead, the tape written beside it, and rests by real time? It read its reports within 13 s, but left hits unweighed for 45 s and ran no tests. Its successor took 35 s to read them again.
3. Does it once the search waits for the reports? It did not. Reports waited 9 to 16 s, and the veto and the surveys took twice what the last tape had shown.

Each tape understated the next run. A played fleet with `-realistic` shows the same faults on one machine, so it should pass first.
