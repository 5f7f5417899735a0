# `between` misses brief drains (open)

A [known issue](guessed-to-be-watched.md), tried again. The random runs had 28 of 1,118 pairs with a drained link `clean`.

## Cause
A drain loses nothing, so only traces show it. A five-tuple that moved counted only against the links of its two ways, and only in a lull of over 3 s. But a rehash mostly moves five-tuples between links that stay in use.

## What was fixed
A move puts in doubt each cable between its racks that had no trace for 2 s around one of the two traces. If one had none for 6 s, only such cables are in doubt. Findings do not go by this.
A `clean` answer for paths that leave a switch also says what it may have missed.

Virtual runs of 4 racks with 4 and 8 uplinks, with a drain every 22 s, two thirds of them with resilient hashing:

| | before | after |
|---|---|---|
| Drains of 2 s that passed for watched | 11 of 24 | 4 of 24 |
| Of 4 s | 1 of 12 | 1 of 12 |
| `clean` for the pairs and spans that no drain met | 80% | 72% |

Where no five-tuple moves, nothing changes.

## What cannot be had
A drain in which no five-tuple is traced that is also traced outside it leaves only a gap in the surveys. A cable gets about 2 a second, so a question about 34 cables and 5 minutes meets about 370 gaps of 2 s by chance, 7 of 4 s and 0.1 of 6 s.
A rule that caught every drain of 4 s would leave a quiet fabric `clean` about once in 1,000 such questions. Switches limit their answers, so surveys cannot be many times as frequent.
The members of a LAG give the same answers whether or not one is drained.

## Test
`TestAMoveBetweenOtherLinksShowsABriefDrain`. `TestADrainThatTracesCannotShowIsALapse` is still expected to fail.
