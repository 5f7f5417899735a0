# Partial loss while routes move, or beside a heavier fault

In 3,000 random runs, about 25 named a wrong place for a partial loss while something else went on: a drain, a cable that went down, or a heavier fault on the same paths.
The place was a sibling, the link upstream, or one healthy link between two faint faults.

The floor is set by traces. A Linux switch answers each sender six times at once and then once a second, so a fault behind a small rack gets 3 to 15 traces, however many hits it has.
One route change makes all those of the moment before it wrong. What so few traces cannot settle has to be a list, unless a [test](directed-tests.md) names it.

## Options

| option | result |
|---|---|
| Allow, when checking whether traces follow probes, for hits that are stale or another fault's | Kept. One such hit counted −7 against +0.7 for a good one, so two-tier fabrics set all their traces aside after a rehash |
| Let errors in the counts discount only the counts | Kept. They had wiped out the traces' evidence too, which needs no counts |
| One record of route changes, by switch and time: traces that part, cables that go down, weights that change | Kept. The veto believes no loads there |
| Keep a site listed if the hits keep to it far more than the place's traffic does | Kept, for one site or two links. It needs no loads. Two switches were tried too, and listed the switches of a fault's only two senders |
| Name a doubtful place only once it has passed the veto for 1 s | Kept. Verdicts on the first part of a backlog did not last. It costs those findings 1 s |
| Hold back a verdict whose weights are later than its harm | Built and removed: no run showed a gain |
| Set bunches of stale traces aside before the search | Built and removed: no gain on a lossy switch with about 7 true traces and 13 stale ones |
| Let a host's link need no slack beside a faint switch, whose share of it is known | Built and removed: the run it was for got one verdict, which did not last |
| Give a parallel cable no twins once ingress answers show it | Kept. It placed 8 more faults, in 3 of the 5 such runs among CI's mixed ones, which it was found on |
| Let a few traces do for a host's link while routes are unsettled too | Built and removed: one fault won and one lost in 60 runs |
| Weights kept by time; hops inferred from silence | Not built |

None of the losers was committed on its own.

| step | runs | runs with a grave failure | placed |
|---|---|---|---|
| Before | 72 that had failed | 16 | 64.4% |
| The first changes | the same | 10 | 66.6% |
| The next, together with a better loop, so the gain is not theirs alone | 101 that had failed | | 69.0% to 77.8% |
| With the first four options | 382, with route changes moved onto two or three partial faults | 8, one of them this kind | 90.4% and 91.2%, in two batches |
| The same code, nearly | 243 random runs not tuned on | 12, two of them this kind | 93.9% |

Those two were then mended, so they no longer count as fresh. The changes were measured together, not one by one.

## Wrong guesses

| guess | what happened |
|---|---|
| Most misses are lists that the veto widened | Most were the search's own rivals, for want of traces |
| The rule for unstable five-tuples sets the traces aside | It was the check that traces follow probes |
| The record would replace the older rules for stale traces | It has not. Those say which trace is stale, and the record only says where loads are |
| Surveys from before and after a fault clear nothing while its routes are unsettled | That was too much: a lossy switch became a list of 57 links. It is enough that the surveyed route itself is settled |
| The surveys that speak for a fault can be taken from a wider time as it ages | In the end they reach round any drain. The time now widens only for a backlog, or over a change of leader |

## What is left

- Faults on both of a rack's downlinks, while its other host is stopped, look like one on the host's link.
- A lossy switch whose routes return twice during the fault stays a list.
- A floor fault on a host's link can go unreported beside a lossy switch that gives that link as many hits. The search allows for the switch's rate being off by a factor of two.
- A heavier fault with the same senders can leave a floor fault no whole trace, so that it stays a list.
