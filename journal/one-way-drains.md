# `between` was clean over long drains in one direction (partly fixed)

**Found** by the project's random scenarios, and listed under `brief-drains`.

**Cause.** Surveys that missed a cable were counted for both directions together, and a trace in either reset the count.

**Fix.** Each direction has a count too, with the same odds. It only keeps the time from passing for watched, and no finding goes by it.

| one-way drains that passed for watched, of 200, in a model of the surveys | 4 s | 8 s | 12 s | 16 s | 24 s |
|---|---|---|---|---|---|
| Before | 200 | 200 | 200 | 193 | 26 |
| After | 200 | 180 | 52 | 5 | 0 |

**Cost.** None of 200 quiet runs of the model had a gap. `--pairs 200 random --seed 312991790 --runs 8` called 581 of 626 quiet pairs `clean`, both with and without the change. The same three runs failed on both.

**What is left.** Shorter drains, and those of parallel cables, [leave no evidence](moves-between-other-links.md). `TestADrainThatTracesCannotShowIsALapse` is still expected to fail.

**Test.** `TestADrainInOneDirectionIsNotWatched`.
