# `between` guessed that links were in use

Found by an independent test of the [first fix](between-took-no-news-for-good.md), on real agents.

## How it showed
With no switch answering traces, `between` said "watched throughout" of 39 s in which a cable was down, in 3 of 3 runs. It also said so of brief drains that no repeated trace met.

## Cause
A survey that *may* have taken a link counted as a trace across it, so that a switch which never answers would not spoil every answer. And only a five-tuple that was seen to move made a short gap between traces a lapse.

## Fix
- A link is shown only by answers that single it out. Silence does so for the only switch of a group that never answers. Once 15 surveys may have taken a link and none has shown it, the history records that, as `no_trace`.
- A gap is a lapse once the surveys that missed the cable, in both directions together, would do so by chance once in e¹⁵.
- The legs of a dual-homed host are judged in the same way, each direction alone. An independent test of the clients found that a drained one passed for watched for any length of time, and that its finding never ended as `drained`.

The first fix had given up on gaps, since one direction has too few surveys. A cable has twice as many, and counting surveys in place of seconds allows for pauses, weights and caps.

## Test
`TestALinkThatNoAnswerShowsIsNotWatched`, `TestABriefDrainThatNoRepeatedTraceMeetsIsALapse`, `TestADrainedLegOfADualHomedHostIsALapse` and `TestALinkThatTracesNeverShowIsNotAwaited`.

## Still open
`TestADrainThatTracesCannotShowIsALapse` is expected to fail. A drain of a few seconds misses too few surveys to stand out, and so does a longer one under a low cap.
One of several parallel cables shows only where replies come from the ingress port. To call those unwatched would leave a fabric of bundles without any `clean`, so they still count as one link.

Neither can be had from what agents send. A cable gets about two surveys a second, so a healthy one goes 2 s without any about once in 50, which is many times in each question. A drain loses nothing, and leaves no other mark.
The members of a LAG share their addresses, so every probe and every answer is the same whether or not one of them is drained. Only the switch's own counters could tell.
Parallel cables with addresses of their own might be shown by the source of replies that leave by them. That is untried.

## A later drain rewrote a leg's ending
A review of the fix found that a leg which recovered under traffic, and was drained up to 2 h later, had its old finding changed to `drained`. That ending now needs that no survey has shown the leg since the harm: `TestALegEndsAsDrainedOnlyIfItCarriedNothingAfterItsHarm`.
The [test on a leg's return](leg-not-tested.md) had a fault of its own.

## Cost
On 14 virtual runs (`--pairs 200 random --seed 991127`), `between` said `clean` for 944 of 999 pairs that were watched and unharmed, and for none of 29 with a drained link. The code before was not run on that seed.

Where no switch answers, or two of one ECMP group never do, no pair whose paths cross those links is `clean`. The history has a new kind of record, which an older collector reads as unwatched for an unknown reason.
