# Which hits go to trial

## Problem

A lead's trial took the hits of every lead that shared one with it. With warnings, 2 s of every undecided fault are in the pool at once, so many more leads touch.
That failed twice, in ways that the small fabrics did not show.

- **At 4,000 hosts with a background of 1e-5** and ten new faults a second, 88% were named, against 100% before. A spine's lead brought hundreds of background hits, the trial
  was sampled down to 400, and the fault kept 8 of its 30.
- **At 1,000 real agents** p99 was 5.2 s, against 3.7 s before warnings. Trials averaged 300 hits, three of them used up a step's effort, and the weakest faults waited for seconds.
  The simulation showed 2.7 s, since its clock stands still while the locator works, and its faults shared fewer links.

## Options

| a neighbouring lead joins | 1e-5: named, p99 | 1,000 agents, replayed: hits a trial, fourth slowest of 300 |
|---|---|---|
| always (765b7b6) | 87%, never | |
| if it is stronger, or there is room | 98.8%, never | |
| if it is a rival, or there is room (ba99a7b) | 100%, 5.05 s | |
| the same, but no busy switch; no trial before two moments are reported (75f7553) | 100%, 2.91 s | 295, 4.96 s |
| **a rival, or a link that shares an eighth of the hits or one of the first two; links are tried before switches** (990b0a8) | 100%, 2.81 s | 85, 2.99 s |

A rival shares a third of the lead's hits and scores at least half as much. The replay times run from the first loss.

I first took "stronger" to mean "could be the real culprit". But a spine is strong whenever any fault's hits cross it. What matters is how much it shares.
The first hits have their own rule because they decide `first_loss`.

Heavy faults need the opposite, [every hit that could have crossed the site](trusting-the-loads.md#heavy-faults-hid-themselves).
