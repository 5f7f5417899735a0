# `between` called the edges of a fault clean

Found by the random runs: 4 of 34,366 pairs that a reported fault harmed were `clean`.

## How it showed
Each span lay just outside its finding, while the fault was on.

| run of seed 6656500 | fault | beyond the finding by | allowed |
|---|---|---|---|
| 128 | Blackouts of 30 ms | 2.3 s | 0.5 s |
| 285 | A black hole between two racks that seldom probe each other | 2.2 s | 1.2 s |
| 76 | 0.03%, during a storm nearby | 0.9 s | 0.5 s |

## Cause
The allowance was eight times the mean gap between hits, which holds only if they are independent and the finding has them all. In the first two they came in bunches. In the third the finding lacked the later half; why is not known.

## Fix
A span is also `maybe` within three times the longest lull of the finding's timeline, and within the time that its loss needs to be sure of showing: 2 s at the floor, and less in proportion above it.

## Test
The cases "faint" and "in bursts" of `TestWhatEachFindingMeansForAPair`. The three runs now pass.

## Cost
More `unknown` close to a fault, and for up to a minute around a finding that has reopened.
