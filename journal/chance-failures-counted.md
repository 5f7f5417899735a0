# CI's chance failures, counted

Stages that run in real time were repeated on four cores of a busy machine. CI gives them four to ten cores of their own.
The code is 0.7.0, except that `unit`, `race` and the packages alone had the first few later fixes.
"Stopped" means that the processes were stopped and continued at random, for half of the time, with that mean length.

| stage | load | runs that failed |
|---|---|---|
| `unit` | Six or seven packages at once, where CI would run one | 1 of 2 |
| `race` | Five packages at once, beside most of the other rows | 0 of 1 |
| 28 packages whose tests use the clock | Stopped for 20 ms, or 60 ms, beside `race` | `twohost` in 2 of 2; the other 27 in 0 of 2 |
| `standing`, its first fault only | 6 to 12 stages at once | 0 of 28 |
| `standing`, seed 1 | 4 to 12 stages at once, two of them stopped for 40 ms | 0 of 8 |
| `standing`, five other seeds | 12 stages at once | 0 of 5 |
| `standing`, seed 1 | 10 stages at once, and for most of the run 40 to 80 other test processes | 4 of 10 |
| `commands` | Alone, or two at once beside four busy loops | 0 of 5 |
| `history3`, `history5` | Beside busy loops and each other's labs | 0 of 1 each |
| `operations` | Likewise | 0 of 4 |

So few runs cannot show a rate of under 5%. `bgp`, `scenarios` and `random_real` need eight cores, and were not repeated.

## What failed

- **`twohost`** is the only package that failed. [One cause was the product's](probe-called-a-wait-a-drop.md).
  The failed run of `unit` came after that fix. For about four seconds nearly every package's tests stood still, and three
  tests of `twohost` sent too few probes for their counts. Their output showed the host as paused, where it was printed.
  The stall began with the fabric's tests, which run at the highest priority. But beside those alone, 176 of 176 runs passed,
  so its cause is not known.
- **`standing`** failed only with the cores overloaded many times. It missed floor faults from two minutes into the run,
  or named them after more than 15 s. The miss of its first fault, which [3 runs of 30](follow-ups-beside-standing-faults.md)
  once had, came in none of these 46 runs of seed 1. Their tapes did show that tests took a floor fault for too faint,
  because the loop misjudged the length of their trains.
- **`TestALeaderStaysWhileAllDisksAreSlow`** failed in 2 of 1,040 runs by itself. [The test was wrong](slow-disks-test-was-uneven.md).

## Two more, in a whole run of CI

One whole run passed. The `unit` stage of the next failed twice, and that run was stopped.

- **`TestRunDelayFollowsNewThreads` was wrong.** It took for granted that a new thread waits for a CPU. Alone on an idle machine it failed in 1,113 of 1,500 runs.
  Its threads now spin on one CPU. That failed in none of 1,600 runs, and still fails if new threads' files are not opened.
- **`TestSendsThatIPsecDiscardsAreNotLoss`** met the known issue `held-up-receiver`: its receiver stood still for 58 ms. A replay was writing a very large log on the same machine at that time. Nothing was changed, so this can happen again.
