# `verify` sweeps many five-tuples

## Problem
A link that loses 2% on one five-tuple in 32 was called `clean` in 12 of 20 tests. A burst uses about eight five-tuples, and (31/32)^8 is 78%.

## Options
| | |
|---|---|
| Trace more five-tuples across the link | Not built. It takes 145 for 99 times in 100, and Linux answers one asker six times at once and then once a second |
| Send untraced on 1,024 five-tuples a sender, in one round | Built first, and passed its test. But a real receiver counts only 256 five-tuples at a time, which the played fleet does not model. It would have spoilt the counts of every other test there |
| Let receivers count more | Not built. Each count can grow to megabytes, and agents of the last release would still stop at 256 |
| Up to three rounds of 144 for each receiver, shared among all tests | Built |

A five-tuple that loses twice in 400 probes gets 2,000 more. If it loses 0.4% again and a trace puts it across the link, the whole test is repeated with it. The sweep convicts nothing by itself, so it adds no way to blame a link.

## Result
Of 200 fresh tests of that fault in the played fleet, 1 was `clean`, 25 `harmed` and 174 `untested`. A few harmed paths seldom rule out their other links.

A clean cable takes two or three short rounds longer. A link with a share of 1 in 256 gets about 13 swept five-tuples, and the rounds are shared when several cables are tested at once. No sample can rule out a fault of one five-tuple, so that stays on the page about `verify`.

A port whose queue overflows is not swept, since the trains of 144 five-tuples come at once. The sweep has met no real fault of few five-tuples, only played ones.

## What stays, and why
**`verify-one-way-drain`.** Take a switch with two ways on. If one is dead, half of all five-tuples vanish there and the rest cross the sibling. If it is drained one way and the sibling drops half of the five-tuples, the same is true, and the way back works in both cases. Only a trace from before the drain differs, and `verify` uses those where it has them.
`TestADeadLinkIsBlamedInEachDirectionThatIsDead` and the expected failure play these two cases, so no rule can pass both. Answering `untested` would leave every such dead link unconvicted, and that is by far the commoner case. The answer names both.

**`brief-drains`.** [The argument](moves-between-other-links.md) still holds: a drain that loses nothing leaves only a gap in the surveys, and chance leaves hundreds of those.
