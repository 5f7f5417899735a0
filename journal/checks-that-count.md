# Checks that count

## A gate for a product that is sometimes wrong

The scenarios, the random runs and the BGP tests were printed by CI, but did not decide its exit code, so a crash or a lost report in one of them passed.
Counting them plainly does not work either. One pass of the 69 small scenarios had 9 failures, and an earlier three had 29 in 195. Some scenarios fail nearly always,
but about 1 run in 20 of the others fails too, mostly over a `first_loss` or a shortlist. A gate on all of them would be red nine times in ten.

| option | why not |
|---|---|
| Skip the scenarios that fail | The rare failures strike any scenario, and a skipped one no longer shows a crash |
| Run a failed scenario again | It hides a fault that shows half of the time, and nobody sees the rate |
| **A list of test, failure text and count** | Chosen. A listed scenario still fails for any other reason, and lost reports, invented flips and crashes in scenarios have no line |

These were argued, not built. The list's weakness is its lines for rare failures: one scenario that begins to miss a fault every time hides in their count, and is only printed.
Those counts are estimates from few passes, set so that chance seldom exceeds them.

## Gates that chance does not decide

The real lab's runs differ from one time to the next, so its random batch had budgets for misses and even for false blames. They hid what they were meant to show.
A virtual run follows from its scenario and seed, so it needs none:

- A grave failure (a wrong place, a crash, a lost report, an invented flip) matches no wildcard, and counts in a spoilt run too.
- The random batch is 360 virtual runs on fixed seeds. It fails on any grave failure, or if it places under 93% of its faults. The seeds and the bound were fixed
  before the locator was tried on them. The locator of that time had a wrong place in 8 of 100 runs of another seed, and placed 90.7%.
- Every small scenario runs in virtual time as well, where a failure is listed by its exact name.

Any change to the code reshuffles the virtual runs, so a pass is one sample of the rate, and does not show that it is zero.

## What the scorer let through

I read the replays of 280 recorded runs for findings that passed. I had expected right answers that were failed, and found none among the ten false blames that I read.

- A link with a small fault of its own could take another fault's hits and still count as named: 76,684 probes and a rate of 0.31, for a port that dropped 119.
  My first rule also failed a finding that ended 2 s late. That was unfair: while a finding is open, no host can know whose a stray loss over its link was.
  The rule now needs three times the link's own trains and probes, or an early start.
- Any loss finding that touched a black hole's switch placed it, even that of a floor fault.

On 303 runs the stricter rules raised those with a false blame from 104 to 107. Two or three shortlists may be exact although they fail, since a dead rack
made more links inseparable than the topology does. The scorer cannot yet prove that, so they stay misses.

## Rules that no test missed

Each commented condition of the locator was made never true, and each predicate was forced both ways, one at a time. Of 172 such changes, 93 failed a test.
Most of the others matter only where faults overlap in some rare way, which a simulated fleet reaches by luck of the seed. So their tests feed a `Tracker` by hand,
and take milliseconds. Such a test shows what a rule does, not that it is needed: only replays show that.
