# The life of the new locator's findings

## Problem
The old tracker both decided places and told their story. It had 226 methods in 7,188 lines, and any of them could change a place.
The new one is given decisions, and must still keep one finding for one fault while those narrow, split, merge, return and outlive a leader.

## What owns what
| option | |
|---|---|
| A finding is its fault's latest decision | Least code. But a decision reads a few seconds, and only a sample of a storm: one had 276 hits while the finding had 934. Flips would be lost |
| Decisions see the findings, and keep them stable | That is how the old places came to depend on their own history |
| **A finding owns hits, and a decision moves hits** | Chosen. Each hit has at most one owner, so no count can be doubled. A finding with no hits is withdrawn, which covers recalls, merges and late probes with one rule |

Hits that no decision takes join a finding that was on at their time and on their way. Flips, harm without a topology, and pairs that keep losing whole trains must have one, and open it after 4 s.

## Which finding a fault belongs to
The same place within a minute is the same finding. A list and a name inside it are joined only if they follow each other closely, and are not on at once.
Two first guesses were wrong:
- A list from warnings alone joined a named finding, and moved its end by 14 s. Those probes were only late. A list now joins once it rests on reports.
- A list that was dated earlier joined a later finding, and moved its start by 1.5 s. A list may no longer do that.

A list never joins a link that has only a warning. That is how a neighbour's fault made a faint link page.

## The rate
At first a finding had one series of samples. A trickle and a floor fault on the same link are two decisions at once, and the trickle's came last.
With a series for each decision, 54 of 60 such rises paged, and before that 35. Those that I looked at of the rest had no decision.

On 16 played hosts, 60 seeds each:

| fault | paged | range held the rate |
|---|---|---|
| 0.03% for 2 s | 60 | 59 |
| The same, at a background of 1e-5 | 60 | 58 |
| 0.015%, lasting, at that background | 60 | 59 |
| 0.007%, lasting | 0 | 60 |
| 0.005%, lasting | 0 | 60 |

## Onset
A suspect gets several times its routine probes. I first took the pace of its hits from that time, so a gap of 440 ms before the second hit looked impossible, and the first was left out.
Three of the 64 faults of `main-job` had `first_loss` 100 to 440 ms off, and I traced the worst. The pace is now that of the second before the first hit.

The old search for a change point took 372 lines. The rule now is: the first hit that no other finding could have caused, or a contested one within one mean gap before it.
Allowing four gaps gave four wrong times in 26 random runs. Three of them went with one gap, together with telling a lost probe or two from heavier loss; those two changes were not measured apart.

## Heavy loss waits for its reports
A total loss was often decided 0.1 to 0.3 s after it began, on almost no clean trains, and published unchanged 2 s later. Five of the first 24 random runs had a wrong place, and in three it was a switch that such an early decision had named.
A total loss, a switch or a list is now first published from a final decision that was made 3 s or more after its first hit. Such pages come about 1.5 s later. A lossy link that is named does not wait.

## A cable that routing left
I first called a cable "still in use" if two traces crossed it within 400 ms of its last loss. That paged for the rerouted cable of `cables.yaml`.
It now takes half of the harmed five-tuples to be traced across it again, with no sign of a route change.

## A new leader
- Losses are known as counted by report, time and path. That can miss a hit on a path over two faults, and saves a list of up to 50,000 hits in each version.
- Flips must be exact, so a checkpoint lists those beyond the settled reports. A finding with new flips is saved at least every 10 s, which keeps the list short.
  Counting flips only up to the settled report would need no list, but one flip that waits for its place would hide all others for seconds.
- The checkpoint starts with a byte that is no CBOR. Release 0.4.0 would read an unknown one as a rate of zero hits, and page.
- Until a baseline is learnt, each link counts as losing the most that a healthy one may. Taking that off a floor fault's hits left it a warning, so an unknown baseline now counts as none.
- A floor fault that was named on nine hits had a rate of 0.0197%, and with no later decision it never paged. While a finding is `harm`, it now also counts its link's rows itself.
- A new leader may need a while to find a faint fault again, and its finding closed meanwhile, although the loss went on. It now closes only if the hits across its place have halved.

## Cost
200 standing faults with 10,000 hits a second in all took 0.29 core, two minutes after they began. Over a third of that was counting a finding again whenever it lost a hit.
With that done only after it has lost an eighth, and smaller samples for its five-tuples, it takes 0.15. Saving, most of the rest, slows to once a minute with age.

## Left
- In one random run a lossy switch was dated 136 ms early, beside a floor fault. Leaving out a lone first hit was meant to cure that, and did not.
- A link's rate is one for all traffic. `counts` is the place to keep one for each size and class.
- A finding that has paged as a list, and then turns out to be an older finding's link, is withdrawn, and the older one pages.
