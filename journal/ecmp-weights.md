# Following a change of ECMP weights

## Problem
A link's weight was its share of the surveys of the last 40 s or so, believed once that was far enough from even. After a step the old surveys dilute the new.
On the BGP fabric, 30 s after weights of 8:8:1, the light link was given 54,233 probes/s against a true 9,878, and its fault's rate came out four times too low.
Surveys whose next switch did not answer were left out, so a switch that limits its replies looked lightly used, or drained.

## Choice
Each link runs a CUSUM test for a step by 1/5, 1/2, 2 or 5. After an alarm, its weight comes only from the surveys since the step. That costs no history.
A shorter average was not tried: it is as noisy when nothing has changed, and each change of a weight makes the locator work its loads out again.
The threshold is 7 more than the log of the number of links, so large fabrics take longer: about 17 at 4,000 hosts, against 11 below.

An unanswered survey counts for a link when asking whether it is light, and against it when asking whether it is heavy.
The price is that a drained link shows late, or not at all, while more than about 1 in 25 surveys of a 16-way group go unanswered.

## Measured
`go test ./internal/locate/exposure -run Weights -v`: one survey a second for each link, 100 runs each.

| | Average | CUSUM |
|---|---|---|
| Within a factor of 2, 30 s after a step to 1/8, in a group of 2, 3 and 16 | 0, 0, 0 | 91, 91, 74 |
| The same after a drain, in a group of 3 and 16 | 100, 100 | 99, 99 |
| The same after a step to 4, in a group of 16 | 46 | 99 |
| Changes in 50 minutes of even weights, 16 links | 0 | 3, from one false alarm |
| The same, when one switch answers 30%, 5% or none | 83, 256, 15 | 0, 0, 0 |

On the BGP fabric, a minute after the step, the light link is now given 8,881 probes/s against 9,179, and 0.03% loss reads 0.034%.

## Wrong guesses
- A margin of 4.5 made 21 changes in 50 quiet minutes, and was hardly faster.
- Lowering the weight of a link that got nothing slowed the count that calls it unused. Such a link is now left to that count.
- Excusing only the link into a silent switch left the link out of it looking drained.
- On a polarised fabric, one run gave an idle link a small weight and then blamed it for its sibling's fault. Unanswered surveys alone can give it such a weight, as a test now shows. A link that steps down with no known crossing now gets none.
