# Deciding places from rows

`locate/place` turns rows into places, and `locate/watch` says where to look and follows what was named.

## The problem

The first locator has three engines that propose places and two checks that amend them. One search weighs the whole fleet, so beside 200 standing faults at 4,000 hosts it names no new one.
A simulated design with known paths cured that, but it had two classes of loss only, no doubt about a path, and separate rules for large fabrics.
We wanted one likelihood for all harm and all evidence.

## How it was measured

| harness | has | a run takes |
|---|---|---|
| Cases and tests, on `rowtest` | Exact rows; no steering, no route changes | Milliseconds |
| The simulation of the design, through an adapter that was not kept | The lab's random scenarios and scorer, with simulated agents. Loss only, and no large wheel | 1.3 s of a core |
| The virtual lab | Real agents and collectors | 25 to 35 s, of which the locator took 9% in one profile |

Batches of 200 runs cannot tell 1% of wrong places from 2%. So each change was made for a failure whose cause we had read in the rows, and the batches show only that nothing got much worse.

## The model

A cause has a site, a set of time bins in which it is on, and a chance for each of three grades of harm. `model.go` states the likelihood. Three choices made it small.

- **Spared trains add up by site.** They cost each cause the same whatever other causes do, so a cause can be fitted beside the others from one number for each hit. Known faults and the baseline are only that number.
- **A possible link and a fault that picks are the same doubt.** Both turn a row's gain g into log(1 - a + a·exp(g)). Silent switches, parallel cables, pairs, five-tuples, classes and families use that one line.
- **Time is 64 bins,** so a cause's spells are one machine word, found by a two-state Viterbi pass. Flapping needs no code of its own.

A row's `length` scales its spared trains. Loss that grows with packet size belongs there, as one more fitted number. That is not built.

## Step by step, in the simulation

These are the same 200 mixed runs (seed 1, 819 faults), which also suggested the changes.

| after | wrong runs | placed | unreported | leader's core |
|---|---|---|---|---|
| The simulated design itself, tuned on this seed | 0 | 97.9% | 1.0% | 3.5% |
| Our first version | 33 | 91.3% | 6.1% | 10.1% |
| Twins are never weighed against each other; kin are decided together; only hits that are taken withdraw a fault | 9 | 97.0% | 1.6% | 5.3% |
| Chances stop at 0.97 in all; spells have edges; a cause that fits unevenly is split | 7 | 97.3% | 1.8% | 3.8% |
| Any lead under 0.03 for each hit is ignored | 4 | 89.4% | 1.5% | 3.8% |
| That holds only for the costlier explanation, on shared rows, and not for what picks cost | 4 | 97.2% | 1.3% | 3.6% |

Later versions had 3 and then 2 wrong runs in 200 on seed 2, and 8 and again 8 in 400 on seed 3, with 97.1 to 97.4% placed.

## Each cure by itself

These are 160 simulated runs on a seed that had suggested nothing (77, with 639 faults). Each row leaves out one thing.

| without | wrong runs | placed | unreported |
|---|---|---|---|
| Nothing | 0 | 624 | 5 |
| Deciding kin together | 14 | 617 | 11 |
| The limit on what one five-tuple counts for | 3 | 626 | 3 |
| Waiting for the rows of heavy faults, and of those that pick | 2 | 625 | 4 |
| The allowance for misfit | 0 | 622 | 5 |

So the allowance for misfit gained only on the seed that suggested it. It should go, unless a larger batch shows more.

The stricter check of the fit, below, came afterwards. It gave 2 wrong runs on this seed, because it split faults that pick before they were fitted as that. With a split having to beat the best rival, it gives 1, with 624 placed and 6 unreported.

| other cures | without | with |
|---|---|---|
| A faint switch costs as much as two links (150 runs of floor faults) | 3 wrong switches and 1 wrong link; 98.9% placed | 0 and 3; 99.6% placed |
| The fit is checked on a fault's latest hits, and in each half of its time (a test: one fault ends as the next begins on half of its rows) | Named 0 of 10 | 10 of 10 |

We read one of those wrong links. Two siblings began 0.3 s apart, and between them carried all of their parent's traffic. We have no cure for that.

## What real agents changed

| batch in the virtual lab | runs | wrong runs | placed | unreported |
|---|---|---|---|---|
| Seed 31 | 32 | 7 | 94.6% | 2 of 147 |
| Seed 32, without the large wheel where mapped rows suffice | 40 | 4 | 95.4% | 6 of 175 |
| Seed 33, with total losses grouped, and longer waits | 48 | 1 | 95.0% | 4 of 219 |
| **Seed 787, drawn after the last change** | 40 | **6** | 96.1% | 3 of 180 |

The table and the findings changed between these batches too. In the last, floor faults were placed after a median of 0.88 s.

**Wrong places are far from the first locator's 0.7%.** The simulation understates them, since it has no large wheel and tells whole losses promptly.
In three of those six runs, a black hole for one host was named as that host's own link, picking five-tuples. Only a cause that picks can spare rows cheaply, so a few wrong rows may tip it. Keeping the hole listed in that case is untried, and is the first thing to try.

- **Silence is weak evidence.** Behind a dead link to a host, 138 of 141 questions to its healthy switch went unanswered, and the switch was named. Now silence counts only at a switch that answered nobody.
- **The large wheel misleads.** Its hits come first and untraced, and the trains beside them are estimated. It gave lists of 85 links, and named racks' switches for dead cables. It is now weighed only when fewer than eight mapped rows were harmed.
- **One total loss was found in pieces.** Each piece took the others as known, so the wide site gained nothing, and each piece was named. The rule that came of it: what may be one fault is decided together before any of it is published.
- **A new leader's baseline hid faults.** It starts as lossy as a healthy link may be, which is right for deciding and wrong for looking. Counters now assume a clean fabric for 3 s.

## At 4,000 hosts

`BenchmarkLivedIn` has 200 standing faults, a switch that loses 5%, five bursts a second and 40 floor faults of 4 s. Nothing steers, routes stand still, and computing delays nothing. The table is not part of it.

| version | result |
|---|---|
| Faults that share a switch are kin | It never finished. Groups were decided again and again, at 12 million units of work a second. Settled faults were not followed, so they lapsed, and their hits became new suspects |
| Kin need a common link, or a twelfth of the switch's traffic. Following comes first. A fault is presumed on until it is looked at | 40 of 40 named, median 1.0 s, no wrong place. Steps took 56% of the time on four cores, and the slowest 0.31 s |
| With the stricter check of the fit, in its first form | The same faults. Steps took 61%, and the slowest 0.82 s |

A lived-in fleet in the simulation never finished either, with steps of 0.3 to 1.9 s for each 0.2 s. The adapter rebuilt all rows at every step, and we did not profile it.

## Wrong guesses

- That a higher bar and more trains make a name safer. Thousands of trains turn any misfit into odds of hundreds: two causes at one place beat one, by raising a chance from 0.97 to 0.999.
- That a black hole for a far host should cost more. It removed one wrong switch, and left four holes listed.
- That faults which pick can use the lower bar. It named a wrong link twice in 400 runs.
- That deciding again is harmless. Late decisions about ended faults were worse than early ones, since they took in their neighbours' harm.

## Not done

- `Confirmed` rests on later trains and later traces. It does not ask for five-tuples that had no part in the name.
- A new leader learns the baseline anew.
- Nothing was run at 40,000 hosts, or with standing black holes.
- `publish.go` has three reasons to wait (`justBegun`, `isRemnant`, `isStray`). Only the first was measured by itself.
