# One likelihood in place of a rule for each case

## The problem

The locator of 0.1.0 compared one suspect at a time against the plan's loads, and had a rule for each thing that broke that: siblings, dead ToRs, reroutes, late witnesses. On 240 random
scenarios, 15 had a false blame, most from a cable going down. A null route gave no finding. Each new rule changed what the others saw.

## Options

| | for | against |
|---|---|---|
| More rules | Keeps every case that passes | The failures were combinations, and the rules multiply |
| Votes by path (as in 007) | Simple and quick | Has no notion of exposure, so it cannot clear a link, and no measure of doubt |
| **A Poisson likelihood over sets of faults** | Links, cables, switches and black holes compete on one scale, and a tie is a shortlist | A search, and it believes its inputs |

Only the last was built (9cc5d21). The first is e8b7d56.

A hit is a harmed train, in one of four classes by how much of it was lost. A fault is a site, a rate for each class, and times on, found by Viterbi. The search adds faults greedily, then
tries to merge or replace each. A fault stands at a score of 25, and is named only if every rival is 8 behind.

## How it went

Runs of `lab random` with a false blame. The fourth row replays 504 recordings which I had tuned on. The last row is a fresh seed: tuning had flattered 4.7% into 3.0%.

| commit | runs | false blame |
|---|---|---|
| 9d1c1bf | 528 | 123 |
| 13552fa | 288 | 45 |
| 1afcb83 | 336 | 30 |
| 022b1d4 | 504 | 15 |
| b95b9bf | 1,008 | 47 |

The scorer and the draw are stricter than those behind 0.1.0's 15 of 240, so the two do not compare. The first version also failed 18 of about 50 small scenarios.

## The margin

The same 632 recordings (504 random, 128 small scenarios; 2,525 faults due), replayed at 022b1d4 with two constants changed.

| margin | discount a hit | named | on a wider shortlist | runs with a false blame |
|---|---|---|---|---|
| **8** | **0.12** | 1,893 | 81 | 15 |
| 6 | 0.12 | 1,911 | 68 | 18 |
| 4.5 | 0.12 | 1,921 | 60 | 20 |
| 6 | 0.06 | 1,916 | 58 | 24 |

A margin of 6 would pass the scenario `overload`, whose fault leaves ten usable hits. It costs a false blame for every six more faults named, so I kept 8.

## Wrong guesses

- **That the likelihood would need no guards.** With hundreds of hits, a 10% error in a count is worth more than any margin. Each hit's say is now discounted by 0.12, and a second fault scores only on what twice the first cannot explain.
- **That discount counted other faults' hits.** It compared two explanations against the baseline alone, so every nearby hit added to it. Three faulty links then tied with their switch. It now compares them on top of the other faults.
- **One fault to a site.** A sample that is denser in its first moment needs two rates. Since the true cable was barred from giving the second, a switch gave it and was named. A site may now have several, which count as one.
- **Replacing one fault at a time is enough.** Four egress links were named for one switch, because no single swap gained. Hence the merge step.
- **A finding makes its site cheaper.** That leaked backwards in time, and to each link of a shortlist, which then beat the links that were never listed.
- **A trace shows the train's path.** After a drain, the last half second of a lossy link's hits are traced through its sibling, which was named. A constant chance of a stray trace cannot cover that, since the strays come together. A fault that is brief or comes in bunches is now scored as if a heavier one had all of its traffic.
- **Silence in a trace is independent evidence.** It errs the same way each time, and ten hits added up to a wrong switch. It no longer separates two black holes.
- **Scoring bursts as one lasting fault** found bursty total loss on host links, but joined unrelated bursts on neighbouring links into a cable (6688b21). It is now for single links only.

## What is still wrong

The rebuilt locator is not better everywhere. Two floor faults in series, or ten at once in one pod, were named by 0.1.0 and now often end as a shortlist: 13 to 20 hits do not give odds of e^8.
The cases that it fails are in `internal/locate/testdata/gaps.txt`, and most of them passed at 0.1.0. Several guards above are close to being rules for one case again, and
switching rules off one at a time showed that no test catches 24 of 61.

Most of the remaining false blames are total losses that overlap a route change or each other. Their traces die before they show a path. That needs more evidence, not more weighing:
for example, retesting the suspects before naming one, as `verify` does.
