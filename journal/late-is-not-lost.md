# Late is not lost

## Problem

In 3,000 random virtual runs, 25 paged for `loss` on a link that lost nothing. Nearly all had a link that held probes up for 0.5 to 1.9 s, which the promise says is never loss.
The roofline is zero: every such probe arrives before its 2.1 s are over, so the receiver knows.

My first guess was the ledger: a window closed too early, or a wrong time under jitter. I logged every probe that it called lost in four failing runs. None of them came later. There were four causes, all at the leader.

| cause | how it showed |
|---|---|
| **Warnings convicted, and strangers confirmed.** The search weighs warnings with hits, and asked only for odds of e⁸ from reported ones. Background loss, or another fault's untraced hits, gave that | A finding of 14,000 probes that shrank to 900 as its warnings lapsed |
| **Echoes.** A probe that is held for 1.9 s meets a fault that begins later, and is dated from its train. All such hits cross the slow link, at a time when the real fault was off | The false finding began exactly one delay before a cable went down |
| **Stalls.** A receiver whose ring overflows keeps the [losses from before](vouching.md#losses-just-before-a-stall), and cannot know that they came into the full ring | Reported all at once when the hosts woke |
| **A test's word.** A test takes late probes for lost. Its `harm` then needed only a weak verdict, or four stray hits, to become `loss` at the test's rate. It also lent its proven place to a later fault nearby | A page with a loss rate of 5e-5, on a test that had lost 21% |

## What was built

- **The share of warnings that reports bear out** (`late.go`). A new verdict waits while over a third of its trains, up to its last reported one, are still warnings. If that holds for those 2.8 s old, the site's warnings are set aside and the search runs again.
  A real fault on that link is then found from reports alone.
- **Echoes** (`finding/echo.go`). Loss at a place that most late trains of its hosts crossed waits for the delay and 3 s more. If a heavier fault within the delay, or a stalled receiver, explains a third of it, those hits leave the pool, and the rest must convict by themselves. Asking for 70% paged in 2 of 12 timings of a noisy run.
- **A reordered probe is reported when it comes.** The ledger used to wait for a second trace, which across a dead switch took 3 s, so the echo paged first in 3 of 12 timings of one run. It then did in none.
- **Harm beside delay** neither concludes nor keeps its test's rate, and is withdrawn after 4.5 s.

| on the 40 runs that had failed in this or a related way, one timing each | false pages |
|---|---|
| When they were chosen | 33 |
| Warnings must be borne out | 10 |
| And a first rule for echoes; no weak verdict ends `harm` | 6 |

Four of those six were echoes and stalls that the final rules take. One was a finding that had lost 99.6% of its hits to another, which is now withdrawn, and one a null route named as its host's link.
With only the first rule taken out, `hard/reordering-beside-real-loss` pages in 3 of 3 timings.

In 125 fresh random runs that had a delay of 100 ms or reordering of 500 ms or more, out of 900 drawn, none paged without a fault.

## Not built, or taken out

- **No warnings in the search.** It is the simplest cure, and costs the [0.4 s](warnings.md) that they gained on every fault.
- **Dropping warnings by link, as they arrive.** Every link of a late train's path is then suspect, and a real fault nearby keeps only the warnings that avoid them. Letting the slow link's verdict explain its own warnings has no such bias.
- **Dating a held train by its arrival**, in the ledger. It mended `first_loss` behind a delay, and changed the time by which hits are known to be exact. It also does nothing for a reordered probe, whose train was on time.
- **Asking an echo to resemble its cause.** One reordered probe that meets a dead link is a single loss, and its cause takes whole trains.
- **Asking for a `delay` finding first.** With 1.9 s of delay, that can come after the echo's verdict. Two late trains are enough to wait.
- **Any link of a shortlist, and any late train within 10 s.** Untraced late trains may cross every sibling, and a long list is on everybody's way. That held back or dropped four real faults in three runs. Only the likeliest site counts now, or each of up to three. Late trains must cross it about as surely as its hits do, and hold up about as many probes as those lost.
- **Tests in the simulation.** 36 mixes of reordering and loss all passed there before the change, so they proved nothing. The tests are virtual scenarios and hand-fed findings.

## Where delay is

Receivers report a sample of their late trains: twelve, and then one in 2 s. So a link whose receivers have used that up looks clean, and the search's likelihood is wrong for delay. It named a host's link for a port three hops on, because that host's trains had come first.
A place of delay now keeps every link that three quarters of its late trains may have crossed. Traces of late trains are late too, so a brief finding that a larger one of about the same delay could explain, on other routes, is not saved.

## Whose queue

In five of five replayed runs in which a congested port paged, it had been given hits of a heavier fault on the same paths, from moments when its queue was empty.
The other way round, a floor fault that had got some hits of a queue elsewhere stayed `congestion`, and so did a null route with three reordered trains.

A port is now graded only by hits that cannot have met a busier queue or a dense fault elsewhere. Single losses always count, so a faint fault on the port still pages. It waits 3 s before it does, for the other fault to be found.
Of eight such runs, one still paged. In 100 fresh runs with a queue put next to another event, 5 still did; 8 of another 100 had before. Counting only traced hits [was tried before](congestion.md), and left silent faults unpaged.

## Still open

- In the real lab, bursts of 20% loss on a congested host link ended as `congestion` in one run of three. [Most now page](bursts-beside-a-queue.md).
- A fault of 0.1% for 2 s on a port whose queue never empties went unpaged in one run: its single losses were 29% of the hits, and a queue is allowed a fifth.
- If every receiver behind a link stalls before its first late probes come, nothing shows that they were late.
