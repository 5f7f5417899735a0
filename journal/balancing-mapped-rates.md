# Balancing the rates of mapped five-tuples

## The problem

The planner gives every port its target on the assumption that traffic spreads evenly. That holds for a rotation through thousands of five-tuples.
A host maps only about 32, so about 32 cross an uplink, give or take 6. In a model of 16 racks of 16 hosts with 16 uplinks (`steer_test.go`),
the thinnest link got 0.47 to 0.53 of its need over five seeds. A floor fault there would give half the hits.

## Options

| option | why, or why not |
|---|---|
| More five-tuples | The scatter falls only with the square root, and each one costs switches' replies. Not built |
| Draw five-tuples until each link has enough | Many traces are thrown away, and every route change starts it again. Not built |
| A linear program for the best least load | It favours a few five-tuples, and links are told apart by many. Not built |
| **A factor for each link, multiplied along the path** | Weights stay near 1, the state is one number a link, and a round can be cut into slices |

The need is a least value, not a target: a factor never falls below 1. Each round starts from 1 again. If factors were kept, all uplinks of a rack
that lacks a host would drift up to the cap together, and their differences would vanish.

## Tuning

The thinnest link's share of its need, over the same five seeds. The needs there add up to all that hosts send, so 1 cannot be reached.

| iterations | damping | a weight is ordered if it is off by | share |
|---|---|---|---|
| 4 | 0.5 | 15% | 0.85 to 0.87 |
| 8 | 0.3 | 15% | 0.86 to 0.89 |
| 8 | 0.5 | 15% | 0.92 to 0.93 |
| 16 | 0.5 | 15% | 0.95 |
| 8 | 0.8, and 1.0 | 15% | 0.94 to 0.95 |
| 8 | 0.8 | 8% | 0.97 |
| **12** | **0.6** | **8%** | **0.97** |

I had expected the iterations to be the limit. From 0.95 on it was the tolerance. The damping is lower than this model needs, because
links in series that carry the same five-tuples multiply their corrections, and longer paths have more of those. That is reasoning, not a measurement.

A sender's reported rate shows which weight it uses. So a lost order or a new leader needs no state: the next round compares and orders again.
